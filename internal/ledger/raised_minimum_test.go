package ledger_test

import (
	"math/rand/v2"
	"testing"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// raiseMinDeposit needs a quorum of the members 0 to 2.
func (f *fixture) raiseMinDeposit(minDeposit uint64) {
	f.t.Helper()
	f.assertProposal(ledger.ProposalEnacted, types.Proposal{Kind: types.ProposalSetParameter, Parameter: "min_deposit_minor_units", Value: minDeposit}, 0, 1, 2)
}

func newMinDepositFixture(t *testing.T, stakes ...uint64) *fixture {
	return newFixture(t, testnet.Config{Stakes: stakes, Edit: func(g *types.Genesis) { g.MinDeposit = 100 }})
}

func TestExitAfterARaisedMinimumRemovesNoOtherFounder(t *testing.T) {
	for _, minDeposit := range []uint64{100, 1200} {
		f := newMinDepositFixture(t, 1000, 1000, 1000, 1000)
		f.raiseMinDeposit(minDeposit)
		for index := range 2 {
			f.assertOperation(index, newDeposit(types.NodeID(index), 200), settled)
		}
		f.assertOperation(3, newWithdrawal(3, 0), settled)
		f.assertStakes(1000, 1002, 1000, 0)
	}
}

func TestRaisedMinimumGivesSponsoredStakeNoControl(t *testing.T) {
	f := newMinDepositFixture(t, 1000, 4000, 4000)
	f.assertOperation(0, newDeposit(0, 2000), settled)
	assertEqual(t, "outcome of the activation", f.sponsorValidator(900), settled)
	f.raiseMinDeposit(2000)
	f.AppendBlock(f.signOperation(1, newWithdrawal(1, 0)), f.signOperation(2, newWithdrawal(2, 0)))
	f.assertStakes(1799, 0, 0, 0)
}

func TestDepositBelowARaisedMinimumChangesOnlyToZeroOrTheMinimum(t *testing.T) {
	f := newMinDepositFixture(t, 1000, 1000, 1000, 700, 700)
	f.raiseMinDeposit(900)
	f.assertOperation(3, newWithdrawal(3, 1), types.OutcomeDepositOutOfBounds)
	f.assertOperation(3, newDeposit(3, 199), types.OutcomeDepositOutOfBounds)
	f.assertOperation(0, newWithdrawal(0, 101), types.OutcomeDepositOutOfBounds)
	f.assertOperation(3, newDeposit(3, 200), settled)
	f.assertOperation(0, newWithdrawal(0, 100), settled)
	f.assertOperation(4, newWithdrawal(4, 0), settled)
	f.assertStakes(900, 1000, 1000, 900, 0)
}

func TestRandomExitsAfterARaisedMinimumKeepApprovedStake(t *testing.T) {
	t.Parallel()
	for seed := range uint64(100) {
		random, stakes := rand.New(rand.NewPCG(seed, 2)), []uint64{1000, 1000, 1000, 100, 100}
		for index := range stakes {
			stakes[index] += random.Uint64N(300)
		}
		f := newMinDepositFixture(t, stakes...)
		f.sponsorValidator(100 + random.Uint64N(600))
		f.raiseMinDeposit(100 + random.Uint64N(2500))
		for index := range stakes {
			f.AppendBlock(f.signOperation(index, newDeposit(types.NodeID(index), 1+random.Uint64N(1500))))
		}
		for remaining := random.Perm(len(stakes)); len(remaining) > 1; remaining = remaining[1:] {
			registry := f.assertOperation(remaining[0], newWithdrawal(types.NodeID(remaining[0]), 0), settled).Registry
			assertStakeInvariant(t, registry)
			for _, index := range remaining[1:] {
				if bonded := registry.Validators[index].Bonded; bonded < stakes[index] {
					t.Fatalf("seed %d: validator %d has %d, expected at least its approved stake %d", seed, index, bonded, stakes[index])
				}
			}
		}
	}
}

// A successor's genesis has the raised minimum beside the smaller deposits.
func TestExitOnASuccessorWithARaisedMinimumRemovesNoOtherFounder(t *testing.T) {
	f := newMinDepositFixture(t, 1000, 1000, 1000, 1000)
	f.raiseMinDeposit(1200)
	predecessor := *f.Chain
	predecessor.Network = new(*f.Network)
	f = &fixture{Chain: startSuccessor(&predecessor, ledger.Exclusions{}), t: t, idCount: f.idCount}
	for index := range 2 {
		f.assertOperation(index, newDeposit(types.NodeID(index), 200), settled)
	}
	f.assertOperation(3, newWithdrawal(3, 0), settled)
	f.assertStakes(1000, 1002, 1000, 0)
}

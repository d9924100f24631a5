package ledger_test

import (
	"slices"
	"testing"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/testing/knownissue"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// newSponsoredFixture has three founders with 1,000 each, and the admitted validators 3 to 5 with 300 each.
func newSponsoredFixture(t *testing.T) *fixture {
	f := newFixture(t, testnet.Config{Stakes: []uint64{1000, 1000, 1000}})
	for range 3 {
		assertEqual(t, "outcome of the activation", f.sponsorValidator(300), settled)
	}
	return f
}

// registerValidator returns the signed activation of the member's new validator, for the next block.
func (f *fixture) registerValidator(memberIndex int, deposit uint64) []byte {
	f.t.Helper()
	registry := f.assertOperation(memberIndex, *f.NewRegistration("", deposit), settled).Registry
	return f.signOperation(memberIndex, *types.NewActivation(types.NodeID(len(registry.Validators)-1), 0))
}

func TestFormerFounderDisplacesNoStake(t *testing.T) {
	f := newSponsoredFixture(t)
	f.assertProposal(ledger.ProposalEnacted, newValidatorRemoval(0, 1, 2), 0, 1, 2)
	f.assertOutcomes(f.registerValidator(0, 10), settled)
	f.assertStakes(0, 0, 0, 300, 300, 300, 10)
}

func TestFounderThatReturnsInTheBlockOfItsPenaltyDisplacesNoStake(t *testing.T) {
	f := newSponsoredFixture(t)
	activation := f.registerValidator(0, 10)
	f.AppendBlockAt(f.NextSlot(), []types.Evidence{f.SignDoubleVote(2, 0, 1, 2)}, activation)
	f.assertStakes(0, 0, 0, 300, 300, 300, 10)
}

func TestSlashedFounderDoesNotDisplaceItsReplacement(t *testing.T) {
	for _, isSameBlock := range []bool{false, true} {
		f := newFixture(t, testnet.Config{Stakes: []uint64{1000}, MemberCount: 2})
		f.slashValidators(0)
		replacement, returning := f.registerValidator(1, 500), f.registerValidator(0, 10)
		if isSameBlock {
			f.AppendBlock(replacement, returning)
		} else {
			f.AppendBlock(replacement)
			f.AppendBlock(returning)
		}
		f.assertStakes(0, 500, 10)
	}
}

func TestRemovalThatWouldLeaveOneSmallDepositInControlFails(t *testing.T) {
	f := newSponsoredFixture(t)
	f.assertOutcomes(f.registerValidator(0, 10), settled)
	number := f.assertProposal(ledger.ProposalFailed, newValidatorRemoval(0, 1, 2), 0, 1, 2)
	assertEqual(t, "failure", f.Ledger.Registry().FindProposal(number).Failure, types.OutcomeStakeConcentration)
	f.assertStakes(1000, 1000, 1000, 300, 300, 300, 10)

	for _, name := range []string{"admitted-3", "admitted-4", "admitted-5"} {
		f.assertProposal(ledger.ProposalEnacted, types.Proposal{Kind: types.ProposalApproveStake, Member: name, Value: 300}, 0, 1, 2)
	}
	f.assertProposal(ledger.ProposalEnacted, newValidatorRemoval(0, 1, 2), 0, 1, 2)
	f.assertStakes(0, 0, 0, 300, 300, 300, 10)
}

// One more unit takes member 0's approved stake below a third, and with it all its unapproved stake.
func TestDepositGainsNoThirdByForcingOtherStakeOut(t *testing.T) {
	f := newFixture(t, testnet.Config{Stakes: []uint64{1000, 2000}})
	f.assertOperation(0, newDeposit(0, 2900), settled)
	f.assertOperation(1, newDeposit(1, 1), types.OutcomeStakeConcentration)
	f.assertStakes(3900, 2000)
}

func TestSlashedValidatorsSettleNoTransferAndPassNoProposal(t *testing.T) {
	f := newFixture(t, testnet.Config{MemberCount: 5})
	evidence := []types.Evidence{f.SignDoubleVote(2, 0, 1, 2, 3)}
	signTransfer := func() []byte { return f.SignTransfer(0, 1, "invoice", 1, f.NextSlot()) }
	assertError(t, testnet.Must(f.Ledger.Begin(nil, f.NextSlot(), evidence, true)).ApplyBatch(signTransfer()), ledger.ErrNoStake)
	f.AppendBlockAt(f.NextSlot(), evidence)
	f.assertInvalid(ledger.ErrNoStake, signTransfer())
	suspension := f.assertProposal(ledger.ProposalOpen, types.Proposal{Kind: types.ProposalSuspend, Member: "member-4"}, 0, 1, 2, 3)

	activation := f.registerValidator(4, 500)
	f.assertInvalid(ledger.ErrNoStake, activation, signTransfer())
	f.assertOutcomes(activation, settled)
	f.assertOutcomes(signTransfer(), settled)
	f.assertProposalStatus(suspension, ledger.ProposalOpen)
}

func TestStakeThatLeavesInABlockPassesNoProposalInIt(t *testing.T) {
	for _, isSlashed := range []bool{false, true} {
		f := newFixture(t, testnet.Config{})
		batch := slices.Concat(f.SignProposal(f.NextSlot(), 1, newValidatorRemoval(3), 0, 1, 2)...)
		if isSlashed {
			f.AppendBlockAt(f.NextSlot(), []types.Evidence{f.SignDoubleVote(2, 0, 1)}, batch)
		} else {
			f.AppendBlock(f.signOperation(0, newWithdrawal(0, 0)), f.signOperation(1, newWithdrawal(1, 0)), batch)
		}
		f.assertProposalStatus(1, ledger.ProposalOpen)
	}
}

// Every block needs the votes of the set, so slashed validators can omit each activation that they dislike.
func TestSlashedValidatorsCannotOmitTheActivationOfTheirReplacement(t *testing.T) {
	knownissue.ExpectFailure(t, "A fully slashed set can choose or delay its replacement.", "the slashed validator still finalizes blocks", func(t *testing.T) {
		f := newFixture(t, testnet.Config{Stakes: []uint64{1000}, MemberCount: 2})
		f.slashValidators(0)
		f.registerValidator(1, 500)
		if f.advanceTo(f.Tip.Header.Height + 100); f.Ledger.Registry().Set.Find(0) != nil {
			t.Error("the slashed validator still finalizes blocks, 100 blocks after its replacement has signed an activation")
		}
	})
}

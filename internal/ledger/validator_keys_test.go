package ledger_test

import (
	"slices"
	"testing"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func (f *fixture) registerSuccessor(memberIndex int, validator types.NodeID) types.NodeID {
	f.t.Helper()
	operation := *f.NewRegistration("", 0)
	operation.Kind, operation.Node = types.OperationReplaceVoteKey, validator
	f.assertOperation(memberIndex, operation, settled)
	return f.getValidator(validator).Successor
}

func (f *fixture) replaceVoteKey(memberIndex int, validator types.NodeID) types.NodeID {
	f.t.Helper()
	successor := f.registerSuccessor(memberIndex, validator)
	f.assertOperation(memberIndex, *types.NewActivation(successor, 0), settled)
	return successor
}

func TestCanceledKeyLeadsToItsPenaltyAfterItsRelease(t *testing.T) {
	f := newFixture(t, testnet.Config{Stakes: []uint64{10, 10, 100, 100, 100, 100}})
	canceled := f.registerSuccessor(0, 0)
	f.assertOperation(1, newWithdrawal(1, 0), settled)
	f.slashValidators(canceled)
	f.advanceTo(f.getValidator(canceled).ReleaseHeight + 1)
	registry := f.Ledger.Registry()
	assertEqual(t, "penalty of the canceled key", registry.FindLastHolder(canceled).Penalty.Amount, 10)
	assertEqual(t, "status of the other validator", f.getValidator(1).Status, ledger.StatusWithdrawn)
	assertEqual(t, "penalty of the key that is paid out", registry.FindLastHolder(1).Penalty, nil)
}

func TestVoteKeyIsReplacedWithoutASecondDeposit(t *testing.T) {
	f := newFixture(t, testnet.Config{Stakes: []uint64{100, 10}, Balance: 1})
	f.assertOperation(0, newWithdrawal(0, 1), settled)
	abandoned, successor := f.registerSuccessor(0, 0), f.registerSuccessor(0, 0)
	f.assertInvalid(ledger.ErrUnauthorizedKey, f.signOperation(0, *types.NewActivation(abandoned, 0)))
	f.assertOperation(0, newDeposit(successor, 1), types.OutcomeWrongStatus)
	f.Ledger = restoreCopy(t, f.Network, f.Ledger)
	set := f.assertOperation(0, *types.NewActivation(successor, 0), settled).Registry.Set
	assertEqual(t, "stakes", []uint64{set.SumStake(types.NewBitmap(0)), set.Find(successor).Stake}, []uint64{0, 99})
	f.assertBalance(types.NewDepositAccount(successor), 100)

	releaseHeight := f.Tip.Header.Height + f.Genesis.UnbondingBlocks + rules.PayoutDelayBlocks
	f.advanceTo(f.getValidator(successor).PayoutHeight - 1)
	assertEqual(t, "PaidOut at the partial payout", f.AppendBlock().Result.PaidOut, types.NewBitmap(0, abandoned, successor))
	f.advanceTo(releaseHeight - 1)
	assertEqual(t, "liability before the release", f.Ledger.Registry().HasDeposit(0), true)
	assertEqual(t, "PaidOut at the release", f.AppendBlock().Result.PaidOut, types.NewBitmap(0))
	_, err := f.Ledger.Begin(nil, f.NextSlot(), []types.Evidence{f.SignDoubleVote(2, 0, abandoned)}, true)
	assertError(t, err, ledger.ErrNoNewOffender)
}

func TestOffenseByAnyKeyOfADepositCostsItOnce(t *testing.T) {
	// Keys 0 and 4 are replaced, key 5 is active, and key 6 is pending.
	for _, offenders := range [][]types.NodeID{{0}, {4}, {6}, {0, 4, 5, 6}} {
		f := newFixture(t, testnet.Config{})
		f.registerSuccessor(0, f.replaceVoteKey(0, f.replaceVoteKey(0, 0)))
		var evidence []types.Evidence
		for _, offender := range offenders {
			evidence = append(evidence, f.SignDoubleVote(2, offender))
		}
		result := f.AppendBlockAt(f.NextSlot(), evidence, f.signOperation(0, *types.NewActivation(6, 0))).Result
		assertEqual(t, "penalties", result.Results.Penalties, []types.Posting{{Validator: 5, Account: treasury, Amount: defaultStake}})
		assertEqual(t, "outcomes", result.Results.Outcomes, []types.Outcome{types.OutcomeWrongStatus})
		assertEqual(t, "liability of any key", slices.ContainsFunc([]types.NodeID{0, 4, 5, 6}, result.Registry.HasDeposit), false)
		assertEqual(t, "status of the pending key", f.getValidator(6).Status, ledger.StatusWithdrawn)
	}
}

func TestOnlyTheOwnValidatorsKeysAreReplaced(t *testing.T) {
	f := newFixture(t, testnet.Config{})
	operation := *f.NewRegistration("", 0)
	operation.Kind, operation.Node = types.OperationReplaceVoteKey, 1
	f.assertOperation(0, operation, types.OutcomeUnknownNode)
	operation.ProofOfPossession = f.Genesis.Validators[0].ProofOfPossession
	f.assertOperation(1, operation, types.OutcomeInvalidKey)

	operation = types.Operation{Kind: types.OperationReplaceTransportKey, Node: 1, TransportKey: operation.TransportKey}
	f.assertOperation(0, operation, types.OutcomeUnknownNode)
	result := f.assertOperation(1, operation, settled)
	f.assertOperation(1, operation, types.OutcomeKeyInUse)
	_, isOldKeyListed := result.Registry.FindNodeByKey(f.TransportKeys[1].PublicKey())
	node, _ := result.Registry.FindNodeByKey(operation.TransportKey)
	assertEqual(t, "listing of the old key, ID of the new one and EndsEra", []any{isOldKeyListed, node.ID, result.EndsEra}, []any{false, types.NodeID(1), true})
}

func TestDepositAnswersForACanceledVoteKey(t *testing.T) {
	for _, isCanceledByWithdrawal := range []bool{false, true} {
		f := newFixture(t, testnet.Config{})
		offender := f.registerSuccessor(0, 0)
		if isCanceledByWithdrawal {
			f.assertOperation(0, newWithdrawal(0, 0), settled)
		} else {
			f.replaceVoteKey(0, 0)
		}
		f.advanceTo(f.Tip.Header.Height + f.Genesis.UnbondingBlocks)
		f.Ledger = restoreCopy(t, f.Network, f.Ledger)
		assertEqual(t, "liability of the canceled key", f.Ledger.Registry().HasDeposit(offender), true)
		assertEqual(t, "penalty", f.slashValidators(offender).Results.Penalties[0].Amount, defaultStake)
	}
}

package ledger_test

import (
	"slices"
	"testing"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func (f *fixture) assertNoNewOffender(evidence ...types.Evidence) {
	f.t.Helper()
	_, err := f.Ledger.Begin(nil, f.NextSlot(), evidence, false)
	assertError(f.t, err, ledger.ErrNoNewOffender)
}

// Swapping the two votes must not make a second valid record.
func TestOnePenaltyHoweverItIsReported(t *testing.T) {
	f := newFixture(t, testnet.Config{})
	evidence := f.SignDoubleVote(2, 1)
	swapped := types.Evidence{First: evidence.Second, Second: evidence.First}
	f.assertNoNewOffender(evidence, swapped)
	block := f.AppendBlockAt(7, []types.Evidence{evidence, f.SignDoubleVote(4, 1, 2)}).Block
	assertEqual(t, "entries", slices.Collect(block.Entries()), []types.Entry{
		{Height: 1, Index: 0, Kind: types.EntryPenalty, From: types.NewDepositAccount(1), To: treasury, Amount: defaultStake, Validator: 1},
		{Height: 1, Index: 1, Kind: types.EntryPenalty, From: types.NewDepositAccount(2), To: treasury, Amount: defaultStake, Validator: 2, EvidenceIndex: 1},
	})
	assertEqual(t, "penalty", *f.getValidator(2).Penalty, ledger.Penalty{Height: 1, Slot: 7, Amount: defaultStake, EntryIndex: 1, EvidenceIndex: 1})
	assertEqual(t, "EndsEra and total stake", []any{block.Header.EndsEra, f.Ledger.Registry().Set.TotalStake()}, []any{true, uint64(2 * defaultStake)})
	f.assertNoNewOffender(swapped)
	f.assertNoNewOffender(f.SignDoubleVote(6, 1))
}

// A penalty and a withdrawal of one key must not invalidate a block.
func TestEvidenceAndWithdrawalInOneBlock(t *testing.T) {
	f := newFixture(t, testnet.Config{})
	result := f.AppendBlockAt(1, []types.Evidence{f.SignDoubleVote(2, 1)}, f.signOperation(1, newWithdrawal(1, 0))).Result
	assertEqual(t, "outcomes", result.Results.Outcomes, []types.Outcome{types.OutcomeWrongStatus})
	f.advanceTo(30)
	f.assertBalance(testnet.NewAccount(1, 0), testnet.DefaultBalance)
	f.assertBalance(treasury, f.Genesis.TreasuryBalance+defaultStake)
}

// Moving stake must not evade a penalty, even in the payout's own block.
func TestPartialWithdrawalIsSlashedWithTheRest(t *testing.T) {
	f := newFixture(t, testnet.Config{})
	f.assertOperation(1, newWithdrawal(1, defaultStake-1), settled)
	f.advanceTo(f.getValidator(1).PayoutHeight - 1)
	result := f.slashValidators(1)
	assertEqual(t, "penalty and payout count", []uint64{result.Results.Penalties[0].Amount, uint64(result.PaidOut.Count())}, []uint64{defaultStake, 0})
	f.advanceTo(40)
	f.assertBalance(testnet.NewAccount(1, 0), testnet.DefaultBalance)
}

// Counterexample 15: 150 offenders are due together, and 128 records fit.
func TestFullEvidenceSectionDefersPayouts(t *testing.T) {
	const offenderCount, honestIndex = 150, 150
	f := newFixture(t, testnet.Config{Stakes: slices.Repeat([]uint64{10}, offenderCount+2)})
	var withdrawals [][]byte
	var evidence []types.Evidence
	for index := range types.NodeID(offenderCount + 1) {
		withdrawals = append(withdrawals, f.signOperation(int(index), newWithdrawal(index, 0)))
		evidence = append(evidence, f.SignDoubleVote(2, index))
	}
	f.AppendBlock(withdrawals...)
	f.advanceTo(f.getValidator(0).PayoutHeight - 1)
	if _, err := f.Ledger.Begin(nil, f.NextSlot(), evidence[:types.MaxEvidencePerBlock+1], false); err == nil {
		t.Fatal("Begin accepted more than MaxEvidencePerBlock records")
	}
	assertEqual(t, "payouts of the full block", f.AppendBlockAt(f.NextSlot(), evidence[:types.MaxEvidencePerBlock]).Result.PaidOut, nil)
	assertEqual(t, "payouts of the next block", f.AppendBlockAt(f.NextSlot(), evidence[types.MaxEvidencePerBlock:offenderCount]).Result.PaidOut, types.NewBitmap(honestIndex))
	f.assertBalance(treasury, f.Genesis.TreasuryBalance+10*offenderCount)
	f.assertNoNewOffender(evidence[honestIndex])
}

func TestSlashingTheOnlyValidatorKeepsTheChainValid(t *testing.T) {
	f := newFixture(t, testnet.Config{Stakes: []uint64{10}, MemberCount: 2, Edit: func(g *types.Genesis) { g.BlockReward = 5 }})
	f.advanceTo(3)
	assertEqual(t, "EndsEra", f.slashValidators(0).EndsEra, false)
	f.advanceTo(20)
	assertEqual(t, "status", f.getValidator(0).Status, ledger.StatusSlashed)
	f.assertBalance(treasury, f.Genesis.TreasuryBalance+10)
	f.Ledger = restoreCopy(t, f.Network, f.Ledger)
	f.assertOperation(1, *f.NewRegistration("", 500), settled)
	set := f.assertOperation(1, *types.NewActivation(1, 0), settled).Registry.Set
	assertEqual(t, "validator set", set.Validators(), []types.Validator{{Index: 1, Key: f.Signers[1].PublicKey(), Stake: 500}})
}

func TestPendingValidatorIsSlashable(t *testing.T) {
	f := newFixture(t, testnet.Config{})
	f.assertOperation(0, *f.NewRegistration("", 7), settled)
	assertEqual(t, "EndsEra", f.slashValidators(4).EndsEra, false)
	f.assertBalance(treasury, f.Genesis.TreasuryBalance+7)
	f.assertInvalid(ledger.ErrUnauthorizedKey, f.signOperation(0, *types.NewActivation(4, 0)))
}

func TestExitedValidatorsStayInTheMeshForTheGracePeriod(t *testing.T) {
	t.Parallel()
	f := newFixture(t, testnet.Config{})
	f.slashValidators(1)
	f.assertOperation(2, newWithdrawal(2, 0), settled)
	for _, index := range []types.NodeID{1, 2} {
		f.advanceTo(f.getValidator(index).ExitHeight + rules.ExitGraceBlocks - 2)
		for _, expected := range []bool{true, false} {
			_, isListed := f.AppendBlock().Result.Registry.FindNodeByKey(f.TransportKeys[index].PublicKey())
			assertEqual(t, "listing of the exited validator", isListed, expected)
		}
		assertEqual(t, "revision", f.Ledger.Registry().Revision, f.Tip.Header.Height)
	}
}

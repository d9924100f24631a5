package ledger_test

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func (f *fixture) signAtomic(transfers ...types.Transfer) []byte {
	return f.SignTransaction(f.MemberKeys[0], types.Transaction{Member: "member-0", Expiry: f.ComputeExpiry(f.NextSlot()), IsAtomic: true, Transfers: transfers})
}

func TestTransferOutcomes(t *testing.T) {
	f := newFixture(t, testnet.Config{Balance: 100})
	transfers := []types.Transfer{newTransfer("a", 60), newTransfer("b", 41), newTransfer("a", 1), newTransfer("c", math.MaxUint64)}
	for index, to := range []types.Account{testnet.NewAccount(1, 4), {Member: "unknown"}, types.NewDepositAccount(0), testnet.NewAccount(0, 0)} {
		transfers = append(transfers, types.Transfer{ID: fmt.Sprint(index), From: testnet.NewAccount(0, 0), To: to, Amount: 40})
	}
	f.assertOutcomes(f.SignTransfers(0, 1, transfers...), settled, types.OutcomeInsufficientFunds, duplicate, types.OutcomeInsufficientFunds,
		types.OutcomeUnknownAccount, types.OutcomeUnknownAccount, types.OutcomeUnknownAccount, settled)
	f.assertBalance(testnet.NewAccount(0, 0), 40)
	f.assertOutcomes(f.SignTransfer(1, 0, "a", 160, 2), settled)
	f.assertOutcomes(f.SignTransfer(0, 1, "b", 41, 3), duplicate)
}

func TestLargestTransactionHasValidReceipts(t *testing.T) {
	f := newFixture(t, testnet.Config{})
	var transfers []types.Transfer
	for index := range types.MaxTransfersPerTransaction {
		transfer := newTransfer(fmt.Sprintf("%0*d", 4+index%61, index), 1)
		transfer.Memo = string(slices.Repeat([]rune{'\U0001f4b6'}, index%(types.MaxMemoCharacters+1)))
		transfers = append(transfers, transfer)
	}
	result := f.assertOutcomes(f.signAtomic(transfers...), make([]types.Outcome, len(transfers))...)
	assertEqual(t, "outcome root", types.BuildOutcomeTree(f.Blocks[0].Block).Root(), result.Outcomes.Root())
	for index, transfer := range transfers {
		assertEqual(t, "ID digest", result.IDs[index], types.NewIDDigest("member-0", transfer.ID))
	}
	assertError(t, f.BuildReceipt(1, 1023).CheckInclusion(f.Genesis, &f.Tip.Header), nil)
}

func TestWholeSupplyFitsInOneAccount(t *testing.T) {
	f := newFixture(t, testnet.Config{Stakes: []uint64{1}, AccountsPerMember: 1, Balance: 9, Edit: func(g *types.Genesis) { g.TreasuryBalance = math.MaxUint64 - 10 }})
	f.assertOutcomes(f.SignTransfers(0, 1, types.Transfer{ID: "a", From: testnet.NewAccount(0, 0), To: treasury, Amount: 9}), settled)
	f.slashValidators(0)
	f.assertBalance(treasury, math.MaxUint64)
}

func TestRejectedAtomicTransactionNeverApplies(t *testing.T) {
	f := newFixture(t, testnet.Config{Balance: 100})
	overdraft := f.signAtomic(newTransfer("a", 60), newTransfer("b", 60), newTransfer("c", 1))
	f.assertOutcomes(overdraft, types.OutcomeAtomicFailure, types.OutcomeInsufficientFunds, types.OutcomeAtomicFailure)
	f.assertOutcomes(f.SignTransfer(2, 0, "funding", 100, 2), settled)
	f.assertOutcomes(overdraft, duplicate, duplicate, duplicate)
	f.assertOutcomes(f.signAtomic(newTransfer("d", 1), newTransfer("a", 1)), types.OutcomeAtomicFailure, duplicate)
	f.assertOutcomes(f.signAtomic(newTransfer("e", 1), newTransfer("e", 1)), types.OutcomeAtomicFailure, duplicate)
	f.assertBalance(testnet.NewAccount(0, 0), 200)
}

func TestDuplicateIDIsRememberedUntilItsTransactionExpires(t *testing.T) {
	f := newFixture(t, testnet.Config{})
	f.assertOutcomes(f.SignTransfer(0, 1, "a", 1, 1), settled)
	f.advanceTo(159)
	signedAgain := f.SignTransfers(0, 160, newTransfer("a", 1), newTransfer("b", 1))
	f.assertOutcomes(signedAgain, duplicate, settled)
	f.advanceTo(309)
	f.assertOutcomes(signedAgain, duplicate, duplicate)
	f.assertInvalid(ledger.ErrExpired, signedAgain)
}

func TestHaltOpensNoGapInRememberedIDs(t *testing.T) {
	f := newVersion4Fixture(t)
	f.assertOutcomes(f.SignTransfer(0, 1, "a", 1, 1), settled)
	f.AppendBlockAt(1_000_000, nil)
	isPacked := func(id string, checkedHeight uint64) bool {
		batches, _ := f.buildBatches(f.beginBlock(), checkedHeight, f.SignTransfer(0, 1, id, 1, f.NextSlot()))
		return len(batches) == 1
	}
	f.advanceTo(rules.MinIDRetentionBlocks)
	assertEqual(t, "inclusion of a remembered ID", isPacked("a", 0), false)
	assertEqual(t, "inclusion of a new ID checked before the halt", isPacked("b", 0), true)
	f.AppendBlock()
	assertEqual(t, "inclusion of an ID checked before a forgotten block", isPacked("a", 0), false)
	assertEqual(t, "inclusion of an ID checked through the forgotten block", isPacked("b", 1), true)
}

func TestInvalidTransactions(t *testing.T) {
	f := newFixture(t, testnet.Config{})
	valid, blockTime := f.SignTransfer(0, 1, "valid", 1, 1), f.Genesis.SlotEnd(1)
	signTransfer := func(keyIndex int, expiry time.Time) []byte {
		return f.SignTransaction(f.MemberKeys[keyIndex], types.Transaction{Member: "member-0", Expiry: expiry, Transfers: []types.Transfer{newTransfer("a", 1)}})
	}
	f.assertInvalid(ledger.ErrUnauthorizedKey, valid, signTransfer(1, blockTime))
	f.assertInvalid(ledger.ErrExpired, valid, signTransfer(0, blockTime.Add(-time.Millisecond)))
	f.assertInvalid(ledger.ErrExpiryTooFar, valid, signTransfer(0, f.ComputeExpiry(1).Add(time.Millisecond)))
	f.assertInvalid(codec.ErrTruncated, valid, signTransfer(0, blockTime)[:100])
	otherNetwork := testnet.New(testnet.Config{MemberCount: 5})
	f.assertInvalid(ledger.ErrInvalidSignature, valid, otherNetwork.SignTransfer(0, 1, "a", 1, 1))
	f.assertInvalid(ledger.ErrUnknownMember, valid, otherNetwork.SignTransfer(4, 1, "a", 1, 1))
	f.assertOutcomes(signTransfer(0, blockTime), settled)
}

func TestBlockLimits(t *testing.T) {
	for name, setting := range map[string]struct {
		edit             func(*types.Genesis)
		transactionCount int
	}{
		"bytes":      {func(g *types.Genesis) { g.MaxBlockBytes = 30 * 149 }, 30},
		"signatures": {func(g *types.Genesis) { g.MaxBlockSignatures = 3 }, 3},
		"transfers":  {func(g *types.Genesis) { g.MaxBlockTransfers = 2 }, 2},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, testnet.Config{Edit: setting.edit})
			var transactions [][]byte
			for index := range setting.transactionCount + 1 {
				transactions = append(transactions, f.SignTransfer(0, 1, fmt.Sprintf("%04d", index), 1, 1))
			}
			f.assertInvalid(ledger.ErrBlockFull, transactions...)
		})
	}
	t.Run("batches", func(t *testing.T) {
		f := newFixture(t, testnet.Config{})
		execution := f.beginBlock()
		for range types.MaxBatchesPerBlock {
			assertError(t, execution.ApplyBatch(nil), nil)
		}
		batches, isFull := f.buildBatches(execution, 0, f.SignTransfer(0, 1, "a", 1, 1))
		assertEqual(t, "batches and isFull", []any{len(batches), isFull}, []any{0, true})
		assertError(t, execution.ApplyBatch(nil), ledger.ErrBlockFull)
		_, err := execution.Finish(&types.Votes{})
		assertError(t, err, ledger.ErrBlockFull)
	})
}

func TestCheckTransaction(t *testing.T) {
	f := newFixture(t, testnet.Config{Edit: func(g *types.Genesis) { g.MaxBlockTransfers = 1 }})
	otherNetwork := testnet.New(testnet.Config{Seed: 1, MemberCount: 5})
	assertCheck := func(transaction []byte, expected error) {
		t.Helper()
		raw, _, err := types.ParseRawTransaction(transaction)
		assertError(t, err, nil)
		assertError(t, f.Ledger.CheckTransaction(raw), expected)
	}
	assertCheck(f.SignTransfer(0, 1, "a", math.MaxUint64, 1), nil)
	assertCheck(f.signOperation(0, newDeposit(0, 1)), nil)
	assertCheck(f.SignTransfer(0, 4, "a", 1, 1), ledger.ErrUnknownAccount)
	assertCheck(f.SignTransfers(0, 1, types.Transfer{ID: "a", From: testnet.NewAccount(0, 4), To: treasury, Amount: 1}), ledger.ErrUnknownAccount)
	assertCheck(f.SignTransfers(0, 1, newTransfer("a", 1), newTransfer("b", 1)), ledger.ErrTooLarge)
	assertCheck(otherNetwork.SignTransfer(0, 1, "a", 1, 1), ledger.ErrUnauthorizedKey)
	assertCheck(otherNetwork.SignTransfer(4, 1, "a", 1, 1), ledger.ErrUnknownMember)
}

package ledger_test

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/internal/testing/testnet/testchain"
	"marlowe.example/marrow/types"
)

const (
	used             = types.OutcomeSecondaryIDUsed
	unused           = types.OutcomeSecondaryIDUnused
	duplicatePayment = types.OutcomeDuplicatePayment
	overdraft        = 2 * testnet.DefaultBalance
)

func newReferencedTransfer(id string, amount uint64, secondaryIDs ...string) types.Transfer {
	transfer := newTransfer(id, amount)
	copy(transfer.SecondaryIDs[:], secondaryIDs)
	return transfer
}

func (f *fixture) signReferenced(isAtomic bool, transfers ...types.Transfer) []byte {
	transaction := f.newPayments(f.NextSlot())
	transaction.IsAtomic, transaction.Transfers = isAtomic, transfers
	return f.SignTransaction(f.MemberKeys[0], transaction)
}

func TestOnlyASettledTransferUsesItsSecondaryIDs(t *testing.T) {
	f, pay := newFixture(t, testnet.Config{}), newReferencedTransfer
	result := f.assertOutcomes(
		f.signReferenced(false, pay("a", overdraft, "x", "y"), pay("b", 1, "x"), pay("c", 1, "y", "x")),
		types.OutcomeInsufficientFunds,
		unused,
		unused,
		settled,
		used,
		duplicatePayment,
		unused,
		unused,
	)
	assertEqual(t, "recorded IDs", result.IDs[:3], []types.IDDigest{types.NewIDDigest("member-0", "a"), {}, {}})
	// The IDs of both kinds share one namespace, and a duplicate transfer uses nothing.
	f.assertOutcomes(f.signReferenced(false, pay("x", 1), pay("d", 1, "a"), pay("b", 1, "z"), pay("y", 1, "z")),
		duplicate, duplicatePayment, unused, duplicate, unused, settled, used)
	other := types.Transfer{
		ID:           "b",
		From:         testnet.NewAccount(2, 0),
		To:           treasury,
		Amount:       1,
		SecondaryIDs: types.SecondaryIDs{"x"},
	}
	f.assertOutcomes(f.SignTransfers(2, f.NextSlot(), other), settled, used)
	f.assertBalance(testnet.NewAccount(1, 0), testnet.DefaultBalance+2)
}

func TestFailedAtomicTransactionReleasesItsSecondaryIDs(t *testing.T) {
	f, pay := newFixture(t, testnet.Config{}), newReferencedTransfer
	f.assertOutcomes(slices.Concat(
		f.signReferenced(true, pay("a", 1, "x"), pay("b", 1, "x")),
		// If x were used before the second transfer, that one would be a duplicate of nothing after the failure.
		f.signReferenced(true, pay("c", 1, "y"), pay("y", 1, "x")),
		f.signReferenced(true, pay("d", 1, "x"), pay("e", 1))),
		types.OutcomeAtomicFailure, unused, duplicatePayment, unused,
		duplicatePayment, unused, types.OutcomeAtomicFailure, unused,
		settled, used, settled)
}

func TestLeaderSkipsARepeatWhoseOnlyNewIDsAreSecondary(t *testing.T) {
	f := newFixture(t, testnet.Config{})
	rejected := f.signReferenced(false, newReferencedTransfer("a", overdraft, "x"))
	f.AppendBlock(rejected)
	batches, _ := f.buildBatches(f.beginBlock(), f.Tip.Header.Height, rejected)
	assertEqual(t, "batch count", len(batches), 0)
}

func TestSecondaryIDsCountAsItemsOfABlock(t *testing.T) {
	f := newFixture(t, testnet.Config{Edit: func(g *types.Genesis) { g.MaxBlockTransfers = 4 }})
	f.assertInvalid(
		ledger.ErrBlockFull,
		f.signReferenced(
			false,
			newReferencedTransfer("a", 1, "x", "y"),
		),
		f.signReferenced(false, newReferencedTransfer("b", 1, "z")),
	)
}

func TestDuplicatePaymentSpendsNothingOfAKeyLimit(t *testing.T) {
	f, pay := newFixture(t, testnet.Config{}), newReferencedTransfer
	key, transaction := f.addPaymentKey(types.KeyLimit{MaxPerDay: 10}), f.newPayments(f.NextSlot())
	transaction.Transfers = []types.Transfer{pay("a", 5, "x"), pay("b", 5, "x"), pay("c", 6, "y"), pay("d", 5, "y")}
	f.assertOutcomes(f.SignTransaction(key, transaction),
		settled, used, duplicatePayment, unused, types.OutcomeKeyLimitExceeded, unused, settled, used)
}

func TestApprovalsDoNotUseTheSecondaryIDOfARejectedTransfer(t *testing.T) {
	f := addThresholdKey(newFixture(t, testnet.Config{}))
	approve := func(transfer types.Transfer) []byte {
		transaction := f.approvePayment(time.Hour)
		transaction.Transfers = []types.Transfer{transfer}
		for _, holder := range f.holders[:2] {
			assertError(t, transaction.Approve(f.GenesisHash, holder), nil)
		}
		return f.signApproved(transaction)
	}
	f.assertOutcomes(approve(newReferencedTransfer("a", overdraft, "x")), types.OutcomeInsufficientFunds, unused)
	f.assertOutcomes(approve(newReferencedTransfer("b", 1, "x")), settled, used)
	f.assertOutcomes(approve(newReferencedTransfer("c", 1, "x")), duplicatePayment, unused)
	f.assertOutcomes(approve(newReferencedTransfer("d", overdraft, "y")), types.OutcomeInsufficientFunds, unused)
	f.assertOutcomes(approve(newReferencedTransfer("y", 1)), settled)
}

func TestThirdSecondaryIDNeedsVersion6(t *testing.T) {
	pay := newReferencedTransfer
	f := newFixture(t, testnet.Config{Edit: func(g *types.Genesis) { g.Version = 5 }})
	f.assertInvalid(ledger.ErrWrongFormat, f.signReferenced(false, pay("a", 1), pay("b", 1, "x", "y", "z")))
	f.assertOutcomes(f.signReferenced(false, pay("a", 1, "w", "x"), pay("b", 1, "y", "z")), settled, used, used, settled, used, used)
	f = newFixture(t, testnet.Config{})
	f.assertOutcomes(f.signReferenced(false, pay("a", 1, "x", "y", "z"), pay("b", 1, "v", "w", "z")),
		settled, used, used, used, duplicatePayment, unused, unused, unused)
}

func TestEachVersionAcceptsOnlyItsFormatAndTheStateRecordsTheChange(t *testing.T) {
	f := newFixture(t, testnet.Config{Edit: func(g *types.Genesis) { g.Version = 4 }})
	transaction := f.newPayments(f.NextSlot(), 1)
	legacy := testnet.Must(transaction.Sign(f.GenesisHash, f.MemberKeys[0]))
	transaction.UsesLegacyFormat = false
	current := testnet.Must(transaction.Sign(f.GenesisHash, f.MemberKeys[0]))
	f.assertInvalid(ledger.ErrWrongFormat, current)
	var signals [][]byte
	for index, key := range f.TransportKeys {
		signals = append(
			signals,
			f.signAs(testnet.FormatMemberName(index), key, types.NewVersionSignal(types.NodeID(index), 5, 0)),
		)
	}
	last := f.AppendBlock(signals...)
	assertEqual(t, "Version5Time before the activation", last.Result.Registry.Version5Time, time.Time{})
	assertEqual(t, "HasDetailsRootField in version 4", last.Block.Results.HasDetailsRootField, false)
	f.assertInvalid(ledger.ErrWrongFormat, legacy)
	f.upgradeVersion()
	expected := f.Genesis.SlotEnd(f.Tip.Header.Slot)
	assertEqual(
		t,
		"HasDetailsRootField in version 5",
		f.assertOutcomes(current, settled).Results.HasDetailsRootField,
		true,
	)
	assertEqual(t, "restored Version5Time", restoreCopy(t, f.Network, f.Ledger).Registry().Version5Time, expected)
	predecessor := *f.Chain
	predecessor.Network = new(*f.Network)
	successor := startSuccessor(&predecessor, ledger.Exclusions{})
	assertEqual(t, "Version5Time of a successor", successor.AppendBlock().Result.Registry.Version5Time, expected)
	assertEqual(
		t,
		"Version5Time of a new network",
		newFixture(t, testnet.Config{}).AppendBlock().Result.Registry.Version5Time,
		time.Time{},
	)
}

// identityModel is the rule for repeats among one member's transfers from one account, within execution's window.
type identityModel struct {
	usedIDs map[string]bool
	balance uint64
}

func (m *identityModel) applyTransaction(transaction *types.Transaction) (outcomes []types.Outcome) {
	verdicts := make([]types.Outcome, len(transaction.Transfers))
	for index, transfer := range transaction.Transfers {
		if m.usedIDs[transfer.ID] {
			verdicts[index] = duplicate
		}
		m.usedIDs[transfer.ID] = true
	}
	before := identityModel{maps.Clone(m.usedIDs), m.balance}
	for index, transfer := range transaction.Transfers {
		switch {
		case verdicts[index] == duplicate:
		case slices.ContainsFunc(transfer.SecondaryIDs.List(), func(id string) bool { return m.usedIDs[id] }):
			verdicts[index] = duplicatePayment
		case transfer.Amount > m.balance:
			verdicts[index] = types.OutcomeInsufficientFunds
		default:
			m.balance -= transfer.Amount
			for _, id := range transfer.SecondaryIDs.List() {
				m.usedIDs[id] = true
			}
		}
	}
	isReverted := transaction.IsAtomic && slices.Max(verdicts) != settled
	if isReverted {
		*m = before
	}
	for index, verdict := range verdicts {
		secondaryOutcome := unused
		if verdict == settled && isReverted {
			verdict = types.OutcomeAtomicFailure
		} else if verdict == settled {
			secondaryOutcome = used
		}
		outcomes = append(outcomes, verdict)
		outcomes = append(
			outcomes,
			slices.Repeat([]types.Outcome{secondaryOutcome}, transaction.Transfers[index].CountItems()-1)...)
	}
	return outcomes
}

func drawReferencedTransaction(t *rapid.T, chain *testchain.Chain, idCount int) *types.Transaction {
	transaction := &types.Transaction{
		Member:   "member-0",
		Expiry:   chain.ComputeExpiry(0),
		IsAtomic: rapid.Bool().Draw(t, "isAtomic"),
	}
	for range rapid.IntRange(1, 4).Draw(t, "transferCount") {
		var ids []string
		for _, number := range rapid.SliceOfNDistinct(rapid.IntRange(1, idCount), 1, 3, rapid.ID).Draw(t, "ids") {
			ids = append(ids, fmt.Sprint(number))
		}
		transfer := newReferencedTransfer(
			ids[0],
			rapid.SampledFrom([]uint64{1, 2, 3, overdraft}).Draw(t, "amount"),
			ids[1:]...)
		transfer.Details = rapid.SampledFrom([]types.Ciphertext{"", "", "encrypted"}).Draw(t, "details")
		transaction.Transfers = append(transaction.Transfers, transfer)
	}
	return transaction
}

// assertReceiptsAndIDs checks that every recorded ID has exactly one valid receipt, in block or before it.
func assertReceiptsAndIDs(t *rapid.T, chain *testchain.Chain, finalized *ledger.Finalized, hasReceipt map[string]bool) {
	for item := range finalized.Block.Items() {
		id := string(item.ID)
		assertEqual(t, "recorded digest", finalized.Result.IDs[item.Index], item.GetRecordedDigest())
		if item.Outcome != unused {
			assertEqual(t, "whether ID "+id+" had a receipt", hasReceipt[id], item.Outcome == duplicate)
			hasReceipt[id] = true
		}
		if item.Outcome.IsFirstUse() {
			receipt := chain.BuildReceipt(finalized.Block.Header.Height, item.Index)
			assertError(t, receipt.CheckInclusion(chain.Genesis, &finalized.Block.Header), nil)
			assertEqual(t, "proven ID", receipt.GetProvenID(), id)
		}
	}
}

func TestSecondaryIDsMatchTheReference(parent *testing.T) {
	testnet.SeedPropertyTests()
	network := testnet.New(testnet.Config{Edit: func(g *types.Genesis) { g.BlockReward = 0 }})
	rapid.Check(parent, func(t *rapid.T) {
		chain, hasReceipt := testchain.New(network), map[string]bool{}
		model, idCount := identityModel{
			map[string]bool{},
			testnet.DefaultBalance,
		}, rapid.IntRange(3, 60).
			Draw(t, "idCount")
		// The follower executes each block on the uncommitted one before it.
		follower, previous := testnet.Must(ledger.New(network.Genesis, network.Scheme)), (*ledger.Execution)(nil)
		for range rapid.IntRange(1, 5).Draw(t, "blockCount") {
			var transactions [][]byte
			var expected []types.Outcome
			for range rapid.IntRange(1, 4).Draw(t, "transactionCount") {
				transaction := drawReferencedTransaction(t, chain, idCount)
				transactions = append(transactions, network.SignTransaction(network.MemberKeys[0], *transaction))
				expected = append(expected, model.applyTransaction(transaction)...)
			}
			finalized := chain.AppendBlock(bytes.Join(transactions, nil))
			assertEqual(t, "outcomes", finalized.Block.Results.Outcomes, expected)
			assertReceiptsAndIDs(t, chain, finalized, hasReceipt)
			execution, result, err := testchain.ExecuteBlock(
				follower,
				previous,
				finalized.Block.Header.Slot,
				finalized.Block,
				false,
			)
			assertEqual(t, "results of the follower", testnet.Must(result, err).Results, finalized.Block.Results)
			if previous = execution; rapid.Bool().Draw(t, "restores") {
				chain.Ledger = restoreCopy(t, network, chain.Ledger)
			}
		}
		assertEqual(t, "balance", testnet.Must(chain.Ledger.Balance(testnet.NewAccount(0, 0))).Amount, model.balance)
		assertEqual(t, "IDs with receipts", hasReceipt, model.usedIDs)
		assertProofMatchesEntries(parent, chain)
	})
}

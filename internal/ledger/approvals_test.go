package ledger_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// thresholdFixture is a chain in which member 0 has a 2-of-3 owner key.
type thresholdFixture struct {
	*fixture
	key     *types.ThresholdKey
	holders []*types.PrivateKey
}

func newThresholdFixture(t *testing.T) *thresholdFixture {
	return addThresholdKey(newFixture(t, testnet.Config{}))
}

func addThresholdKey(base *fixture) *thresholdFixture {
	f := &thresholdFixture{fixture: base}
	var keys []types.PublicKey
	for index := range 3 {
		f.holders = append(f.holders, f.DeriveKey("holder", index))
		keys = append(keys, f.holders[index].PublicKey())
	}
	f.key = testnet.Must(types.NewThresholdKey(2, keys...))
	f.assertOperation(0, types.Operation{Kind: types.OperationChangeKeys, OwnerKey: f.key.PublicKey()}, settled)
	return f
}

func (f *thresholdFixture) approvePayment(lifetime time.Duration, holderIndexes ...int) types.Transaction {
	transaction := f.newPayments(0, 5)
	transaction.Approvals = &types.Approvals{ThresholdKey: *f.key, Deadline: f.Genesis.SlotEnd(f.NextSlot()).Add(lifetime)}
	for _, index := range holderIndexes {
		assertError(f.t, transaction.Approve(f.GenesisHash, f.holders[index]), nil)
	}
	return transaction
}

// signApproved returns transaction as holder 0 submits it for the next block.
func (f *thresholdFixture) signApproved(transaction types.Transaction) []byte {
	transaction.Expiry = f.Genesis.SlotEnd(f.NextSlot())
	return f.SignTransaction(f.holders[0], transaction)
}

func (f *thresholdFixture) forgetIDs() {
	f.AppendBlockAt(f.NextSlot()+f.Genesis.CountSlots(time.Hour), nil)
	f.advanceTo(f.Tip.Header.Height + rules.MinIDRetentionBlocks)
}

func TestApprovalsFromHoursAgoApplyOnce(t *testing.T) {
	f := newThresholdFixture(t)
	transaction, expired := f.approvePayment(24*time.Hour, 2, 0), f.approvePayment(5*time.Hour, 0, 1)
	f.AppendBlockAt(f.Genesis.CountSlots(6*time.Hour), nil)
	f.assertOutcomes(slices.Concat(f.signApproved(transaction), f.SignTransfer(1, 2, "next", 1, f.NextSlot())), settled, settled)
	for index, expected := range []types.PublicKey{f.key.PublicKey(), f.MemberKeys[1].PublicKey()} {
		receipt := f.BuildReceipt(f.Tip.Header.Height, index)
		assertError(t, receipt.CheckInclusion(f.Genesis, &f.Tip.Header), nil)
		assertEqual(t, "key of the receipt", receipt.Key, expected)
	}
	f.assertInvalid(ledger.ErrUnauthorizedKey, f.signApproved(expired))
	f.assertInvalid(ledger.ErrUnauthorizedKey, f.signApproved(f.approvePayment(types.MaxApprovalLifetime+time.Second, 0, 1)))
	f.forgetIDs()
	f.Ledger = restoreCopy(t, f.Network, f.Ledger)
	f.assertInvalid(ledger.ErrUnauthorizedKey, f.signApproved(transaction))
}

func TestDroppedApprovalsCannotBeUsedAgain(t *testing.T) {
	f := addThresholdKey(newVersion2Fixture(t))
	var transactions []types.Transaction
	for len(transactions) <= rules.MaxUsedApprovals {
		first, second := f.approvePayment(24*time.Hour, 0, 1), f.approvePayment(24*time.Hour, 1, 2)
		f.assertOutcomes(slices.Concat(f.signApproved(first), f.signApproved(second)), settled, settled)
		transactions = append(transactions, first, second)
	}
	f.upgradeVersion()
	f.forgetIDs()
	for _, transaction := range transactions {
		f.assertInvalid(ledger.ErrUnauthorizedKey, f.signApproved(transaction))
	}
}

func TestOneHolderOfAThresholdKeyCanDoNothing(t *testing.T) {
	f := newThresholdFixture(t)
	f.assertInvalid(ledger.ErrUnauthorizedKey, f.signPayments(f.holders[0], 1))
	f.assertInvalid(ledger.ErrUnauthorizedKey, f.signApproved(f.approvePayment(time.Hour, 0)))
	for _, edit := range []func(*types.Transaction){
		func(changed *types.Transaction) { changed.Transfers[0].Amount++ },
		func(changed *types.Transaction) { changed.Transfers[0].ID += "-again" },
		func(changed *types.Transaction) { changed.IsAtomic = true },
		func(changed *types.Transaction) {
			changed.Approvals.Deadline = changed.Approvals.Deadline.Add(time.Second)
		},
		func(changed *types.Transaction) { changed.Approvals.Threshold, changed.Approvals.Signatures = 1, nil },
	} {
		transaction := f.approvePayment(time.Hour, 1)
		edit(&transaction)
		assertError(t, transaction.Approve(f.GenesisHash, f.holders[0]), nil)
		f.assertInvalid(ledger.ErrUnauthorizedKey, f.signApproved(transaction))
	}

	// Encode refuses to write the remaining cases.
	single, ownerKey := f.approvePayment(time.Hour, 0), f.key.PublicKey()
	encoded := f.signApproved(single)
	encoded[bytes.Index(encoded, ownerKey[:])+len(ownerKey)] = 1
	raw, _, err := types.ParseRawTransaction(encoded)
	assertError(t, err, nil)
	assertError(t, f.Ledger.CheckTransaction(raw), ledger.ErrUnauthorizedKey)

	complete := f.approvePayment(time.Hour, 0, 1)
	first, second := complete.Approvals.Signatures[0], complete.Approvals.Signatures[1]
	for _, holder := range []types.PublicKey{first.Holder, {0xff, 0xff}} {
		if _, _, err := types.ParseRawTransaction(bytes.Replace(f.signApproved(complete),
			slices.Concat(second.Holder[:], second.Signature[:]), slices.Concat(holder[:], first.Signature[:]), 1)); err == nil {
			t.Errorf("a transaction with approvals of %v and %v is well-formed", first.Holder, holder)
		}
	}
}

func TestPaymentApprovedUnderTwoDeadlinesAppliesOnce(t *testing.T) {
	f := newThresholdFixture(t)
	first, second := f.approvePayment(24*time.Hour, 0, 1), f.approvePayment(25*time.Hour)
	second.Transfers = append(second.Transfers, first.Transfers...)
	for _, holder := range f.holders {
		assertError(t, second.Approve(f.GenesisHash, holder), nil)
	}
	f.assertOutcomes(f.signApproved(first), settled)
	f.forgetIDs()
	f.assertInvalid(ledger.ErrUnauthorizedKey, f.signApproved(second))
}

// Both files are pending at once, so ingress admits both, and every validator gets their bytes.
func TestApprovedFileWithOnlyDuplicatesCannotApplyLater(t *testing.T) {
	f := newThresholdFixture(t)
	whole, part := f.approvePayment(24*time.Hour), f.approvePayment(24*time.Hour, 0, 1)
	whole.Transfers = append(whole.Transfers, part.Transfers...)
	for _, holder := range f.holders {
		assertError(t, whole.Approve(f.GenesisHash, holder), nil)
	}
	batch := f.NewAttestedBatch(slices.Concat(bytes.Repeat(f.signApproved(whole), 20), f.signApproved(part)))
	included, _, err := f.beginBlock().FilterBatch(batch)
	f.AppendBlock(testnet.Must(included, err))
	f.forgetIDs()
	f.assertInvalid(ledger.ErrUnauthorizedKey, f.signApproved(part))
}

// Its approvals would displace those with which the owner key revokes it.
func TestThresholdKeyCannotPayAsAPaymentKey(t *testing.T) {
	f := newThresholdFixture(t)
	addition := f.approvePayment(time.Hour)
	f.key = testnet.Must(types.NewThresholdKey(1, f.key.Holders...))
	addition.Transfers, addition.Operation = nil, &types.Operation{ID: "add", Kind: types.OperationChangeKeys, PaymentKeys: []types.PublicKey{f.key.PublicKey()}}
	for _, holder := range f.holders {
		assertError(t, addition.Approve(f.GenesisHash, holder), nil)
	}
	f.assertOutcomes(f.signApproved(addition), settled)
	f.assertInvalid(ledger.ErrUnauthorizedKey, f.signApproved(f.approvePayment(types.MaxApprovalLifetime, 0)))
}

// A successor network has the same members and keys.
func TestApprovalsForAnotherNetworkAreRefused(t *testing.T) {
	f := newThresholdFixture(t)
	transaction := f.approvePayment(time.Hour, 0)
	assertError(t, transaction.Approve(types.Hash{1}, f.holders[1]), nil)
	f.assertInvalid(ledger.ErrUnauthorizedKey, f.signApproved(transaction))
}

// approveTransfers returns the holders' approval of transfers, which ends after lifetime.
func (f *thresholdFixture) approveTransfers(lifetime time.Duration, transfers ...types.Transfer) types.Transaction {
	transaction := f.approvePayment(lifetime)
	transaction.Transfers = transfers
	for _, holder := range f.holders {
		assertError(f.t, transaction.Approve(f.GenesisHash, holder), nil)
	}
	return transaction
}

func TestOverlappingApprovedFilesRepeatNoRow(t *testing.T) {
	f := newThresholdFixture(t)
	rows := f.newPayments(0, slices.Repeat([]uint64{1}, 40)...).Transfers
	for file := range slices.Chunk(rows, 10) {
		f.AppendBlock(f.signApproved(f.approveTransfers(time.Minute, file...)))
	}
	f.forgetIDs()
	f.Ledger = restoreCopy(t, f.Network, f.Ledger)
	for _, row := range rows {
		overlapping := f.approveTransfers(time.Hour, newTransfer("new", 1), row)
		f.assertInvalid(ledger.ErrUnauthorizedKey, f.signApproved(overlapping))
	}
	f.assertOutcomes(f.signApproved(f.approveTransfers(time.Hour, newTransfer("new", 1))), settled)
}

func TestVersion3RefusesApprovalsThatMayRepeatADroppedID(t *testing.T) {
	t.Parallel()
	f := addThresholdKey(newFixture(t, testnet.Config{Edit: func(g *types.Genesis) { g.Version = 3 }}))
	withheld := f.approveTransfers(types.MaxApprovalLifetime, newTransfer("common", 1))
	f.assertOutcomes(f.signApproved(f.approveTransfers(time.Minute, withheld.Transfers...)), settled)
	for range 2*rules.MinApprovedIDs/types.MaxTransfersPerTransaction + 1 {
		file := f.newPayments(0, slices.Repeat([]uint64{1}, types.MaxTransfersPerTransaction)...)
		f.AppendBlock(f.signApproved(f.approveTransfers(time.Minute, file.Transfers...)))
		f.assertInvalid(ledger.ErrUnauthorizedKey, f.signApproved(withheld))
	}
	f.forgetIDs()
	f.Ledger = restoreCopy(t, f.Network, f.Ledger)
	f.assertInvalid(ledger.ErrUnauthorizedKey, f.signApproved(withheld))
	f.assertOutcomes(f.signApproved(f.approvePayment(types.MaxApprovalLifetime, 0, 1)), settled)
}

func TestSingleOwnerKeySignsForHoursAndAppliesOnce(t *testing.T) {
	f := &thresholdFixture{fixture: newVersion2Fixture(t)}
	f.holders = []*types.PrivateKey{f.DeriveKey("submitter", 0)}
	approveWithKey := func(key *types.PrivateKey) types.Transaction {
		transaction := f.newPayments(0, 5)
		transaction.Approvals = types.NewSingleKeyApprovals(key.PublicKey(), f.Genesis.Time.Add(8*time.Hour))
		assertError(t, transaction.Approve(f.GenesisHash, key), nil)
		return transaction
	}
	transaction := approveWithKey(f.MemberKeys[0])
	replay := testnet.Must(f.Ledger.BeginReplay(nil, &types.Header{Version: 2, Slot: 1}, nil, true))
	assertError(t, replay.ApplyBatch(f.signApproved(transaction)), ledger.ErrUnauthorizedKey)
	f.upgradeVersion()

	unsigned, changed := approveWithKey(f.MemberKeys[0]), approveWithKey(f.MemberKeys[0])
	unsigned.Approvals.Signatures = nil
	changed.Transfers[0].Amount++
	paymentKey := f.addPaymentKey(types.KeyLimit{})
	f.AppendBlockAt(f.Genesis.CountSlots(6*time.Hour), nil)
	for _, invalid := range []types.Transaction{
		unsigned, changed, approveWithKey(paymentKey), approveWithKey(f.MemberKeys[1]),
	} {
		f.assertInvalid(ledger.ErrUnauthorizedKey, f.signApproved(invalid))
	}
	f.assertOutcomes(f.signApproved(transaction), settled)
	assertEqual(t, "key of the receipt", f.BuildReceipt(f.Tip.Header.Height, 0).Key, f.MemberKeys[0].PublicKey())
	f.forgetIDs()
	f.assertInvalid(ledger.ErrUnauthorizedKey, f.signApproved(transaction))
}

// changeOwnerKey has signer, or the holders if it is nil, sign a change to key.
func (f *thresholdFixture) changeOwnerKey(signer *types.PrivateKey, key types.PublicKey, policy *types.ThresholdKey, expected types.Outcome) {
	f.t.Helper()
	operation := &types.Operation{ID: fmt.Sprint("change-", f.NextSlot()), Kind: types.OperationChangeKeys, OwnerKey: key, OwnerPolicy: policy}
	if signer != nil {
		f.assertOutcomes(f.signAs("member-0", signer, operation), expected)
		return
	}
	change := f.approvePayment(time.Hour)
	change.Transfers, change.Operation = nil, operation
	for _, holder := range f.holders {
		assertError(f.t, change.Approve(f.GenesisHash, holder), nil)
	}
	f.assertOutcomes(f.signApproved(change), expected)
}

func TestApprovalsStayInvalidWhenTheirKeyReturns(t *testing.T) {
	for _, changeCount := range []int{0, rules.OwnerKeyChangeBurst - 3} {
		f := newThresholdFixture(t)
		canceled := []types.Transaction{f.approvePayment(24*time.Hour, 0, 1), f.approvePayment(types.MaxApprovalLifetime, 0, 1)}
		temporary := f.DeriveKey("temporary", 0)
		f.changeOwnerKey(nil, temporary.PublicKey(), nil, settled)
		for index := range changeCount {
			next := f.DeriveKey("temporary", index+1)
			f.changeOwnerKey(temporary, next.PublicKey(), nil, settled)
			temporary = next
		}
		f.changeOwnerKey(temporary, f.key.PublicKey(), nil, settled)
		f.Ledger = restoreCopy(t, f.Network, f.Ledger)
		for _, transaction := range canceled {
			f.assertInvalid(ledger.ErrUnauthorizedKey, f.signApproved(transaction))
		}
		f.AppendBlockAt(f.NextSlot()+f.Genesis.CountSlots(types.MaxTransactionLifetime), nil)
		f.assertOutcomes(f.signApproved(f.approvePayment(types.MaxApprovalLifetime, 0, 1)), settled)
	}
}

func TestThresholdKeyReturnsOnceItsApprovalsHaveExpired(t *testing.T) {
	f := newThresholdFixture(t)
	temporary := f.DeriveKey("temporary", 0)
	f.changeOwnerKey(nil, temporary.PublicKey(), nil, settled)
	f.changeOwnerKey(temporary, f.key.PublicKey(), f.key, types.OutcomeKeyInUse)
	f.AppendBlockAt(f.NextSlot()+f.Genesis.CountSlots(types.MaxApprovalLifetime+types.MaxTransactionLifetime), nil)
	f.changeOwnerKey(temporary, f.key.PublicKey(), f.key, settled)
	f.assertOutcomes(f.signApproved(f.approvePayment(time.Hour, 0, 1)), settled)
}

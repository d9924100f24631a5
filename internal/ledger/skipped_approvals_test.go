package ledger_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// A correct disseminator puts the bundles of a faulty and of a correct node into one batch.
func TestInvalidApprovalsDoNotExcludeValidOnes(t *testing.T) {
	f := newThresholdFixture(t)
	invalid := &ledger.Batch{Bytes: bytes.Repeat(f.signApproved(f.approvePayment(time.Hour, 0)), 16)}
	verifier := ledger.NewBatchVerifier(f.GenesisHash)
	verifier.Add(invalid)
	if verifier.Conclude(); !invalid.IsVerified() {
		invalid.Bytes = nil
	}
	valid := f.signApproved(f.approvePayment(time.Hour, 0, 1))
	included, _, err := f.beginBlock().FilterBatch(f.NewAttestedBatch(slices.Concat(invalid.Bytes, valid)))
	assertError(t, err, nil)
	assertEqual(t, "included bytes", len(included), len(valid))
}

func TestForgedApprovalIsRefusedOnEveryPath(t *testing.T) {
	f := newThresholdFixture(t)
	transaction := f.approvePayment(time.Hour, 0, 1)
	transaction.Approvals.Signatures[1].Signature[40]++
	forged := f.signApproved(transaction)
	f.assertInvalid(ledger.ErrUnauthorizedKey, forged)
	raw, _, err := types.ParseRawTransaction(forged)
	assertError(t, f.Ledger.CheckTransaction(testnet.Must(raw, err)), ledger.ErrUnauthorizedKey)

	streamed := f.beginBlock()
	_, _, err = streamed.FilterBatch(f.NewAttestedBatch(forged))
	assertError(t, err, nil)
	_, err = streamed.Finish(&types.Votes{})
	assertError(t, err, ledger.ErrInvalidSignature)
}

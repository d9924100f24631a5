package ingress_test

import (
	"testing"
	"time"

	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func (f *fixture) assertAdmission(expected string, transactions ...[]byte) {
	f.t.Helper()
	apitest.AssertResults(f.t, testnet.Must(f.node.Ingress.Submit(f.t.Context(), transactions, 0)).Results, expected)
}

// signWithNewPaymentKey adds a payment key to the payer, and signs the transfer with id.
func (f *fixture) signWithNewPaymentKey(id string, lifetime time.Duration) []byte {
	key := f.DeriveKey("payment", 0)
	f.FinalizeBlock(f.SignOperation(0, 0, &types.Operation{ID: "add", Kind: types.OperationChangeKeys, PaymentKeys: []types.PublicKey{key.PublicKey()}}))
	return f.SignTransaction(key, types.Transaction{Member: payer, Expiry: f.Now().Add(lifetime), Transfers: []types.Transfer{apitest.NewTransfer(id, 1)}})
}

func TestTransactionOfAReplacedKeyKeepsNoOtherPending(t *testing.T) {
	f := newFixture(t, apitest.Options{})
	shortLived := f.signWithNewPaymentKey("a", 10*time.Second)
	f.assertAdmission("pending | pending", f.signTransfer("a", 1), shortLived)
	f.DropForwarded()
	f.FinalizeBlock(f.signKeyRotation())
	f.assertAdmission("pending", shortLived)
	f.DropForwarded()
	f.FinalizeBlockAfter(20*time.Second, nil)
	f.assertAdmission("expired", shortLived)
	apitest.WaitUntil(t, "the pending table has applied the block", func() bool {
		return testnet.Must(f.node.Client.GetOutcome(t.Context(), payer, "a")).Status == types.StatusUnknown
	})
}

func TestTransactionOfAReplacedKeyHidesNoValidOne(t *testing.T) {
	f := newFixture(t, apitest.Options{})
	f.assertAdmission("pending | pending", f.signWithNewPaymentKey("a", time.Minute), f.signTransfer("a", 1))
	f.DropForwarded()
	f.FinalizeBlock(f.signKeyRotation())
	f.assertStatus("a", time.Time{}, types.StatusPending)
	f.assertAdmission("pending", f.SignWithLifetime(-10*time.Second, apitest.NewTransfer("a", 1)))
}

func TestPartialRepeatOfAReplacedKeyEndsItsWait(t *testing.T) {
	f := newFixture(t, apitest.Options{})
	responses := f.startRequest(2, apitest.Timeout, f.SignWithLifetime(time.Minute, apitest.NewTransfer("a", 1), apitest.NewTransfer("b", 1)))
	f.DropForwarded()
	f.FinalizeBlock(f.signTransfer("a", 1), f.signKeyRotation())
	for range 3 {
		f.FinalizeBlock()
	}
	apitest.AssertResults(t, (<-responses).Results, "settled partial_repeat")
}

package ingress_test

import (
	"testing"
	"time"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// skipBlock empties the mempool and hides a block from the pending table, as a snapshot sync does.
func (f *fixture) skipBlock() {
	f.DropForwarded()
	f.node.IsSkippingBlocks.Store(true)
	f.FinalizeBlock()
	f.node.IsSkippingBlocks.Store(false)
	f.FinalizeBlock()
}

func TestWaitingTransactionIsForwardedAgainAfterASnapshotSync(t *testing.T) {
	f := newFixture(t, apitest.Options{})
	responses := f.startRequest(1, apitest.Timeout, f.signTransfer("a", 1))
	f.skipBlock()
	apitest.WaitUntil(t, "the mempool has the transaction again", func() bool { return f.CountForwarded() == 1 })
	f.FinalizeBlock()
	apitest.AssertResults(t, (<-responses).Results, "settled")
}

func TestDroppedTransactionIsNotPendingAfterASnapshotSync(t *testing.T) {
	f := newFixture(t, apitest.Options{})
	transaction := f.signTransfer("a", 1)
	f.assertSubmit("pending", transaction)
	f.skipBlock()
	apitest.WaitUntil(t, "the status is unknown", func() bool {
		return testnet.Must(f.node.Ingress.Lookup(t.Context(), &apitypes.LookupRequest{Member: payer, IDs: []string{"a"}}))[0].Status == types.StatusUnknown
	})
	f.assertSubmit("pending", transaction)
	f.assertStatus("a", time.Time{}, types.StatusPending)
}

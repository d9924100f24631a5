package ingress_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/node/ingress"
	"marlowe.example/marrow/internal/storage/history"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// hookedHistory calls afterSearch between a search and the return of its result.
type hookedHistory struct {
	ingress.History
	afterSearch func()
}

func (h hookedHistory) FindOutcomes(ctx context.Context, ids []types.IDDigest) ([]history.Position, history.Coverage, error) {
	defer h.afterSearch()
	return h.History.FindOutcomes(ctx, ids)
}

func newHookedFixture(t *testing.T, afterSearch func()) *fixture {
	return newFixture(t, apitest.Options{WrapHistory: func(index ingress.History) ingress.History {
		return hookedHistory{index, afterSearch}
	}})
}

// startRequest submits transactions in one request, and returns once the node has pendingCount pending IDs.
func (f *fixture) startRequest(pendingCount int, wait time.Duration, transactions ...[]byte) <-chan *client.SubmitResponse {
	responses := make(chan *client.SubmitResponse, 1)
	go func() { responses <- testnet.Must(f.node.Ingress.Submit(f.t.Context(), transactions, wait)) }()
	apitest.WaitUntil(f.t, "the transactions are pending", func() bool { return f.node.Ingress.CountPending() == pendingCount })
	return responses
}

func (f *fixture) signKeyRotation() []byte {
	return f.SignOperation(0, 0, &types.Operation{ID: "rotate", Kind: types.OperationChangeKeys, OwnerKey: f.DeriveKey("rotated", 0).PublicKey()})
}

func TestTransactionThatSettlesDuringItsCheckIsNotRefused(t *testing.T) {
	var f *fixture
	var rotation []byte
	f = newHookedFixture(t, sync.OnceFunc(func() { f.FinalizeBlock(rotation) }))
	rotation = f.signKeyRotation()
	response := testnet.Must(f.node.Ingress.Submit(t.Context(), [][]byte{rotation, f.signTransfer("a", 1)}, 0))
	apitest.AssertResults(t, response.Results, "settled | !unauthorized_key")
	apitest.AssertEqual(t, "height", response.Height, 1)
}

func TestAnswersOfUntrackedTransfersHoldAtTheResponseHeight(t *testing.T) {
	f := newFixture(t, apitest.Options{})
	f.FinalizeBlock(f.signTransfer("old", 1))
	expired := f.SignWithLifetime(-time.Second, apitest.NewTransfer("expired", 1))
	partialRepeat := f.SignWithLifetime(time.Minute, apitest.NewTransfer("old", 1), apitest.NewTransfer("new", 1))
	early := f.SignWithLifetime(6*time.Minute, apitest.NewTransfer("early", 1))
	waiting := f.SignWithLifetime(4*time.Minute, apitest.NewTransfer("waiting", 1))
	responses := f.startRequest(1, apitest.Timeout, expired, partialRepeat, early, waiting)
	f.DropForwarded()
	f.FinalizeBlock(f.signTransfer("expired", 1), partialRepeat)
	f.FinalizeBlockAfter(2*time.Minute, nil, early, waiting)
	apitest.AssertResults(t, (<-responses).Results, "settled | settled settled | settled | settled")
}

func TestIDThatExpiresAndThenSettlesDuringTheWaitIsSettled(t *testing.T) {
	f := newFixture(t, apitest.Options{})
	waiting := f.signTransfer("waiting", 1)
	responses := f.startRequest(2, apitest.Timeout, f.SignWithLifetime(time.Second, apitest.NewTransfer("a", 1)), waiting)
	f.DropForwarded()
	f.FinalizeBlockAfter(10*time.Second, nil)
	f.FinalizeBlock(f.signTransfer("a", 1), waiting)
	apitest.AssertResults(t, (<-responses).Results, "settled | settled")
}

func TestSkippedBlockDoesNotEndTheWait(t *testing.T) {
	var searchCount atomic.Int32
	f := newHookedFixture(t, func() { searchCount.Add(1) })
	transaction := f.signTransfer("a", 1)
	responses := f.startRequest(1, apitest.Timeout, transaction)
	f.DropForwarded()
	f.node.IsSkippingBlocks.Store(true)
	f.FinalizeBlock()
	f.node.IsSkippingBlocks.Store(false)
	f.FinalizeBlock()
	apitest.WaitUntil(t, "the request has ended or repeated its search", func() bool { return len(responses) > 0 || searchCount.Load() > 1 })
	f.FinalizeBlock(transaction)
	apitest.AssertResults(t, (<-responses).Results, "settled")
}

func TestAcceptedTransactionWhoseKeyIsReplacedIsRefused(t *testing.T) {
	f := newFixture(t, apitest.Options{})
	responses := f.startRequest(1, apitest.Timeout, f.signTransfer("a", 1))
	f.DropForwarded()
	f.FinalizeBlock(f.signKeyRotation())
	for range 4 {
		f.FinalizeBlock()
	}
	apitest.AssertResults(t, (<-responses).Results, "!unauthorized_key")
	f.assertStatus("a", time.Time{}, types.StatusUnknown)
}

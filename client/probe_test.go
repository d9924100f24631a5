package client_test

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/testing/testnet"
)

// startStalledNode reports an overdue block after height, proves nothing, and holds every submission.
func startStalledNode(t *testing.T, height, peerHeight uint64) (*httptest.Server, *atomic.Int32) {
	return startHoldingNode(t, func(status *client.Status) {
		status.Finalized = client.FinalizedBlock{Height: height, BlockTime: time.Now().Add(-time.Minute)}
		status.PeerHeight = peerHeight
	})
}

func startHoldingNode(t *testing.T, editStatus func(*client.Status)) (*httptest.Server, *atomic.Int32) {
	submissionCount := new(atomic.Int32)
	mux := http.NewServeMux()
	mux.HandleFunc("/v1/status", func(w http.ResponseWriter, _ *http.Request) {
		status := client.Status{IsReady: true, Time: time.Now()}
		editStatus(&status)
		testnet.Must(0, json.NewEncoder(w).Encode(status))
	})
	mux.HandleFunc("/v1/transactions", func(_ http.ResponseWriter, r *http.Request) {
		submissionCount.Add(1)
		_, _ = io.Copy(io.Discard, r.Body)
		<-r.Context().Done()
	})
	server := httptest.NewUnstartedServer(mux)
	server.EnableHTTP2 = true
	server.StartTLS()
	t.Cleanup(server.Close)
	return server, submissionCount
}

func TestClientLeavesACutOffNodeForOneThatProvesALaterBlock(t *testing.T) {
	network, healthy := startNetwork(t)
	network.FinalizeBlock()
	network.StartFinalizing()
	first, _ := startStalledNode(t, 0, 0)
	second, secondSubmissionCount := startStalledNode(t, 0, 0)
	c := network.NewClient(client.Config{URLs: []string{first.URL, second.URL, healthy.URL}, AttemptTimeout: time.Hour, Transport: first.Client().Transport})
	results := testnet.Must(c.SubmitAndWait(apitest.NewContext(t, apitest.Timeout), network.SignTransfer(0, 1, "a", 1, 0)))
	apitest.AssertResults(t, results, "settled")
	apitest.AssertEqual(t, "submissions to the other cut-off node", secondSubmissionCount.Load(), 0)
}

// No block is overdue at the first two nodes, and the third has no later one.
func TestClientLeavesAnIsolatedNodeForOneThatIsNot(t *testing.T) {
	network, healthy := startNetwork(t)
	network.StartFinalizing()
	isolate := func(status *client.Status) {
		status.Finalized = client.FinalizedBlock{Height: 1 << 30, BlockTime: time.Now()}
		status.GenesisHash, status.IsWideArea, status.IsIsolated = network.Genesis.Hash(), true, true
	}
	first, _ := startHoldingNode(t, isolate)
	second, secondSubmissionCount := startHoldingNode(t, isolate)
	c := network.NewClient(client.Config{
		URLs:           []string{first.URL, second.URL, healthy.URL},
		AttemptTimeout: time.Hour, Transport: first.Client().Transport,
	})
	ctx := apitest.NewContext(t, apitest.Timeout)
	apitest.AssertResults(t, testnet.Must(c.SubmitAndWait(ctx, network.SignTransfer(0, 1, "a", 1, 0))), "settled")
	apitest.AssertEqual(t, "submissions to the other isolated node", secondSubmissionCount.Load(), 0)
}

func TestClientStaysWithABusyNodeThatIsOneBlockBehind(t *testing.T) {
	network, healthy := startNetwork(t)
	network.FinalizeBlock()
	busy, _ := startStalledNode(t, 0, 1)
	c := network.NewClient(client.Config{URLs: []string{busy.URL, healthy.URL}, Transport: busy.Client().Transport})
	_, _ = c.SubmitAndWait(apitest.NewContext(t, 3*time.Second), network.SignTransfer(0, 1, "a", 1, 0))
	apitest.AssertEqual(t, "transactions sent to the other node", network.CountForwarded(), 0)
}

func TestUnprovenHeightCausesNoFailover(t *testing.T) {
	network, _ := startNetwork(t)
	first, firstSubmissionCount := startStalledNode(t, 0, 0)
	byzantineNode, byzantineSubmissionCount := startStalledNode(t, 1000, 0)
	urls := []string{first.URL, byzantineNode.URL}
	c := network.NewClient(client.Config{URLs: urls, Transport: first.Client().Transport})
	_, _ = c.SubmitAndWait(apitest.NewContext(t, 3*time.Second), network.SignTransfer(0, 1, "a", 1, 0))
	apitest.AssertEqual(t, "submission counts",
		[]int32{firstSubmissionCount.Load(), byzantineSubmissionCount.Load()}, []int32{1, 0})
}

func TestClientReturnsToItsFirstNode(t *testing.T) {
	network, first := startNetwork(t)
	second := network.AddNode(apitest.Options{})
	network.StartFinalizing()
	c, transaction := network.NewClient(client.Config{URLs: []string{first.URL, second.URL}}), network.SignTransfer(0, 1, "a", 1, 0)
	listAttemptedNodes := func() (indexes []int) {
		ctx := client.WithSubmitTrace(t.Context(), func(attempt *client.SubmitAttempt) { indexes = append(indexes, attempt.NodeIndex) })
		apitest.AssertResults(t, testnet.Must(c.SubmitAndWait(ctx, transaction)), "settled")
		return indexes
	}
	first.SetState(client.StateRecovering)
	apitest.AssertEqual(t, "attempted nodes", listAttemptedNodes(), []int{0, 1})
	first.SetState(client.StateActive)
	apitest.WaitUntil(t, "the client uses its first node", func() bool { return listAttemptedNodes()[0] == 0 })
}

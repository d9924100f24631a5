package apitest

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/api"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// lagBlocks is too few for a node to report that it is behind.
const lagBlocks = 2

// commonItemsAge keeps a client from taking the common items for current. A node's clock stands still while a slow test runs.
const commonItemsAge = 30 * time.Minute

// LaggingNetwork is a Network with two nodes, of which one gets no blocks after StartLag.
type LaggingNetwork struct {
	*Network
	Current *Node
	// replica has the lagging node, and the blocks before StartLag.
	replica   *Network
	lagging   *Node
	isLagging atomic.Bool
}

// Topologies has the ways in which a client reaches both nodes of a LaggingNetwork. Each returns its URLs.
var Topologies = map[string]func(*LaggingNetwork) []string{
	"lagging first node": func(n *LaggingNetwork) []string { return []string{n.lagging.URL, n.Current.URL} },
	"load balancer":      func(n *LaggingNetwork) []string { return []string{n.startLoadBalancer()} },
}

// NewLaggingNetwork returns a network whose block time is the local time after FinalizeCommonItems.
func NewLaggingNetwork(tb testing.TB) *LaggingNetwork {
	n, start := new(LaggingNetwork), time.Now().Truncate(time.Millisecond)
	config := testnet.Config{UseRealBLS: true, Stakes: []uint64{1000_00, 1000_00}, Edit: func(genesis *types.Genesis) {
		genesis.Time = start.Add(-commonItemsAge - 2*genesis.SlotDuration())
	}}
	n.Network, n.replica = NewNetwork(tb, config), NewNetwork(tb, config)
	n.Current, n.lagging = n.AddNode(Options{}), n.replica.AddNode(Options{EditConfig: func(config *api.Config) {
		config.Now = func() time.Time {
			if n.isLagging.Load() {
				return n.replica.Now().Add(lagBlocks * n.Genesis.SlotDuration())
			}
			return n.replica.Now()
		}
	}})
	return n
}

// FinalizeCommonItems gives both nodes block 1 with items, and the empty block 2. It is called once.
func (n *LaggingNetwork) FinalizeCommonItems(items ...types.Transfer) {
	n.replica.FinalizeBlock(n.FinalizeItems(items...).Block.Batches...)
	n.FinalizeBlockAfter(commonItemsAge, nil)
	n.replica.FinalizeBlockAfter(commonItemsAge, nil)
}

// StartLag calls finalize, which finalizes one block that the lagging node lacks. Further blocks follow when
// transactions wait, and at the pace of the local clock.
func (n *LaggingNetwork) StartLag(finalize func()) {
	finalize()
	n.FinalizeBlock()
	n.isLagging.Store(true)
	runInBackground(n.tb, func(ctx context.Context) {
		for ; ctx.Err() == nil; time.Sleep(pollInterval) {
			if n.CountForwarded() > 0 || n.Now().Before(time.Now()) {
				n.FinalizeBlock()
			}
		}
	})
}

// startLoadBalancer serves the least favorable choice of nodes. The lagging one gets every second request for the status,
// and all others that it answers at once. It would answer the rest as the current one does, once it has their blocks.
func (n *LaggingNetwork) startLoadBalancer() (baseURL string) {
	newProxy := func(node *Node) http.Handler {
		proxy := httputil.NewSingleHostReverseProxy(testnet.Must(url.Parse(node.URL)))
		proxy.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
		return proxy
	}
	current, lagging := newProxy(n.Current), newProxy(n.lagging)
	var statusCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		minHeight, _ := strconv.ParseUint(r.Header.Get(client.MinHeightHeader), 10, 64) // Without the header, it is 0.
		isStatus := r.URL.Path == "/v1/status"
		if (isStatus && statusCount.Add(1)%2 == 0) || r.URL.Path == "/v1/transactions" || (!isStatus && minHeight > n.replica.chain.Ledger.Registry().Height) {
			current.ServeHTTP(w, r)
		} else {
			lagging.ServeHTTP(w, r)
		}
	}))
	n.tb.Cleanup(func() {
		server.CloseClientConnections()
		server.Close()
	})
	return server.URL
}

// StartLagOfPayments finalizes these payments from member 0 to member 1, of which the lagging node lacks the second column:
//
//	accepted    a hold                            it settles
//	released    a queued payment                  it settles
//	open        a hold                            it stays open
//	returned    settled, and its return rejected  an earlier release repeats the return, which settles
//	new                                           a transfer settles
//	new-hold                                      a hold opens
//
// It also lacks the account member-1/4. beforeLag, unless nil, runs while both nodes have the same blocks.
func (n *LaggingNetwork) StartLagOfPayments(beforeLag func()) {
	const slotCount = 10_000
	released, returned := n.NewOpenPayment(types.ItemQueued, "released", testnet.DefaultBalance+1, slotCount), NewTransfer("returned", 100)
	released.From, returned.To = testnet.NewAccount(0, 1), testnet.NewAccount(1, 1)
	sweep := types.Transfer{ID: "sweep", From: returned.To, To: testnet.NewAccount(1, 2), Amount: testnet.DefaultBalance + returned.Amount}
	n.FinalizeCommonItems(n.NewOpenPayment(types.ItemHold, "accepted", 100, slotCount), n.NewOpenPayment(types.ItemHold, "open", 100, slotCount),
		released, returned, sweep, types.NewReturn(returned, 1))
	if beforeLag != nil {
		beforeLag()
	}
	n.StartLag(func() {
		slot := n.slot.Load()
		funding := types.Transfer{ID: "funding", From: sweep.To, To: released.From, Amount: 1}
		refund := types.Transfer{ID: "refund", From: sweep.To, To: sweep.From, Amount: returned.Amount}
		n.FinalizeBlock(
			n.SignTransfers(0, slot, NewTransfer("new", 100), n.NewOpenPayment(types.ItemHold, "new-hold", 100, slotCount)),
			n.SignTransfers(1, slot, funding, refund, types.NewReturn(returned, 2), types.NewAccept("member-1", "member-0", "accepted", 1)),
			n.SignOperation(1, slot, &types.Operation{ID: "accounts", Kind: types.OperationOpenAccounts, AccountCount: 1}),
		)
	})
}

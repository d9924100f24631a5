package apitest

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/node/api"
	"marlowe.example/marrow/internal/node/ingress"
	"marlowe.example/marrow/internal/replica/mempool"
	"marlowe.example/marrow/internal/replica/slashing/enforcer"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/internal/storage/history"
	"marlowe.example/marrow/internal/storage/prover"
	"marlowe.example/marrow/internal/storage/prunedheaders"
	"marlowe.example/marrow/internal/storage/voteindex"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// Options change a node's behavior. The zero value is an active node.
type Options struct {
	// EditConfig changes the server's configuration.
	EditConfig func(*api.Config)
	// WrapHistory replaces the history that ingress reads.
	WrapHistory func(ingress.History) ingress.History
	// BeforeAdd runs before each AddTransactions. Its error refuses all the transactions.
	BeforeAdd func() error
	// HasCapacity, unless nil, makes the mempool full and decides which members it admits.
	HasCapacity func(member string) bool
	Keeperless  ingress.KeeperlessMembers
	// GetIngressTime, unless nil, replaces the clock that ingress reads.
	GetIngressTime func() time.Time
	// CallPeer answers the node's peer lookups.
	CallPeer func(validator types.NodeID, request []byte) []byte
	// GetVerdict returns the verdict on a vote, or on the first half of an evidence record.
	GetVerdict func(types.Aggregate) enforcer.Verdict
}

// Node is one API server, and the stand-in for its replica.
type Node struct {
	// Fencing is that of the status.
	Fencing atomic.Pointer[apitypes.Fencing]
	URL     string
	Client  *client.Client
	Server  *api.Server
	Ingress *ingress.Ingress
	Slasher *voteindex.Slasher
	// Stop shuts down the server.
	Stop func()
	// IsSkippingBlocks hides new blocks from the pending table, as a snapshot sync does.
	IsSkippingBlocks     atomic.Bool
	ForkReport           atomic.Pointer[types.ForkReport]
	RefusesRetries       atomic.Bool
	HasOverloadedNetwork atomic.Bool
	HasSynced            atomic.Bool
	SuspectedHeight      atomic.Uint64
	PeerHeight           atomic.Uint64
	MayHaveLowerFork     atomic.Bool

	network        *Network
	options        Options
	state          atomic.Pointer[client.State]
	disputedHeight atomic.Uint64
	store          *blockstore.Store
	history        *history.Index
}

// AddNode starts a node. It must be called before the first block.
func (n *Network) AddNode(options Options) *Node {
	fs, logger := vfs.NewMem(), slog.New(slog.NewTextHandler(n.tb.Output(), nil))
	node := &Node{network: n, options: options, store: testnet.Must(blockstore.Open(fs, "blocks", n.Genesis))}
	node.SetState(client.StateActive)
	proofs := prover.New(prover.Config{Genesis: n.Genesis, Scheme: n.Scheme, Blocks: node.store, GetRegistry: n.chain.Ledger.Registry})
	headers := prunedheaders.NewPruner(prunedheaders.NewFetcher(node.store, proofs, nil), n.Genesis, nil, nil)
	indexOptions := history.Options{Headers: headers}
	node.history = testnet.Must(history.Open(fs, "history", n.Genesis, node.store, n.chain.Ledger, indexOptions))
	node.Slasher = testnet.Must(voteindex.Open(fs, "votes", n.Scheme, logger, func(types.NodeID) bool { return true }))
	n.tb.Cleanup(func() { n.reportError(errors.Join(node.history.Close(), node.store.Close(), node.Slasher.Close())) })

	var index ingress.History = node.history
	if options.WrapHistory != nil {
		index = options.WrapHistory(index)
	}
	getTime := n.Now
	if options.GetIngressTime != nil {
		getTime = options.GetIngressTime
	}
	node.Ingress = ingress.New(ingress.Config{
		Genesis: n.Genesis, Scheme: n.Scheme, Ledger: n.chain.Ledger, History: index, Store: proofs, Node: node, Quota: node,
		Keeperless: options.Keeperless, Now: getTime, MaxQueueDelay: time.Minute,
	})
	runInBackground(n.tb, node.Ingress.Run)

	config := api.Config{
		Genesis: n.Genesis, Node: node, Votes: node.Slasher.Votes(), Ledger: n.chain.Ledger,
		Store:  &blockstore.View{Store: node.store},
		Prover: proofs, History: node.history, Ingress: node.Ingress, Logger: logger, Now: n.Now,
	}
	if options.EditConfig != nil {
		options.EditConfig(&config)
	}
	listener := testnet.Must(net.Listen("tcp", "127.0.0.1:0"))
	node.Server, node.URL = testnet.Must(api.New(config)), "http://"+listener.Addr().String()
	if config.TLS != nil {
		node.URL = "https://" + listener.Addr().String()
	}
	node.Stop = runInBackground(n.tb, func(ctx context.Context) { n.reportError(node.Server.Serve(ctx, listener)) })
	node.Client = n.NewClient(client.Config{URLs: []string{node.URL}, MaxAttempts: 1})
	n.nodes = append(n.nodes, node)
	return node
}

func (n *Network) reportError(err error) {
	if err != nil {
		n.tb.Error(err)
	}
}

func (n *Node) importBlock(finalized *ledger.Finalized, changes []types.Validator) {
	n.network.reportError(errors.Join(n.store.AppendBlock(finalized.Block, nil), n.store.Finalize(&finalized.Proof.Justification, changes)))
	n.history.Publish(finalized)
	if !n.IsSkippingBlocks.Load() {
		n.Ingress.HandleFinalized(finalized)
	}
}

// SetState changes the state that the node reports.
func (n *Node) SetState(state client.State) { n.state.Store(&state) }

// HaltOnFork makes the node report a fork at height.
func (n *Node) HaltOnFork(height uint64) {
	n.disputedHeight.Store(height)
	n.SetState(client.StateHalted)
}

// GetStatus implements api.Node.
func (n *Node) GetStatus() client.ReplicaStatus {
	status := client.ReplicaStatus{State: *n.state.Load(), HasSynced: n.HasSynced.Load(), PeerHeight: n.PeerHeight.Load()}
	status.MayHaveLowerFork = n.MayHaveLowerFork.Load()
	status.DisputedHeight = n.disputedHeight.Load()
	status.Fencing = n.Fencing.Load()
	return status
}

// GetSuspectedHeight implements api.Node.
func (n *Node) GetSuspectedHeight() uint64 { return n.SuspectedHeight.Load() }

// GetForkReport implements api.Node.
func (n *Node) GetForkReport() *types.ForkReport { return n.ForkReport.Load() }

// SubmitEvidence implements api.Node.
func (n *Node) SubmitEvidence(_ context.Context, _ string, votes []types.Aggregate, evidence []types.Evidence) (verdicts []enforcer.Verdict, _ error) {
	for _, aggregate := range votes {
		verdicts = append(verdicts, n.options.GetVerdict(aggregate))
	}
	for _, record := range evidence {
		verdicts = append(verdicts, n.options.GetVerdict(record.First))
	}
	return verdicts, nil
}

// SubmitForkReport implements api.Node. It refuses a report without branches, and verifies no other.
func (n *Node) SubmitForkReport(_ context.Context, report *types.ForkReport) (isHalted bool, refusal, err error) {
	if len(report.Branches) == 0 {
		return false, errors.New("the report has no branches"), nil
	}
	n.ForkReport.Store(report)
	return true, nil, nil
}

// AddTransactions implements ingress.Node.
func (n *Node) AddTransactions(
	_ context.Context, transactions []*mempool.Transaction, checkedHeight uint64,
) ([]error, error) {
	var verdict error
	if n.options.BeforeAdd != nil {
		verdict = n.options.BeforeAdd()
	}
	network := n.network
	network.mutex.Lock()
	defer network.mutex.Unlock()
	if checkedHeight < network.chain.Tip.Header.Height {
		verdict = mempool.ErrStaleCheck
	}
	for index := 0; index < len(transactions) && verdict == nil; index++ {
		network.pool = append(network.pool, transactions[index].RawTransaction)
	}
	return slices.Repeat([]error{verdict}, len(transactions)), nil
}

// GetRemainingBytes implements ingress.Quota.
func (n *Node) GetRemainingBytes() int {
	if n.options.HasCapacity != nil {
		return 0
	}
	return math.MaxInt32
}

// HasCapacity implements ingress.Quota.
func (n *Node) HasCapacity(member []byte) bool {
	return n.options.HasCapacity == nil || n.options.HasCapacity(string(member))
}

// RecordRefusal implements ingress.Quota.
func (*Node) RecordRefusal() {}

// AdmitRetry implements ingress.Quota.
func (n *Node) AdmitRetry(string, int) bool { return !n.RefusesRetries.Load() }

// IsNetworkOverloaded implements ingress.Quota.
func (n *Node) IsNetworkOverloaded() bool { return n.HasOverloadedNetwork.Load() }

// CallPeers implements ingress.Node.
func (n *Node) CallPeers(_ context.Context, requests []ingress.PeerRequest) (replies [][]byte, _ error) {
	for _, request := range requests {
		replies = append(replies, n.options.CallPeer(request.Validator, request.Payload))
	}
	return replies, nil
}

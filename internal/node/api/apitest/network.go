// Package apitest serves the real API, ingress, history, store and ledger on
// loopback, with blocks that a test finalizes instead of consensus.
package apitest

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/internal/testing/testnet/testchain"
	"marlowe.example/marrow/types"
	"marlowe.example/marrow/verify"
)

const (
	// Timeout bounds a test's wait for something that must happen.
	Timeout          = 30 * time.Second
	pollInterval     = 2 * time.Millisecond
	targetBatchBytes = 64 << 10
)

// Network is a chain and the nodes that follow it. They share its ledger, and
// their clock is the time of its last block.
type Network struct {
	*testnet.Network
	tb   testing.TB
	slot atomic.Uint64

	// mutex stands in for the replicas' loops.
	mutex sync.Mutex
	chain *testchain.Chain
	nodes []*Node
	pool  []types.RawTransaction
}

// NewNetwork returns a network without nodes whose genesis time is now.
func NewNetwork(tb testing.TB, config testnet.Config) *Network {
	config.Start = time.Now()
	// Without rewards, only transfers change balances.
	edit := config.Edit
	config.Edit = func(genesis *types.Genesis) {
		if genesis.BlockReward = 0; edit != nil {
			edit(genesis)
		}
	}
	network := testnet.New(config)
	return &Network{Network: network, tb: tb, chain: testchain.New(network)}
}

// SetBlockVersion makes new blocks those of the release with version, or of this release for 0. It must precede StartFinalizing.
func (n *Network) SetBlockVersion(version types.ProtocolVersion) { n.chain.Version = version }

// Now returns the time of the last block.
func (n *Network) Now() time.Time { return n.Genesis.SlotEnd(n.slot.Load()) }

// FinalizeBlock finalizes the forwarded transactions and then extra in the next slot.
func (n *Network) FinalizeBlock(extra ...[]byte) *ledger.Finalized {
	return n.FinalizeBlockAfter(0, nil, extra...)
}

// FinalizeBlockAfter is FinalizeBlock with evidence, after a halt of delay.
func (n *Network) FinalizeBlockAfter(delay time.Duration, evidence []types.Evidence, extra ...[]byte) *ledger.Finalized {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	slot := n.slot.Add(1 + uint64(delay/n.Genesis.SlotDuration()))
	var batches [][]byte
	var deferred []types.RawTransaction
	registry, itemCount := n.chain.Ledger.Registry(), 0
	for _, raw := range n.pool {
		if raw.Expiry.Before(n.Now()) || (!raw.IsOperation && raw.HasItemKinds != registry.NextVersion().Rules().HasItemKinds) {
			continue
		}
		if itemCount += raw.ItemCount; itemCount > int(registry.Parameters.MaxBlockTransfers) {
			deferred = append(deferred, raw)
			continue
		}
		if len(batches) == 0 || len(batches[len(batches)-1]) >= targetBatchBytes {
			batches = append(batches, nil)
		}
		batches[len(batches)-1] = append(batches[len(batches)-1], raw.Bytes...)
	}
	n.pool = deferred
	finalized := n.chain.AppendBlockAt(slot, evidence, append(batches, extra...)...)
	var changes []types.Validator
	if finalized.Result.EndsEra {
		changes = n.chain.Eras[len(n.chain.Eras)-1].Changes
	}
	for _, node := range n.nodes {
		node.importBlock(finalized, changes)
	}
	return finalized
}

// CountForwarded returns the number of transactions that wait for a block.
func (n *Network) CountForwarded() int {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return len(n.pool)
}

// DropForwarded discards the transactions that wait for a block, as censoring leaders do.
func (n *Network) DropForwarded() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.pool = nil
}

// StartFinalizing finalizes a block whenever transactions wait, until the test ends.
func (n *Network) StartFinalizing() {
	runInBackground(n.tb, func(ctx context.Context) {
		for ; ctx.Err() == nil; time.Sleep(pollInterval) {
			if n.CountForwarded() > 0 {
				n.FinalizeBlock()
			}
		}
	})
}

// runInBackground runs task until stop is called or the test ends.
func runInBackground(tb testing.TB, task func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(tb.Context())
	var group sync.WaitGroup
	group.Go(func() { task(ctx) })
	stop = func() {
		cancel()
		group.Wait()
	}
	tb.Cleanup(stop)
	return stop
}

// NewClient completes config with the network's genesis and verifier.
func (n *Network) NewClient(config client.Config) *client.Client {
	config.Genesis, config.Verifier = n.Genesis, verify.NewWithScheme(n.Genesis, n.Scheme)
	c := testnet.Must(client.New(config))
	n.tb.Cleanup(c.Close)
	return c
}

// NewTransfer returns a transfer from member 0 to member 1.
func NewTransfer(id string, amount uint64, secondaryIDs ...string) types.Transfer {
	transfer := types.Transfer{ID: id, From: testnet.NewAccount(0, 0), To: testnet.NewAccount(1, 0), Amount: amount}
	copy(transfer.SecondaryIDs[:], secondaryIDs)
	return transfer
}

// NewOpenPayment returns NewTransfer as a hold or a queued payment whose deadline is slotCount slots from Now.
func (n *Network) NewOpenPayment(kind types.ItemKind, id string, amount uint64, slotCount int, secondaryIDs ...string) types.Transfer {
	payment := NewTransfer(id, amount, secondaryIDs...)
	payment.Kind, payment.Deadline = kind, types.NewDeadline(n.Now().Add(time.Duration(slotCount)*n.Genesis.SlotDuration()))
	return payment
}

// FinalizeItems finalizes a block with one transaction for each of items, which its member signs.
func (n *Network) FinalizeItems(items ...types.Transfer) *ledger.Finalized {
	var batches [][]byte
	for index, item := range items {
		memberIndex := 0
		for testnet.FormatMemberName(memberIndex) != item.From.Member {
			memberIndex++
		}
		if index%64 == 0 {
			batches = append(batches, nil)
		}
		batches[len(batches)-1] = append(batches[len(batches)-1], n.SignTransfers(memberIndex, n.slot.Load(), item)...)
	}
	return n.FinalizeBlock(batches...)
}

// NewTransfers returns count transfers of 1 minor unit whose IDs start with prefix.
func NewTransfers(prefix string, count int) []types.Transfer {
	transfers := make([]types.Transfer, count)
	for index := range transfers {
		transfers[index] = NewTransfer(fmt.Sprintf("%s-%d", prefix, index), 1)
	}
	return transfers
}

// SignWithLifetime returns a transaction of member 0 that expires lifetime from Now.
func (n *Network) SignWithLifetime(lifetime time.Duration, transfers ...types.Transfer) []byte {
	return n.SignTransaction(n.MemberKeys[0], types.Transaction{Member: testnet.FormatMemberName(0), Expiry: n.Now().Add(lifetime), Transfers: transfers})
}

// GetPaidAmount returns what account 0 of member 1 has received since genesis.
func (n *Network) GetPaidAmount() uint64 {
	return testnet.Must(n.chain.Ledger.Balance(testnet.NewAccount(1, 0))).Amount - testnet.DefaultBalance
}

// WaitUntil fails the test if condition does not hold within Timeout.
func WaitUntil(tb testing.TB, description string, condition func() bool) {
	tb.Helper()
	for start := time.Now(); !condition(); time.Sleep(pollInterval) {
		if time.Since(start) > Timeout {
			tb.Fatalf("timeout after %v waiting until %s", Timeout, description)
		}
	}
}

// NewContext returns a context that ends after timeout, or with the test.
func NewContext(tb testing.TB, timeout time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(tb.Context(), timeout)
	tb.Cleanup(cancel)
	return ctx
}

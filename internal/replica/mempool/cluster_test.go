package mempool

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/blockstream/batchpool"
	"marlowe.example/marrow/internal/replica/blockstream/broadcast"
	"marlowe.example/marrow/internal/replica/keeper"
	"marlowe.example/marrow/internal/replica/loop/looptest"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/relay"
	"marlowe.example/marrow/internal/replica/resolver"
	"marlowe.example/marrow/internal/replica/schedule"
	"marlowe.example/marrow/internal/replica/tuning"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/internal/testing/testnet/testchain"
	"marlowe.example/marrow/types"
)

const (
	testMemberCount = 8
	partsPerSlot    = 8
)

var maxForwardedBytes = tuning.NewDefaults(time.Second).Batches.MaxForwardedBytes

type testNode struct {
	*looptest.Node
	chain        *testchain.Chain
	table        *peers.Table
	pool         *Pool
	broadcaster  *broadcast.Broadcaster
	batches      *batchpool.Pool
	disseminator *Disseminator
}

// cluster is four validators whose leaders build blocks on one real ledger.
type cluster struct {
	*looptest.Network
	chain   *testchain.Chain
	nodes   []*testNode
	turn    schedule.Turn
	slot    time.Duration
	idCount int
}

func newCluster(editGenesis func(*types.Genesis)) *cluster { return newSeededCluster(1, editGenesis) }

func newSeededCluster(seed uint64, editGenesis func(*types.Genesis)) *cluster {
	chain := testchain.New(testnet.New(testnet.Config{MemberCount: testMemberCount, Edit: editGenesis}))
	c := &cluster{Network: looptest.NewNetwork(seed, chain.Genesis, chain.Scheme), chain: chain, slot: chain.Genesis.SlotDuration()}
	c.turn.Schedule = schedule.New(chain.DrawSeed, chain.Ledger.Registry())
	for _, validator := range c.turn.Set.Validators() {
		n := &testNode{Node: c.AddNode(validator.Index), chain: chain}
		n.table = peers.NewTable(n.Context, n.Peer.Instance)
		relay.AttachRouter(n.Context, n.table, relay.Keys{
			Own: chain.TransportKeys[validator.Index], FindPublicKey: chain.FindTransportKey,
		})
		n.table.SetSelf(validator.Index)
		n.table.SetFinalized(0, c.turn.Set)
		n.table.SetRole(peers.RoleActive)
		n.broadcaster = broadcast.New(n.Context, n.table, chain.TransportKeys[validator.Index])
		fetches := resolver.New(n.Context, resolver.NewPeers(n.table), func() bool { return false })
		n.batches = batchpool.New(n.Context, broadcast.NewRepairer(n.broadcaster, fetches), chain.Ledger.Registry(), nil)
		n.Context.IDs = testchain.IDIndex{Chain: chain}
		keepers := keeper.New(n.Context, keeper.Dependencies{
			Chain: testchain.Tip{Chain: chain}, Peers: n.table, Resolver: fetches, TransportKey: chain.TransportKeys[validator.Index],
		})
		n.pool, n.disseminator = NewPool(n.Context, n.table, n.batches, keepers), NewDisseminator(n.Context, n.table, n.batches)
		for _, other := range c.nodes {
			n.table.Add(other.Peer)
			other.table.Add(n.Peer)
		}
		c.nodes = append(c.nodes, n)
	}
	c.enterNextView()
	return c
}

func (c *cluster) enterNextView() {
	c.turn.View++
	c.turn.Leader, c.turn.SealAt = c.turn.FindLeader(c.turn.View), c.Elapsed()+c.slot
	for _, n := range c.nodes {
		n.broadcaster.HandleTurn(c.turn)
		n.batches.HandleTurn(c.turn)
		n.batches.OpenBlock(nil)
		n.disseminator.HandleTurn(c.turn)
		n.pool.HandleTurn(c.turn)
	}
}

func (c *cluster) getLeader() *testNode { return c.nodes[c.turn.Leader] }

// getDisseminator returns the first in the order of preference.
func (c *cluster) getDisseminator() *testNode { return c.getIngress(0) }

// getIngress returns a different node than getDisseminator for each offset from 1 to 3.
func (c *cluster) getIngress(offset int) *testNode {
	return c.nodes[c.nodes[0].batches.ListDisseminatorsAt(0)[offset]]
}

// orderBatches stands in for one segment of the leader.
func (c *cluster) orderBatches() []*ledger.Batch {
	leader, isVerified := c.getLeader().batches, false
	leader.ConcludeVerification(func() { isVerified = true })
	c.RunUntil(c.slot, func() bool { return isVerified })
	ordered := leader.OrderVerified(types.MaxBatchesPerBlock, func(*batchpool.PooledBatch) bool { return true })
	for _, n := range c.nodes {
		for _, batch := range ordered {
			if held := n.batches.Find(batch.Key); held != nil {
				n.batches.MarkOrdered([]*batchpool.PooledBatch{held})
			}
		}
	}
	return batchpool.ListContents(ordered)
}

// finalizeView lets the leader build a block for one slot, and enters the next view.
func (c *cluster) finalizeView() *ledger.Finalized {
	execution := testnet.Must(c.chain.Ledger.Begin(nil, c.chain.NextSlot(), nil, true))
	testnet.Must(0, execution.AppendParent(c.chain.Tip.Header.Hash()))
	var batches [][]byte
	isFull := false
	for range partsPerSlot {
		if c.RunFor(c.slot / partsPerSlot); !isFull {
			for _, batch := range c.orderBatches() {
				included, hasRemainder, err := execution.FilterBatch(batch)
				if isFull = testnet.Must(isFull || hasRemainder, err); len(included) > 0 {
					batches = append(batches, included)
				}
			}
		}
	}
	consumed := testnet.Must(execution.Finish(&types.Votes{})).BatchHashes
	finalized := c.chain.AppendBlock(batches...)
	finalized.Result.BatchHashes = consumed
	for _, n := range c.nodes {
		n.batches.HandleFinalized(finalized)
		n.pool.HandleFinalized(finalized)
	}
	c.enterNextView()
	return finalized
}

func parseTransaction(encoded []byte) types.RawTransaction {
	transaction, _, err := types.ParseRawTransaction(encoded)
	return testnet.Must(transaction, err)
}

func getFirstID(transaction types.RawTransaction) types.IDDigest {
	for _, item := range transaction.Items() {
		return item.Digest()
	}
	panic("transaction has no item")
}

// signTransfers returns a transaction of transferCount transfers with new IDs.
func (c *cluster) signTransfers(memberIndex, transferCount int) types.RawTransaction {
	transfers := make([]types.Transfer, transferCount)
	for index := range transfers {
		c.idCount++
		transfers[index] = types.Transfer{ID: fmt.Sprintf("%064d", c.idCount), From: testnet.NewAccount(memberIndex, 0), To: testnet.NewAccount(memberIndex, 1), Amount: 1}
	}
	return parseTransaction(c.chain.SignTransfers(memberIndex, c.chain.NextSlot(), transfers...))
}

func (n *testNode) addTransaction(transaction types.RawTransaction) error {
	return n.pool.Add([]types.RawTransaction{transaction}, n.pool.tip.Height)[0]
}

func (n *testNode) checkAdd(t *testing.T, transaction types.RawTransaction, expected error) {
	t.Helper()
	if err := n.addTransaction(transaction); !errors.Is(err, expected) {
		t.Fatalf("Add returned %v with %d pending bytes, expected %v", err, n.pool.Quota.getSizeBytes(), expected)
	}
}

// addBacklog adds one member's transactions until the pool has sizeBytes or refuses one.
func (c *cluster) addBacklog(n *testNode, memberIndex, sizeBytes int) (err error) {
	for err == nil && n.pool.Quota.getSizeBytes() < sizeBytes {
		err = n.addTransaction(c.signTransfers(memberIndex, 250))
	}
	return err
}

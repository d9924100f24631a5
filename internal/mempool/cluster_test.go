package mempool

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/loop/looptest"
	"marlowe.example/marrow/internal/peers"
	"marlowe.example/marrow/internal/schedule"
	"marlowe.example/marrow/internal/testnet"
	"marlowe.example/marrow/internal/testnet/testchain"
	"marlowe.example/marrow/types"
)

const (
	testMemberCount = 8
	cutsPerSlot     = 8
)

type testNode struct {
	*looptest.Node
	table *peers.Table
	pool  *Pool
	inbox *Inbox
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

func newCluster(editGenesis func(*types.Genesis)) *cluster {
	chain := testchain.New(testnet.New(testnet.Config{MemberCount: testMemberCount, Edit: editGenesis}))
	c := &cluster{Network: looptest.NewNetwork(1, chain.Genesis, chain.Scheme), chain: chain, slot: chain.Genesis.SlotDuration()}
	c.turn.Schedule = schedule.New(chain.GenesisHash, chain.Ledger.Registry())
	for _, validator := range c.turn.Set.Validators() {
		n := &testNode{Node: c.AddNode(validator.Index)}
		n.table = peers.NewTable(n.Context, n.Peer.Instance)
		n.table.SetSelf(validator.Index)
		n.table.SetFinalized(0, c.turn.Set)
		n.pool, n.inbox = NewPool(n.Context, n.table, chain.Tip.Header), NewInbox(n.Context, n.table, func() {})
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
		n.inbox.HandleTurn(c.turn)
		n.pool.HandleTurn(c.turn)
	}
}

func (c *cluster) getLeader() *testNode { return c.nodes[c.turn.Leader] }

// getFollower returns a different non-leader for each offset from 1 to 3.
func (c *cluster) getFollower(offset int) *testNode {
	return c.nodes[(int(c.turn.Leader)+offset)%len(c.nodes)]
}

// finalizeView lets the leader build a block for one slot, and enters the next view.
func (c *cluster) finalizeView() *ledger.Finalized {
	execution := testnet.Must(c.chain.Ledger.Begin(nil, c.chain.NextSlot(), nil, true))
	var batches [][]byte
	isFull := false
	for range cutsPerSlot {
		if c.RunFor(c.slot / cutsPerSlot); !isFull {
			var cut [][]byte
			candidates := c.getLeader().inbox.Take(creditBytes)
			cut, isFull = execution.BuildBatches(candidates, 64<<10)
			c.getLeader().inbox.BlockForgers(candidates)
			batches = append(batches, cut...)
		}
	}
	finalized := c.chain.AppendBlock(batches...)
	for _, n := range c.nodes {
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
		t.Fatalf("Add returned %v with %d pending bytes, expected %v", err, n.pool.Quota.sizeBytes, expected)
	}
}

// addBacklog adds one member's transactions until the pool has sizeBytes or refuses one.
func (c *cluster) addBacklog(n *testNode, memberIndex, sizeBytes int) (err error) {
	for err == nil && n.pool.Quota.sizeBytes < sizeBytes {
		err = n.addTransaction(c.signTransfers(memberIndex, 250))
	}
	return err
}

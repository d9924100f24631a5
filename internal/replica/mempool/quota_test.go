package mempool

import (
	"errors"
	"testing"

	"marlowe.example/marrow/internal/replica/loop/looptest"
	"marlowe.example/marrow/types"
)

func TestOverloadKeepsBlocksFullAndTheBacklogShort(t *testing.T) {
	const blockTransfers = 8000
	c := newCluster(func(genesis *types.Genesis) { genesis.MaxBlockTransfers = blockTransfers })
	n := c.nodes[0]
	blockBytes := len(c.signTransfers(0, 250).Bytes) * blockTransfers / 250
	for blockCount := range 6 {
		if err := c.addBacklog(n, 0, 3*blockBytes); blockCount > 0 && (!errors.Is(err, ErrFull) || !n.pool.Quota.IsSaturated()) {
			t.Fatalf("after %d blocks, Add returned %v and IsSaturated %t", blockCount, err, n.pool.Quota.IsSaturated())
		}
		c.checkItemCounts(t, blockTransfers)
	}
	c.finalizeView()
	checkEmpty(t, n.pool)
	for range saturatedSlots {
		c.finalizeView()
	}
	if err := c.addBacklog(n, 0, 4*blockBytes); err != nil || n.pool.Quota.IsSaturated() {
		t.Fatalf("after the overload, Add returned %v and IsSaturated %t", err, n.pool.Quota.IsSaturated())
	}
}

func TestVerificationBacklogClosesThePoolUntilItDrains(t *testing.T) {
	c := newCluster(nil)
	n := c.nodes[0]
	c.JobDuration = c.slot / 2
	c.nodes[1].publishUnchecked(0, c.buildFlood())
	if err := c.addBacklog(n, 0, 2*minLimitBytes); err != nil {
		t.Fatalf("Add returned %v before the backlog", err)
	}
	c.Filter = func(*looptest.Message) bool { return false }
	c.RunFor(c.slot / 4)
	n.checkAdd(t, c.signTransfers(0, 1), ErrFull)
	n.checkAdd(t, c.signTransfers(1, 1), nil)
	c.RunFor(c.slot / 2)
	n.checkAdd(t, c.signTransfers(0, 1), nil)
}

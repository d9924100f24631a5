package mempool

import (
	"errors"
	"testing"
)

func TestExecutionBacklogClosesThePoolUntilItDrains(t *testing.T) {
	c := newCluster(nil)
	n := c.nodes[0]
	n.pool.Quota.SetExecuting(true)
	if err := c.addBacklog(n, 0, 2*minLimitBytes); err != nil {
		t.Fatalf("Add returned %v at the start of an execution", err)
	}
	c.RunFor(c.slot / 2)
	n.checkAdd(t, c.signTransfers(0, 1), ErrFull)
	n.checkAdd(t, c.signTransfers(1, 1), nil)
	n.pool.Quota.SetExecuting(false)
	n.checkAdd(t, c.signTransfers(0, 1), nil)
}

func TestSaturationLimitsThePoolToAboutOneBlockAndEnds(t *testing.T) {
	c := newCluster(nil)
	n := c.nodes[0]
	quota := n.pool.Quota
	for blockCount := range 2 {
		quota.SetExecuting(true)
		c.RunFor(c.slot / 2)
		// Each block takes the whole pool, so a backlog admits half as much again.
		expectedBytes := minLimitBytes * (2 + blockCount) / 2
		if err := c.addBacklog(n, 0, 4*minLimitBytes); !errors.Is(err, ErrFull) || quota.sizeBytes < expectedBytes || !quota.IsSaturated() {
			t.Fatalf("after %d blocks, Add returned %v at %d bytes, and IsSaturated %t", blockCount, err, quota.sizeBytes, quota.IsSaturated())
		}
		quota.SetExecuting(false)
		c.finalizeView()
	}
	if err := c.addBacklog(n, 0, 4*minLimitBytes); !errors.Is(err, ErrFull) || !quota.IsSaturated() {
		t.Fatalf("two blocks' worth gave %v and IsSaturated %t, expected ErrFull and true", err, quota.IsSaturated())
	}
	for range maxSaturatedBlocks {
		c.finalizeView()
	}
	if err := c.addBacklog(n, 0, 8*minLimitBytes); err != nil || quota.IsSaturated() {
		t.Fatalf("after the overload, Add returned %v and IsSaturated %t", err, quota.IsSaturated())
	}
}

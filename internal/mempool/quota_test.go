package mempool

import (
	"errors"
	"testing"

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

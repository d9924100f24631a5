package mempool

import (
	"testing"
	"time"

	"marlowe.example/marrow/internal/replica/blockstream/broadcast"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

func TestWideAreaBatchesGrowOnlyWhileTwoOtherNodesConfirmThemQuickly(t *testing.T) {
	c := newCluster(nil)
	n := c.getDisseminator()
	d, self := n.disseminator, n.Peer.Node
	minBytes, fast, slow := d.tuning.WideAreaBatchBytes, d.tuning.PublishMargin/8, 2*d.tuning.PublishMargin
	first, second := (self+1)%types.NodeID(len(c.nodes)), (self+2)%types.NodeID(len(c.nodes))
	confirmBatch := func(delay time.Duration, senders ...types.NodeID) {
		var key broadcast.Key
		confirmers := []types.NodeID{self, first, second, 100, 101, 102, 103}
		d.deliveries[key] = &delivery{sizeBytes: minBytes, publishedAt: c.Elapsed() - delay, confirmers: confirmers}
		for _, sender := range senders {
			d.handleConfirmation(wire.Peer{Node: sender}, &key)
		}
	}
	checkBatchBytes := func(event string, expected int) {
		t.Helper()
		if actual := d.selectWideAreaBatchBytes(); actual != expected {
			t.Errorf("batches have %d bytes after %s, expected %d", actual, event, expected)
		}
	}
	n.Context.LastBlockBytes = 4 << 20
	confirmBatch(slow, first, second)
	checkBatchBytes("slow confirmations", minBytes)
	confirmBatch(fast, self, first, first, 104)
	checkBatchBytes("one other confirmer", minBytes)
	confirmBatch(fast, first, second)
	confirmBatch(slow, first, second)
	checkBatchBytes("a fast and a slow batch", maxBatchGrowthFactor*minBytes)
	n.Context.LastBlockBytes = 1 << 20
	checkBatchBytes("a small block", minBytes)
	n.Context.LastBlockBytes = 4 << 20
	for range 32 {
		confirmBatch(slow, first, second)
	}
	checkBatchBytes("many slow batches", minBytes)
}

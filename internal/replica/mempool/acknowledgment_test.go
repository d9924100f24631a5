package mempool

import (
	"testing"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/loop/looptest"
	"marlowe.example/marrow/internal/replica/wire"
)

func TestAcknowledgmentThatNamesAnotherBatchDelaysATransferBriefly(t *testing.T) {
	const leadBlocks, maxBlockCount = 16, 3
	c := newCluster(nil)
	faulty, ingress := c.getDisseminator(), c.getIngress(2)
	c.Filter = func(m *looptest.Message) bool {
		var received forwarded
		if m.To != faulty.Peer || m.Kind != wire.KindTransactions || codec.Decode(m.Payload, &received) != nil {
			return true
		}
		c.Schedule(0, func() {
			key := faulty.publishUnchecked(faulty.batches.Height()+leadBlocks, c.signTransfers(1, 1).Bytes)
			faulty.Context.Send(m.From, wire.KindAcknowledgments, codec.Encode(&acknowledgments{{sequence: received.bundles[0].sequence, key: key}}))
		})
		return false
	}
	c.finalizeView()
	ingress.checkAdd(t, c.signTransfers(0, 1), nil)
	blockCount := 0
	for ; ingress.pool.Len() > 0; blockCount++ {
		c.finalizeView()
	}
	if blockCount > maxBlockCount {
		t.Errorf("the transfer was pending for %d blocks, expected at most %d", blockCount, maxBlockCount)
	}
}

package mempool

import (
	"testing"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/loop/looptest"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/testing/testnet"
)

func TestOverloadedNodeSpreadsABurstOverTheSlot(t *testing.T) {
	const burstBytes = 64 << 10
	c := newCluster(nil)
	n := c.getIngress(3)
	n.pool.Quota.overloadBlockCount, n.pool.Quota.limitBytes, n.pool.Quota.floorBytes = 1, 2*burstBytes, 1
	for n.pool.unsentBytes < burstBytes {
		n.checkAdd(t, c.signTransfers(0, 10), nil)
	}
	c.Filter = func(message *looptest.Message) bool {
		if message.Kind == wire.KindTransactions && len(message.Payload) > burstBytes/4 {
			t.Errorf("one message has %d of %d bytes, expected at most a quarter", len(message.Payload), burstBytes)
		}
		return true
	}
	if c.RunFor(c.slot * 3 / 10); n.pool.unsentBytes < burstBytes/2 {
		t.Errorf("%d of %d bytes are unsent after 0.3 slots, expected at least half", n.pool.unsentBytes, burstBytes)
	}
	c.finalizeView()
	checkEmpty(t, n.pool)
}

func TestDisseminatorDiscardsABundleAfterItsTimeout(t *testing.T) {
	c := newCluster(nil)
	expired := &forwarded{timeoutMillis: 1, bundles: []forwardedBundle{{transactions: c.signTransfers(0, 1).Bytes}}}
	testnet.Must(0, c.getDisseminator().Context.Dispatch(c.getIngress(1).Peer, wire.KindTransactions, codec.Encode(expired)))
	timely := c.signTransfers(1, 1)
	c.deliverBundle(c.getIngress(2), timely.Bytes)
	c.checkOnlyID(t, timely)
}

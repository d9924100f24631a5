package mempool

import (
	"testing"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/blockstream/broadcast"
	"marlowe.example/marrow/internal/replica/loop/looptest"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func TestWindowFollowsTheDelayOfDeliveries(t *testing.T) {
	const minBytes, sizeBytes = 1000, 4000
	c := newCluster(nil)
	window := &c.nodes[0].pool.window
	checkSize := func(event string, expectedBytes int) {
		t.Helper()
		if freeBytes := window.getFreeBytes(minBytes, 1); freeBytes != expectedBytes {
			t.Errorf("the window has %d bytes after %s, expected %d", freeBytes, event, expectedBytes)
		}
	}
	window.inFlightBytes = 3 * sizeBytes
	checkSize("three messages", 0)
	window.recordDelivery(2*sizeBytes, 0)
	checkSize("two immediate deliveries", minBytes+sizeBytes)
	window.recordDelivery(sizeBytes, 10*window.getTargetDelay())
	checkSize("a late delivery", minBytes+sizeBytes)
	c.RunFor(10 * c.slot)
	checkSize("ten idle slots", minBytes)
}

func TestBacklogWaitsAtIngressWhileNoBatchIsConfirmed(t *testing.T) {
	const backlogBytes = 4 << 20
	c := newCluster(nil)
	c.Filter = func(m *looptest.Message) bool { return m.Kind != wire.KindBatchConfirmation }
	n := c.getDisseminator()
	testnet.Must(0, c.addBacklog(n, 0, backlogBytes))
	c.RunFor(c.slot / 4)
	for key := range n.disseminator.deliveries {
		for range confirmerCount {
			testnet.Must(0, n.Context.Dispatch(wire.Peer{Node: types.FirstObserverID}, wire.KindBatchConfirmation, codec.Encode(&key)))
		}
	}
	c.RunFor(c.slot / 4)
	if publishedBytes := n.batches.CountUnorderedBytes(n.Peer.Node); publishedBytes > backlogBytes/8 {
		t.Errorf("%d of %d bytes are published, expected at most an eighth", publishedBytes, backlogBytes)
	}
	n.checkAdd(t, c.signTransfers(0, 1), ErrFull)
	n.checkAdd(t, c.signTransfers(1, 1), nil)
}

func TestSilentMinorityOfConfirmersDoesNotCloseTheWindow(t *testing.T) {
	c := newCluster(nil)
	silent := c.getIngress(3).Peer
	c.Filter = func(m *looptest.Message) bool { return m.Kind != wire.KindBatchConfirmation || m.From != silent }
	n := c.getDisseminator()
	testnet.Must(0, c.addBacklog(n, 0, 4<<20))
	c.finalizeView()
	checkEmpty(t, n.pool)
}

func TestConfirmersAreDrawnByStake(t *testing.T) {
	const keyCount = 250
	stakes := []uint64{100, 600, 1, 299}
	set, counts := testnet.New(testnet.Config{Stakes: stakes}).Genesis.ValidatorSet(), make([]int, len(stakes))
	for index := range byte(keyCount) {
		for _, confirmer := range drawConfirmers(set, broadcast.Key{index}) {
			counts[confirmer]++
		}
	}
	for index, count := range counts {
		if expected := keyCount * confirmerCount * int(stakes[index]) / 1000; count < expected*3/4-5 || count > expected*5/4+5 {
			t.Errorf("validator %d is drawn %d times, expected about %d", index, count, expected)
		}
	}
}

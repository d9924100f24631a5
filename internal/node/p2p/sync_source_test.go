package p2p

import (
	"testing"

	"marlowe.example/marrow/internal/replica/wire"
)

// startStalePair returns a node whose directory has a replaced key at the address of current.
func startStalePair(t *testing.T) (stale, current *testNode) {
	stale, current = startNode(t, 0), startNode(t, 1)
	current.allowNodes(0)
	stale.SetDirectory([]Entry{{Node: 1, Key: deriveKey(8).PublicKey(), Addresses: current.entry.Addresses}})
	return stale, current
}

func TestSyncSourceOnlyServesHistoryUntilItsKeyIsListed(t *testing.T) {
	stale, current := startStalePair(t)
	stale.SetDialPlan(wire.DialPlan{NeedsSyncSources: true})
	stale.waitForPeers(1)
	current.waitForPeers(1)
	source := wire.Peer{Node: firstSyncSourceID + 1, Instance: current.peer.Instance}

	// Messages of one priority keep their order, so the first of each pair would arrive first.
	stale.Send(source, wire.KindTransactions, []byte("dropped"))
	stale.Send(source, wire.KindSyncRequest, []byte("request"))
	current.expectMessage(stale, wire.KindSyncRequest, []byte("request"))
	for _, kind := range []wire.Kind{wire.KindQueryReply, wire.KindPieceRequest, wire.KindPresence} {
		current.Send(stale.peer, kind, []byte("message"))
	}
	current.Send(stale.peer, wire.KindSyncResponse, []byte("response"))
	for _, kind := range []wire.Kind{wire.KindPresence, wire.KindSyncResponse} {
		if message := stale.receiveMessage(); message.peer != source || message.kind != kind {
			t.Fatalf("received %v from %v, expected %v from %v", message.kind, message.peer, kind, source)
		}
	}

	stale.listNodes(current)
	stale.waitForConnects(2)
	stale.waitForPeers(1)
	current.waitForConnects(2)
	current.assertDelivery(stale)
}

func TestSyncSourceIsConnectedOnlyWhileItIsNeeded(t *testing.T) {
	stale, _ := startStalePair(t)
	stale.waitUntil("three dials", func() bool { return stale.dialer.dialCount.Load() >= 3 })
	stale.waitForConnects(0)
	stale.SetDialPlan(wire.DialPlan{NeedsSyncSources: true})
	stale.waitForPeers(1)
	stale.SetDialPlan(wire.DialPlan{})
	stale.waitForPeers(0)
}

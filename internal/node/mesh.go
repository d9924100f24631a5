package node

import (
	"time"

	"marlowe.example/marrow/internal/node/p2p"
	"marlowe.example/marrow/internal/replica/wire"
)

// HandleConnect implements p2p.Handler.
func (n *node) HandleConnect(peer wire.Peer) {
	n.loop.events.push(wire.PriorityConsensus, func() {
		n.replica.Peers.Add(peer)
		n.replica.Peers.Timing.SetTransportRoundTrip(peer, n.loop.GetMinRoundTrip(peer))
	})
}

// HandleDisconnect implements p2p.Handler.
func (n *node) HandleDisconnect(peer wire.Peer) {
	n.loop.events.push(wire.PriorityConsensus, func() { n.replica.Peers.Remove(peer) })
}

// HandleMessage implements p2p.Handler.
func (n *node) HandleMessage(peer wire.Peer, kind wire.Kind, payload []byte, release func()) {
	n.loop.events.push(kind.Priority(), func() {
		if n.isDisconnecting[peer] {
			// The mesh stops reading from a peer with unreleased messages.
			n.loop.After(n.getDisconnectDelay(), release)
			return
		}
		defer release()
		if err := n.replica.Context.Dispatch(peer, kind, payload); err != nil {
			n.options.Logger.Warn("disconnecting a peer that sent an invalid message", "peer", peer, "error", err)
			n.isDisconnecting[peer] = true
			n.loop.After(n.getDisconnectDelay(), func() {
				delete(n.isDisconnecting, peer)
				n.loop.Disconnect(peer)
			})
		} else {
			n.throttlePeer(peer)
		}
	})
}

func (n *node) throttlePeer(peer wire.Peer) {
	if delay := n.replica.Context.GetThrottleDelay(peer.Node); delay > 0 {
		n.loop.PauseReading(peer, delay)
		n.throttleWarning.Do(func() { n.options.Logger.Warn("throttling a peer that exceeds its message budget", "peer", peer) })
	}
}

// getDisconnectDelay bounds the rate of handshakes and log lines that a peer can
// cause with invalid messages.
func (n *node) getDisconnectDelay() time.Duration { return n.replica.Context.Slot / 4 }

func (n *node) updateDialPlan() { n.loop.SetDialPlan(n.replica.BuildDialPlan()) }

// updateDirectory gives the mesh the nodes that the ledger lists.
func (n *node) updateDirectory() {
	nodes, revision := n.replica.Trust.ListNodes()
	if n.directoryRevision != nil && *n.directoryRevision == revision {
		return
	}
	n.directoryRevision = &revision
	var entries []p2p.Entry
	for _, listed := range nodes {
		entries = append(entries, p2p.Entry{Node: listed.ID, Key: listed.TransportKey, Addresses: listed.Addresses})
	}
	n.loop.SetDirectory(entries)
}

package node

import (
	"cmp"
	"slices"
	"time"

	"marlowe.example/marrow/internal/node/p2p"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/schedule"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// preferredLeaderCount is how many upcoming leaders are dialed first.
const preferredLeaderCount = 4

// HandleConnect implements p2p.Handler.
func (n *node) HandleConnect(peer wire.Peer) {
	n.loop.events.push(wire.PriorityConsensus, func() { n.replica.Peers.Add(peer) })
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

// updateDialSpacing repeats, more often until the first query has shown whether consensus runs.
func (n *node) updateDialSpacing() {
	n.loop.SetDialSpacing(n.replica.Peers.IsMostStakeActive())
	interval := n.replica.Context.Slot / 2
	if n.replica.Peers.Role() == peers.RoleSyncing {
		interval = n.replica.Context.Slot / 40
	}
	n.loop.After(interval, n.updateDialSpacing)
}

func (n *node) prioritizeLeaders(turn schedule.Turn) {
	leaders := make([]types.NodeID, preferredLeaderCount)
	for offset := range leaders {
		leaders[offset] = turn.FindLeader(turn.View + types.View(offset))
	}
	n.loop.SetUrgentNodes(leaders)
}

// updateDirectory gives the mesh the nodes that the ledger lists, with the largest stakes first.
func (n *node) updateDirectory() {
	registry := n.replica.Chain.Registry()
	nodes, revision := n.replica.Trust.ListNodes()
	if n.directoryRevision != nil && *n.directoryRevision == revision {
		return
	}
	n.directoryRevision = &revision
	weights := map[types.NodeID]uint64{}
	for _, validator := range registry.Set.Validators() {
		weights[validator.Index] = validator.Stake
	}
	var entries []p2p.Entry
	for _, listed := range nodes {
		entries = append(entries, p2p.Entry{Node: listed.ID, Key: listed.TransportKey, Addresses: listed.Addresses})
	}
	slices.SortStableFunc(entries, func(left, right p2p.Entry) int { return cmp.Compare(weights[right.Node], weights[left.Node]) })
	n.loop.SetDirectory(entries)
}

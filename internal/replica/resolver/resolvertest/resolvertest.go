// Package resolvertest runs a resolver on a looptest network.
package resolvertest

import (
	"time"

	"marlowe.example/marrow/internal/replica/loop/looptest"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/resolver"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// Peers implements resolver.Peers with values that a test sets.
type Peers struct {
	*looptest.Node
	// RemoteRoundTrips has the nodes at other sites.
	RemoteRoundTrips map[types.NodeID]time.Duration
	// Healths has the nodes that are not healthy. Those that are down are silent.
	Healths      map[types.NodeID]peers.Health
	LinkQueueing time.Duration
	IsSaturated  bool
	LacksQuorum  bool

	deliveries map[wire.Peer]*peers.Delivery
}

// New returns a resolver for node, and its peer table.
func New(node *looptest.Node) (*resolver.Resolver, *Peers) {
	table := &Peers{
		Node: node, RemoteRoundTrips: map[types.NodeID]time.Duration{}, Healths: map[types.NodeID]peers.Health{},
		deliveries: map[wire.Peer]*peers.Delivery{},
	}
	return resolver.New(node.Context, table, func() bool { return table.IsSaturated }), table
}

// FindDelivery implements resolver.Peers.
func (p *Peers) FindDelivery(peer wire.Peer) *peers.Delivery {
	if !p.IsConnected(peer) {
		return nil
	}
	if p.deliveries[peer] == nil {
		p.deliveries[peer] = new(peers.Delivery)
	}
	return p.deliveries[peer]
}

// GetHealth implements resolver.Peers.
func (p *Peers) GetHealth(node types.NodeID) peers.Health { return p.Healths[node] }

// IsSilent implements resolver.Peers.
func (p *Peers) IsSilent(node types.NodeID) bool { return p.Healths[node] == peers.Down }

// IsQuorumVoting implements resolver.Peers.
func (p *Peers) IsQuorumVoting() bool { return !p.LacksQuorum }

// IsSameSite implements resolver.Peers.
func (p *Peers) IsSameSite(node types.NodeID) bool { return p.RemoteRoundTrips[node] == 0 }

// ProbeUnmeasured implements resolver.Peers. All distances are known.
func (p *Peers) ProbeUnmeasured() {}

// EstimatePropagation implements resolver.Peers.
func (p *Peers) EstimatePropagation(peer wire.Peer) time.Duration {
	return p.RemoteRoundTrips[peer.Node]
}

// MeasureLinkQueueing implements resolver.Peers.
func (p *Peers) MeasureLinkQueueing(maxQueueing time.Duration, done func(time.Duration)) {
	p.After(maxQueueing, func() { done(p.LinkQueueing) })
}

// Package relay passes messages between two validators through a third. An Endpoint signs, forwards and
// verifies the envelopes, and a Router decides when and through whom.
package relay

import (
	"time"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/tuning"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// Router decides which messages go through relays. routes.go chooses the relays, and route_search.go and
// silent_site.go find them.
type Router struct {
	ctx       *loop.Context
	table     *peers.Table
	tuning    *tuning.Relays
	envelopes *Endpoint

	remotes map[types.NodeID]*remote
	// siteRelays reach a whole site that direct messages do not.
	siteRelays relaySet
	// sentMessages have recently gone out directly and through no relay, oldest first.
	sentMessages []sentMessage
	search       searchState
	// lastInstanceRelay has last delivered the answer of an active instance to ProbeActiveInstance.
	lastInstanceRelay wire.Peer
}

// remote is what the router knows about one validator. It outlasts connections.
type remote struct {
	// peer is the instance that was last heard, and state its last relayed answer.
	peer  wire.Peer
	state peers.Record
	// nextSearchAt is until when searches prefer other validators.
	nextSearchAt time.Duration
	// relays reach this validator.
	relays relaySet
	active activeInstance
}

// AttachRouter makes a new Router the Routes of table, and the Relays of ctx.
func AttachRouter(ctx *loop.Context, table *peers.Table, keys Keys) *Router {
	r := &Router{ctx: ctx, table: table, tuning: &ctx.Tuning().Peers.Relays, remotes: map[types.NodeID]*remote{}}
	r.search.trigger = loop.NewTrigger(ctx, r.checkWatchedProbes)
	node := routerNode{Table: table, router: r}
	r.envelopes, table.Routes, ctx.Relays = newEndpoint(ctx, node, keys), r, node
	return r
}

func (r *Router) getRemote(node types.NodeID) *remote {
	if r.remotes[node] == nil {
		peer := wire.Peer{Node: node}
		r.remotes[node] = &remote{peer: peer, state: peers.Record{Peer: peer}}
	}
	return r.remotes[node]
}

// routerNode implements Node and loop.Relays.
type routerNode struct {
	*peers.Table
	router *Router
}

func (n routerNode) IsValidator(node types.NodeID) bool { return n.GetStake(node) > 0 }

func (n routerNode) NeedsRelay(node types.NodeID, kind wire.Kind) bool {
	return n.router.findRelaysForKind(node, kind) != nil
}

// FindPath dials a destination that the node has not needed so far.
func (n routerNode) FindPath(destination wire.Peer) func(wire.Kind, []byte) {
	next := n.FindRecord(destination)
	if destination.Instance == AnyInstance {
		next = n.FindPreferredRecord(destination.Node)
	}
	switch n.Demand.Request(destination.Node); {
	case next != nil:
		return func(kind wire.Kind, payload []byte) { n.router.ctx.Send(next.Peer, kind, payload) }
	case !n.Coverage.IsObserved(destination.Node):
		return func(kind wire.Kind, payload []byte) { n.Dials.HoldMessage(destination.Node, kind, payload) }
	}
	return nil
}

// HandleRelayed keeps a relayed presence from the handler of direct ones, on which rule 14 relies.
func (n routerNode) HandleRelayed(sender wire.Peer, message *Envelope) error {
	r := n.router
	if message.Kind != wire.KindPresence {
		source := r.getRemote(message.Origin.Node)
		source.peer = message.Origin
		source.relays.addRelay(sender, r.ctx.Elapsed(), r.tuning)
		return r.ctx.DispatchRelayed(message.Origin, message.Kind, message.Payload)
	}
	var content peers.Presence
	if err := codec.Decode(message.Payload, &content); err != nil {
		return err
	}
	r.ctx.ChargeMessage(message.Origin.Node, message.Payload)
	if content.Probe != 0 {
		r.envelopes.Send(message.Origin, wire.KindPresence, n.Claims.EncodeRelayedAnswer(content.Probe), sender)
	}
	if !r.handleInstanceAnswer(sender, message.Origin, &content) {
		r.handleAnswer(sender, message.Origin, &content)
	}
	return nil
}

package peers

import (
	"time"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/relay"
	"marlowe.example/marrow/internal/replica/tuning"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// Keys authenticate relayed messages.
type Keys = relay.Keys

// router decides which messages go through relays. routes.go chooses the relays, and route_search.go and
// silent_site.go find them.
type router struct {
	ctx       *loop.Context
	table     *Table
	tuning    *tuning.Relays
	envelopes *relay.Endpoint

	remotes map[types.NodeID]*remote
	// siteRelays reach a whole site that direct messages do not.
	siteRelays relaySet
	// sentMessages have recently gone out directly and through no relay, oldest first.
	sentMessages []sentMessage
	search       searchState
}

// remote is what the router knows about one validator. It outlasts connections.
type remote struct {
	// peer is the instance that was last heard, and state its last relayed answer.
	peer  wire.Peer
	state instance
	// nextSearchAt is until when searches prefer other validators.
	nextSearchAt time.Duration
	// relays reach this validator.
	relays relaySet
}

func newRouter(table *Table, keys Keys) *router {
	r := &router{ctx: table.ctx, table: table, tuning: &table.tuning.Relays, remotes: map[types.NodeID]*remote{}}
	r.search.trigger = loop.NewTrigger(r.ctx, r.checkWatchedProbes)
	r.envelopes = relay.NewEndpoint(r.ctx, relayNode{table}, keys)
	return r
}

func (r *router) getRemote(node types.NodeID) *remote {
	if r.remotes[node] == nil {
		peer := wire.Peer{Node: node}
		r.remotes[node] = &remote{peer: peer, state: instance{peer: peer}}
	}
	return r.remotes[node]
}

// relayNode implements relay.Node.
type relayNode struct{ *Table }

func (n relayNode) IsValidator(node types.NodeID) bool { return n.getStake(node) > 0 }

func (n relayNode) GetHeight() uint64 { return n.height }

// FindPath dials a destination that the node has not needed so far.
func (n relayNode) FindPath(destination wire.Peer) func(wire.Kind, []byte) {
	next := n.find(destination)
	if destination.Instance == relay.AnyInstance {
		next = n.findPreferred(destination.Node)
	}
	switch n.Demand.Request(destination.Node); {
	case next != nil:
		return func(kind wire.Kind, payload []byte) { n.ctx.Send(next.peer, kind, payload) }
	case !n.IsObserved(destination.Node):
		return func(kind wire.Kind, payload []byte) { n.holdMessage(destination.Node, kind, payload) }
	}
	return nil
}

// HandleRelayed keeps a relayed presence from the handler of direct ones, on which rule 14 relies.
func (n relayNode) HandleRelayed(sender wire.Peer, message *relay.Envelope) error {
	r := n.router
	if message.Kind != wire.KindPresence {
		source := r.getRemote(message.Origin.Node)
		source.peer = message.Origin
		source.relays.addRelay(sender, r.ctx.Elapsed(), r.tuning)
		return r.ctx.DispatchRelayed(message.Origin, message.Kind, message.Payload)
	}
	var content presence
	if err := codec.Decode(message.Payload, &content); err != nil {
		return err
	}
	r.ctx.ChargeMessage(message.Origin.Node, message.Payload)
	if content.probe != 0 {
		r.envelopes.Send(message.Origin, wire.KindPresence, n.encodePresence(0, content.probe), sender)
	}
	r.handleAnswer(sender, message.Origin, &content)
	return nil
}

package peers

import (
	"fmt"
	"slices"
	"time"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/crypto/ed25519"
	"marlowe.example/marrow/internal/base/ratelimit"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/tuning"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

const (
	// envelopeCostBytes is charged for an envelope besides its size.
	envelopeCostBytes = 1 << 10
	// maxReplayWindows bounds the instances of one key that handlers see within InstanceIdleTimeout, as the mesh
	// bounds the connected ones. maxStoredReplayWindows also counts the idle instances whose envelopes have not expired.
	maxReplayWindows       = 4
	maxStoredReplayWindows = 1024
)

// Keys authenticate relayed messages.
type Keys struct {
	// Own is the node's transport key.
	Own *ed25519.PrivateKey
	// FindPublicKey returns the transport key of a validator of the current set.
	FindPublicKey func(types.NodeID) types.PublicKey
}

// relayer passes messages between two validators through a third. This file has the three
// ends of an envelope's path, routes.go chooses the relays, and route_search.go and silent_site.go
// find them.
type relayer struct {
	ctx    *loop.Context
	table  *Table
	tuning *tuning.Relays
	keys   Keys

	remotes map[types.NodeID]*remote
	// siteRelays reach a whole site that direct messages do not.
	siteRelays relaySet
	// sentMessages have recently gone out directly and through no relay, oldest first.
	sentMessages []sentMessage
	search       searchState
}

// remote is what the relayer knows about one validator. It outlasts connections.
type remote struct {
	// peer is the instance that was last heard, and state its last relayed answer.
	peer  wire.Peer
	state instance
	// nextSearchAt is until when searches prefer other validators.
	nextSearchAt time.Duration
	// relays reach this validator.
	relays       relaySet
	lastSequence uint64
	windows      []replayWindow
	// forwardedFrom and forwardedTo pace what this node forwards as a relay.
	forwardedFrom, forwardedTo ratelimit.Budget
	// sentThrough and sentTo pace this node's own envelopes, for each of which the relay charges it.
	sentThrough, sentTo ratelimit.Budget
}

func newRelayer(table *Table, keys Keys) *relayer {
	r := &relayer{
		ctx: table.ctx, table: table, tuning: &table.tuning.Relays, keys: keys, remotes: map[types.NodeID]*remote{},
	}
	r.search.trigger = loop.NewTrigger(r.ctx, r.checkWatchedProbes)
	r.ctx.HandlePayload(wire.KindEnvelope, r.handleEnvelope)
	r.ctx.HandlePayload(wire.KindBulkEnvelope, r.handleEnvelope)
	return r
}

func (r *relayer) getRemote(node types.NodeID) *remote {
	if r.remotes[node] == nil {
		peer := wire.Peer{Node: node}
		r.remotes[node] = &remote{peer: peer, state: instance{peer: peer}}
	}
	return r.remotes[node]
}

func isBulk(kind wire.Kind) bool { return kind.Priority() != wire.PriorityConsensus }

func getEnvelopeKind(kind wire.Kind) wire.Kind {
	if isBulk(kind) {
		return wire.KindBulkEnvelope
	}
	return wire.KindEnvelope
}

func (r *relayer) sendEnvelope(destination wire.Peer, kind wire.Kind, payload []byte, relays ...wire.Peer) {
	target := r.getRemote(destination.Node)
	relays = slices.DeleteFunc(slices.Clone(relays), func(relay wire.Peer) bool {
		return !r.tryChargeBudgets(&r.getRemote(relay.Node).sentThrough, &target.sentTo, len(payload))
	})
	if len(relays) == 0 {
		return
	}
	target.lastSequence++
	message := &envelope{payload: payload, envelopeHeader: envelopeHeader{
		origin: r.table.self, destination: destination,
		sequence: target.lastSequence, height: r.table.height, kind: kind,
	}}
	message.signature = r.keys.Own.SignMessage(message.buildSignedMessage(r.ctx.GenesisHash))
	encoded := codec.Encode(message)
	for _, relay := range relays {
		r.ctx.Send(relay, getEnvelopeKind(kind), encoded)
	}
}

func (r *relayer) handleEnvelope(sender wire.Peer, encoded []byte) error {
	message := new(envelope)
	if err := codec.Decode(encoded, message); err != nil {
		return err
	}
	origin, destination := message.origin.Node, message.destination.Node
	switch t := r.table; {
	case t.getStake(sender.Node) == 0 || t.getStake(origin) == 0 || t.getStake(destination) == 0 || t.IsSelf(origin):
		r.ctx.SetMessageCost(len(encoded) + envelopeCostBytes)
	case t.IsSelf(destination):
		r.receiveEnvelope(sender, message, len(encoded)+envelopeCostBytes)
	case sender != message.origin:
		return fmt.Errorf("envelope for validator %d has origin %v, expected its sender", destination, message.origin)
	default:
		r.forwardEnvelope(message, encoded)
	}
	return nil
}

func (r *relayer) verifyEnvelope(message *envelope) bool {
	key := r.keys.FindPublicKey(message.origin.Node)
	return ed25519.VerifyCached(key, message.buildSignedMessage(r.ctx.GenesisHash), message.signature)
}

// forwardEnvelope passes on only valid envelopes, and less than the destination's budget for this
// node allows, so that no origin can get a correct relay throttled.
func (r *relayer) forwardEnvelope(message *envelope, encoded []byte) {
	if !r.verifyEnvelope(message) {
		return
	}
	r.ctx.SetMessageCost(len(encoded) + envelopeCostBytes)
	// The destination may reach neither instance of a pair, so the relay applies rule 14 for it.
	preferred, _ := r.table.FindPreferred(message.origin.Node)
	if !message.kind.IsRelayableUnder(r.table.rules) || (message.kind == wire.KindQuery && preferred != message.origin) {
		return
	}
	next := r.table.find(message.destination)
	if message.destination.Instance == anyInstance {
		next = r.table.findPreferred(message.destination.Node)
	}
	from, to := &r.getRemote(message.origin.Node).forwardedFrom, &r.getRemote(message.destination.Node).forwardedTo
	r.table.Demand.Request(message.destination.Node)
	switch {
	case next == nil && r.table.IsObserved(message.destination.Node), !r.tryChargeBudgets(from, to, len(encoded)):
	case next == nil:
		r.table.holdMessage(message.destination.Node, getEnvelopeKind(message.kind), encoded)
	default:
		r.ctx.Send(next.peer, getEnvelopeKind(message.kind), encoded)
	}
}

// tryChargeBudgets charges both budgets for an envelope of sizeBytes, and reports whether it is within
// the limit. The limit applies to the sum of the debts, so a node that floods leaves capacity for the others.
func (r *relayer) tryChargeBudgets(first, second *ratelimit.Budget, sizeBytes int) bool {
	now, bytesPerSlot := r.ctx.Elapsed(), r.tuning.ForwardBytesPerSlot+r.ctx.LastBlockBytes/2
	cost := r.ctx.Slot * time.Duration(sizeBytes+envelopeCostBytes) / time.Duration(bytesPerSlot)
	if first.GetDelay(now, 0)+second.GetDelay(now, 0)+cost > r.tuning.ForwardBurst {
		return false
	}
	first.Charge(now, cost)
	second.Charge(now, cost)
	return true
}

func (r *relayer) isExpired(height uint64) bool {
	return height < r.table.height-min(r.table.height, r.tuning.EnvelopeLifetimeBlocks)
}

// countOtherInstances returns the number of source's instances, except instanceID, that are not idle.
func (r *relayer) countOtherInstances(source *remote, instanceID uint64) (count int) {
	idleBefore := r.ctx.Elapsed() - r.tuning.InstanceIdleTimeout
	for _, window := range source.windows {
		if window.instance != instanceID && window.acceptedAt > idleBefore {
			count++
		}
	}
	return count
}

// receiveEnvelope charges the origin for the first valid copy, and relay for any other.
func (r *relayer) receiveEnvelope(relay wire.Peer, message *envelope, droppedCostBytes int) {
	origin, instanceID := message.origin, message.destination.Instance
	source := r.getRemote(origin.Node)
	source.windows = slices.DeleteFunc(source.windows, func(w replayWindow) bool { return r.isExpired(w.height) })
	index := slices.IndexFunc(source.windows, func(w replayWindow) bool { return w.instance == origin.Instance })
	isAddressed := instanceID == r.table.self.Instance ||
		(instanceID == anyInstance && message.kind == wire.KindPresence)
	isFresh := len(source.windows) < maxStoredReplayWindows
	if index >= 0 {
		isFresh = source.windows[index].isFresh(message.sequence)
	}
	isIgnored := r.ctx.IsBlocked(origin.Node) || r.ctx.GetThrottleDelay(origin.Node) > 0 ||
		r.countOtherInstances(source, origin.Instance) >= maxReplayWindows
	if !isAddressed || !isFresh || r.isExpired(message.height) || isIgnored {
		r.ctx.SetMessageCost(droppedCostBytes)
		return
	}
	// This is no error, because a relay with another tip may know another key.
	if !r.verifyEnvelope(message) {
		return
	}
	if index < 0 {
		index, source.windows = 0, slices.Insert(source.windows, 0, replayWindow{instance: origin.Instance})
	}
	source.windows[index].markUsed(message.sequence)
	source.windows[index].acceptedAt = r.ctx.Elapsed()
	source.windows[index].height = max(source.windows[index].height, message.height)
	if err := r.dispatchEnvelope(relay, source, message); err != nil {
		r.ctx.BlockNode(origin.Node, err)
	}
	r.ctx.ExemptMessage()
}

// dispatchEnvelope keeps a relayed presence from the handler of direct ones, on which rule 14 relies.
func (r *relayer) dispatchEnvelope(relay wire.Peer, source *remote, message *envelope) error {
	if message.kind != wire.KindPresence {
		source.peer = message.origin
		source.relays.addRelay(relay, r.ctx.Elapsed(), r.tuning)
		return r.ctx.Dispatch(message.origin, message.kind, message.payload)
	}
	var content presence
	if err := codec.Decode(message.payload, &content); err != nil {
		return err
	}
	r.ctx.ChargeMessage(message.origin.Node, message.payload)
	if content.probe != 0 {
		r.sendEnvelope(message.origin, wire.KindPresence, r.table.encodePresence(0, content.probe), relay)
	}
	r.handleAnswer(relay, message.origin, &content)
	return nil
}

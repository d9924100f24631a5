package relay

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
	// MaxReplayWindows bounds the instances of one key that handlers see within InstanceIdleTimeout, as the mesh
	// bounds the connected ones. maxStoredReplayWindows also counts idle instances whose envelopes have not expired.
	MaxReplayWindows       = 4
	maxStoredReplayWindows = 1024
)

// Keys authenticate relayed messages.
type Keys struct {
	// Own is the node's transport key.
	Own *ed25519.PrivateKey
	// FindPublicKey returns the transport key of a validator of the current set.
	FindPublicKey func(types.NodeID) types.PublicKey
}

// Node is what an Endpoint needs of its node.
type Node interface {
	SelfPeer() wire.Peer
	IsSelf(node types.NodeID) bool
	FindPreferred(node types.NodeID) (wire.Peer, bool)
	IsValidator(node types.NodeID) bool
	// FinalizedHeight returns the finalized height.
	FinalizedHeight() uint64
	// FindPath returns a function that sends to destination, or nil if that is unreachable.
	FindPath(destination wire.Peer) func(kind wire.Kind, payload []byte)
	// HandleRelayed takes the first valid copy of an envelope for this process. An error blocks its origin.
	HandleRelayed(relay wire.Peer, message *Envelope) error
}

// Endpoint is a node's part in the path of envelopes, as their origin, relay or destination.
type Endpoint struct {
	ctx     *loop.Context
	node    Node
	tuning  *tuning.Relays
	keys    Keys
	traffic map[types.NodeID]*validatorTraffic
}

// validatorTraffic has the sequence numbers and budgets of the envelopes from, to and through one validator.
type validatorTraffic struct {
	lastSequence uint64
	windows      []replayWindow
	// forwardedFrom and forwardedTo pace what this node forwards as a relay.
	forwardedFrom, forwardedTo ratelimit.Budget
	// sentThrough and sentTo pace this node's own envelopes, for each of which the relay charges it.
	sentThrough, sentTo ratelimit.Budget
}

// newEndpoint registers the handlers of envelopes.
func newEndpoint(ctx *loop.Context, node Node, keys Keys) *Endpoint {
	e := &Endpoint{
		ctx: ctx, node: node, tuning: &ctx.Tuning().Peers.Relays, keys: keys, traffic: map[types.NodeID]*validatorTraffic{},
	}
	ctx.HandlePayload(wire.KindEnvelope, e.handleEnvelope)
	ctx.HandlePayload(wire.KindBulkEnvelope, e.handleEnvelope)
	return e
}

func (e *Endpoint) getTraffic(node types.NodeID) *validatorTraffic {
	if e.traffic[node] == nil {
		e.traffic[node] = new(validatorTraffic)
	}
	return e.traffic[node]
}

// isBulk reports whether kind yields to consensus messages.
func isBulk(kind wire.Kind) bool { return kind.Priority() != wire.PriorityConsensus }

func getEnvelopeKind(kind wire.Kind) wire.Kind {
	if isBulk(kind) {
		return wire.KindBulkEnvelope
	}
	return wire.KindEnvelope
}

// Send signs one envelope, and sends it through each of relays whose budget allows that.
func (e *Endpoint) Send(destination wire.Peer, kind wire.Kind, payload []byte, relays ...wire.Peer) {
	target := e.getTraffic(destination.Node)
	relays = slices.DeleteFunc(slices.Clone(relays), func(relay wire.Peer) bool {
		return !e.tryChargeBudgets(&e.getTraffic(relay.Node).sentThrough, &target.sentTo, len(payload))
	})
	if len(relays) == 0 {
		return
	}
	target.lastSequence++
	height := e.node.FinalizedHeight()
	message := &Envelope{Payload: payload, Header: Header{
		Origin: e.node.SelfPeer(), Destination: destination,
		Sequence: target.lastSequence, Height: height, Kind: kind,
	}}
	message.Signature = e.keys.Own.SignMessage(message.BuildSignedMessage(e.ctx.GenesisHash))
	encoded := codec.Encode(message)
	for _, relay := range relays {
		e.ctx.Send(relay, getEnvelopeKind(kind), encoded)
	}
}

func (e *Endpoint) handleEnvelope(sender wire.Peer, encoded []byte) error {
	message := new(Envelope)
	if err := codec.Decode(encoded, message); err != nil {
		return err
	}
	origin, destination := message.Origin.Node, message.Destination.Node
	switch n := e.node; {
	case !n.IsValidator(sender.Node) || !n.IsValidator(origin) || !n.IsValidator(destination) || n.IsSelf(origin):
		e.ctx.SetMessageCost(len(encoded) + envelopeCostBytes)
	case n.IsSelf(destination):
		e.receiveEnvelope(sender, message, len(encoded)+envelopeCostBytes)
	case sender != message.Origin:
		return fmt.Errorf("envelope for validator %d has origin %v, expected its sender", destination, message.Origin)
	default:
		e.forwardEnvelope(message, encoded)
	}
	return nil
}

func (e *Endpoint) verifyEnvelope(message *Envelope) bool {
	key := e.keys.FindPublicKey(message.Origin.Node)
	return ed25519.VerifyCached(key, message.BuildSignedMessage(e.ctx.GenesisHash), message.Signature)
}

// forwardEnvelope passes on only valid envelopes, and less than the destination's budget for this
// node allows, so that no origin can get a correct relay throttled.
func (e *Endpoint) forwardEnvelope(message *Envelope, encoded []byte) {
	if !e.verifyEnvelope(message) {
		return
	}
	e.ctx.SetMessageCost(len(encoded) + envelopeCostBytes)
	// The destination may reach neither instance of a pair, so the relay applies rule 14 for it.
	preferred, _ := e.node.FindPreferred(message.Origin.Node)
	if message.Kind == wire.KindQuery && preferred != message.Origin {
		return
	}
	from, to := &e.getTraffic(message.Origin.Node).forwardedFrom, &e.getTraffic(message.Destination.Node).forwardedTo
	if send := e.node.FindPath(message.Destination); send != nil && e.tryChargeBudgets(from, to, len(encoded)) {
		send(getEnvelopeKind(message.Kind), encoded)
	}
}

// tryChargeBudgets charges both budgets for an envelope of sizeBytes, and reports whether it is within
// the limit. The limit applies to the sum of the debts, so a node that floods leaves capacity for the others.
func (e *Endpoint) tryChargeBudgets(first, second *ratelimit.Budget, sizeBytes int) bool {
	now, bytesPerSlot := e.ctx.Elapsed(), e.tuning.ForwardBytesPerSlot+e.ctx.LastBlockBytes/2
	cost := e.ctx.Slot * time.Duration(sizeBytes+envelopeCostBytes) / time.Duration(bytesPerSlot)
	if first.GetDelay(now, 0)+second.GetDelay(now, 0)+cost > e.tuning.ForwardBurst {
		return false
	}
	first.Charge(now, cost)
	second.Charge(now, cost)
	return true
}

func (e *Endpoint) isExpired(height uint64) bool {
	ownHeight := e.node.FinalizedHeight()
	return height < ownHeight-min(ownHeight, e.tuning.EnvelopeLifetimeBlocks)
}

// countOtherInstances returns the number of source's instances, except instanceID, that are not idle.
func (e *Endpoint) countOtherInstances(source *validatorTraffic, instanceID uint64) (count int) {
	idleBefore := e.ctx.Elapsed() - e.tuning.InstanceIdleTimeout
	for _, window := range source.windows {
		if window.instance != instanceID && window.acceptedAt > idleBefore {
			count++
		}
	}
	return count
}

// receiveEnvelope charges the origin for the first valid copy, and relay for any other.
func (e *Endpoint) receiveEnvelope(relay wire.Peer, message *Envelope, droppedCostBytes int) {
	origin, instanceID := message.Origin, message.Destination.Instance
	source := e.getTraffic(origin.Node)
	source.windows = slices.DeleteFunc(source.windows, func(w replayWindow) bool { return e.isExpired(w.height) })
	index := slices.IndexFunc(source.windows, func(w replayWindow) bool { return w.instance == origin.Instance })
	isAddressed := instanceID == e.node.SelfPeer().Instance ||
		(instanceID == AnyInstance && message.Kind == wire.KindPresence)
	isFresh := len(source.windows) < maxStoredReplayWindows
	if index >= 0 {
		isFresh = source.windows[index].isFresh(message.Sequence)
	}
	isIgnored := e.ctx.IsBlocked(origin.Node) || e.ctx.GetThrottleDelay(origin.Node) > 0 ||
		e.countOtherInstances(source, origin.Instance) >= MaxReplayWindows
	if !isAddressed || !isFresh || e.isExpired(message.Height) || isIgnored {
		e.ctx.SetMessageCost(droppedCostBytes)
		return
	}
	// This is no error, because a relay with another tip may know another key.
	if !e.verifyEnvelope(message) {
		return
	}
	if index < 0 {
		index, source.windows = 0, slices.Insert(source.windows, 0, replayWindow{instance: origin.Instance})
	}
	source.windows[index].markUsed(message.Sequence)
	source.windows[index].acceptedAt = e.ctx.Elapsed()
	source.windows[index].height = max(source.windows[index].height, message.Height)
	if err := e.node.HandleRelayed(relay, message); err != nil {
		e.ctx.BlockNode(origin.Node, err)
	}
	e.ctx.ExemptMessage()
}

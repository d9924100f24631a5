package consensus

import (
	"bytes"
	"slices"
	"time"

	"marlowe.example/marrow/internal/codec"
	"marlowe.example/marrow/internal/crypto/bls"
	"marlowe.example/marrow/internal/loop"
	"marlowe.example/marrow/internal/peers"
	"marlowe.example/marrow/internal/wire"
	"marlowe.example/marrow/types"
)

const (
	subscriptionPeerCount = 3
	subscriptionSlots     = 2
	// maxLeaderMessages covers a proposal and the permits of one view.
	maxLeaderMessages = 6
	// maxRelayedShares bounds the single signature checks per sender and view.
	maxRelayedShares = 64
)

// subscriber is a peer that the leader's messages do not reach: an observer, a
// standby, or a validator that is cut off from the leader.
type subscriber struct {
	subscription
	peer      wire.Peer
	expiresAt time.Duration
}

type relayedMessage struct {
	kind    wire.Kind
	payload []byte
}

func (e *Engine) sendStatus(peer wire.Peer) {
	e.Peers.Send(peer, wire.KindStatus, codec.Encode(&e.status))
}

func (e *Engine) handleStatus(sender wire.Peer, status *Status) {
	e.adoptStatus(sender, status, nil)
	// One view of difference is usual, since a status crosses the view change.
	if status.GetView()+1 < e.status.GetView() {
		e.sendStatus(sender)
	}
}

// exchangeStatus runs once per slot. It spreads finality proofs across a healed
// partition (rule 25), and keeps a node that does not vote subscribed.
func (e *Engine) exchangeStatus() {
	for _, peer := range e.Peers.SampleLive(1) {
		e.sendStatus(peer)
	}
	if role := e.Peers.Role(); role == peers.RoleObserver || role == peers.RoleStandby {
		e.subscribe(false)
	}
}

func (e *Engine) subscribe(needsRelay bool) {
	payload := codec.Encode(&subscription{view: e.current.View, needsRelay: needsRelay})
	for _, peer := range e.Peers.SampleLive(subscriptionPeerCount) {
		e.ctx.Send(peer, wire.KindSubscribe, payload)
	}
}

func (e *Engine) handleSubscription(peer wire.Peer, request *subscription) {
	index := slices.IndexFunc(e.subscribers, func(existing subscriber) bool { return existing.peer == peer })
	if index < 0 {
		index, e.subscribers = len(e.subscribers), append(e.subscribers, subscriber{peer: peer})
	}
	isRepeat := e.subscribers[index].subscription == *request
	e.subscribers[index].subscription, e.subscribers[index].expiresAt = *request, e.ctx.Elapsed()+subscriptionSlots*e.ctx.Slot
	if request.view < e.current.View {
		e.sendStatus(peer)
	} else if request.needsRelay && request.view == e.current.View && !isRepeat {
		for _, message := range e.current.leaderMessages {
			e.ctx.Send(peer, message.kind, message.payload)
		}
	}
}

// notifySubscribers runs on entering a view. A relay lasts for one view only.
func (e *Engine) notifySubscribers() {
	e.subscribers = slices.DeleteFunc(e.subscribers, func(s subscriber) bool {
		if e.ctx.Elapsed() > s.expiresAt {
			return true
		}
		isBehind := s.view < e.current.View
		if isBehind {
			e.sendStatus(s.peer)
		}
		return isBehind && s.needsRelay
	})
}

// relayLeaderMessage passes a verified message that came straight from the
// current leader to the validators that cannot reach it (rule 7).
func (e *Engine) relayLeaderMessage(sender wire.Peer, view types.View, kind wire.Kind, payload []byte) {
	current := e.current
	isRepeat := slices.ContainsFunc(current.leaderMessages, func(message relayedMessage) bool { return bytes.Equal(message.payload, payload) })
	if view != current.View || sender.Node != current.Leader || isRepeat || len(current.leaderMessages) == maxLeaderMessages {
		return
	}
	current.leaderMessages = append(current.leaderMessages, relayedMessage{kind: kind, payload: payload})
	for _, s := range e.subscribers {
		if s.needsRelay && s.view == view {
			e.ctx.Send(s.peer, kind, payload)
		}
	}
}

// relayShares handles both hops of a relayed reply. Each hop verifies the
// shares, so that a bad one is always the fault of the node that sent it.
func (e *Engine) relayShares(sender wire.Peer, shares *Shares) {
	current := e.current
	validator, isFirstHop := current.Set.Find(shares.Validator), sender.Node == shares.Validator
	if validator == nil || current.relayedCounts[sender.Node] == maxRelayedShares {
		return
	}
	if isFirstHop && (e.Peers.IsSelf(current.Leader) || !slices.ContainsFunc(e.subscribers, func(s subscriber) bool { return s.peer == sender && s.needsRelay })) {
		return
	}
	current.relayedCounts[sender.Node]++
	var checks []bls.Check
	isNeeded := isFirstHop
	for signed, share := range shares.listSigned {
		c := e.collectors[signed]
		isNeeded = isNeeded || c != nil && !c.contributors.Has(validator.Index)
		// A malformed share gives the zero signature, which fails the check.
		signature, _ := e.ctx.Scheme.Aggregate([]bls.Share{*share})
		checks = append(checks, bls.Check{Keys: []bls.PublicKey{validator.Key}, Message: signed.buildMessage(e.ctx.GenesisHash), Signature: signature})
	}
	if !isNeeded {
		return
	}
	var isValid bool
	scheme := e.ctx.Scheme
	e.ctx.Run(loop.LaneProofs, func() { isValid = scheme.Verify(checks...) }, func() {
		switch {
		case !isValid:
			e.blockSender(sender.Node, types.ErrInvalidSignature)
		case !isFirstHop:
			e.collectShares(shares)
		case current.forwardedShareCount < maxRelayedShares:
			// The leader would ignore more, and charge them to this node's message budget.
			current.forwardedShareCount++
			e.Peers.SendTo(current.Leader, wire.KindShares, codec.Encode(shares))
		}
	})
}

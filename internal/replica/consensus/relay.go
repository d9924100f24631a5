package consensus

import (
	"slices"
	"time"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/replica/consensus/protocol"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

const (
	subscriptionPeerCount = 3
	subscriptionSlots     = 2
	// maxRelayedMessages covers a proposal and the permits of one view.
	maxRelayedMessages = 6
	// maxRelayedShares bounds the single signature checks per sender and view.
	maxRelayedShares = 64
)

// relay serves the peers that the leader's messages do not reach: observers, standbys,
// and validators that are cut off from the leader (rule 7).
type relay struct {
	*core
	subscribers []subscriber

	// The other fields are about the current view.
	messages            []relayedMessage
	verifiedShareCounts map[types.NodeID]int
	forwardedShareCount int
}

type subscriber struct {
	protocol.Subscription
	peer      wire.Peer
	expiresAt time.Duration
}

// relayedMessage is a verified request to sign link.
type relayedMessage struct {
	kind    wire.Kind
	link    types.Link
	content codec.Value
}

// exchangeStatus runs once per slot. It spreads finality proofs across a healed
// partition (rule 25), and keeps a node that does not vote subscribed.
func (r *relay) exchangeStatus() {
	for _, peer := range r.Peers.SampleLive(1) {
		r.sendStatus(peer)
	}
	if role := r.Peers.Role(); role == peers.RoleObserver || role == peers.RoleStandby {
		r.subscribe(false)
	}
}

func (r *relay) subscribe(needsRelay bool) {
	payload := codec.Encode(&protocol.Subscription{View: r.turn.View, NeedsRelay: needsRelay})
	for _, peer := range r.Peers.SampleLive(subscriptionPeerCount) {
		r.ctx.Send(peer, wire.KindSubscribe, payload)
	}
}

func (r *relay) handleSubscription(peer wire.Peer, request *protocol.Subscription) {
	index := slices.IndexFunc(r.subscribers, func(existing subscriber) bool { return existing.peer == peer })
	if index < 0 {
		index, r.subscribers = len(r.subscribers), append(r.subscribers, subscriber{})
	}
	isRepeat := r.subscribers[index].Subscription == *request
	r.subscribers[index] = subscriber{Subscription: *request, peer: peer, expiresAt: r.ctx.Elapsed() + subscriptionSlots*r.ctx.Slot}
	if request.View < r.turn.View {
		r.sendStatus(peer)
	} else if request.NeedsRelay && request.View == r.turn.View && !isRepeat {
		for _, message := range r.messages {
			r.ctx.Send(peer, message.kind, codec.Encode(message.content))
		}
	}
}

// enterView tells the subscribers. A relay lasts for one view only.
func (r *relay) enterView() {
	r.messages, r.verifiedShareCounts, r.forwardedShareCount = nil, map[types.NodeID]int{}, 0
	r.subscribers = slices.DeleteFunc(r.subscribers, func(s subscriber) bool {
		if r.ctx.Elapsed() > s.expiresAt {
			return true
		}
		isBehind := s.View < r.turn.View
		if isBehind {
			r.sendStatus(s.peer)
		}
		return isBehind && s.NeedsRelay
	})
}

// forwardProposal passes on a verified proposal that came straight from the current leader.
func (r *relay) forwardProposal(sender wire.Peer, proposal *protocol.Proposal) {
	if proposal.View == r.turn.View && sender.Node == r.turn.Leader {
		r.forwardMessage(relayedMessage{kind: wire.KindProposal, content: proposal})
	}
}

func (r *relay) forwardMessage(message relayedMessage) {
	isRepeat := slices.ContainsFunc(r.messages, func(earlier relayedMessage) bool {
		return earlier.kind == message.kind && earlier.link == message.link
	})
	if isRepeat || len(r.messages) == maxRelayedMessages {
		return
	}
	r.messages = append(r.messages, message)
	for _, s := range r.subscribers {
		if s.NeedsRelay && s.View == r.turn.View {
			r.ctx.Send(s.peer, message.kind, codec.Encode(message.content))
		}
	}
}

// forwardShares passes a subscriber's own shares to the leader.
func (r *relay) forwardShares(sender wire.Peer, shares *protocol.Shares) {
	leader := r.turn.Leader
	isSubscriber := slices.ContainsFunc(r.subscribers, func(s subscriber) bool { return s.peer == sender && s.NeedsRelay })
	if !isSubscriber || r.Peers.IsSelf(leader) {
		return
	}
	r.verifyShares(sender, shares, func() {
		// The leader would ignore more, and charge them to this node's message budget.
		if r.forwardedShareCount < maxRelayedShares {
			r.forwardedShareCount++
			r.Peers.SendTo(leader, wire.KindShares, codec.Encode(shares))
		}
	})
}

// verifyShares calls onValid if shares are valid. Both hops of a relayed reply verify
// it, so that an invalid one is always the fault of the node that sent it.
func (r *relay) verifyShares(sender wire.Peer, shares *protocol.Shares, onValid func()) {
	validator, scheme := r.turn.Set.Find(shares.Validator), r.ctx.Scheme
	if validator == nil || r.verifiedShareCounts[sender.Node] == maxRelayedShares {
		return
	}
	r.verifiedShareCounts[sender.Node]++
	var checks []bls.Check
	for subject, share := range shares.All {
		// A malformed share gives the zero signature, which fails the check.
		signature, _ := scheme.Aggregate([]bls.Share{*share})
		message := subject.BuildMessage(r.ctx.GenesisHash)
		checks = append(checks, bls.Check{Keys: []bls.PublicKey{validator.Key}, Message: message, Signature: signature})
	}
	var isValid bool
	r.ctx.Run(loop.LaneProofs, func() { isValid = scheme.Verify(checks...) }, func() {
		if isValid {
			onValid()
		} else {
			r.blockSender(sender.Node, types.ErrInvalidSignature)
		}
	})
}

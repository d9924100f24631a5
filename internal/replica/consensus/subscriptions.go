package consensus

import (
	"slices"
	"time"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/consensus/protocol"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

const (
	subscriptionPeerCount = 3
	subscriptionSlots     = 2
)

// subscriptions serves the peers to which no leader sends: observers and standbys.
type subscriptions struct {
	*core
	subscribers []subscriber
	// requestAt is the earliest time of the next request of requestProofs.
	requestAt time.Duration
}

type subscriber struct {
	protocol.Subscription
	peer      wire.Peer
	expiresAt time.Duration
}

// exchangeStatus runs once per slot. It spreads finality proofs across a healed
// partition (rule 25), and keeps a node that does not vote subscribed.
func (s *subscriptions) exchangeStatus() {
	for _, peer := range s.Peers.Detector.SampleLive(1) {
		s.sendStatus(peer)
	}
	if role := s.Peers.Role(); role == peers.RoleObserver || role == peers.RoleStandby {
		s.subscribeToPeers(subscriptionPeerCount)
	}
}

// requestProofs asks one further peer at a time for the latest view and block, while the process catches up.
func (s *subscriptions) requestProofs() {
	if now := s.ctx.Elapsed(); now >= s.requestAt {
		s.requestAt = now + s.ctx.Tuning().Fencing.SubscriptionInterval
		s.subscribeToPeers(1)
	}
}

// requestViewProof asks the leader of a later view for the proof that opens it, unless that arrives soon. A faulty
// collector of timeouts may have announced it to only some validators.
func (s *subscriptions) requestViewProof(leader wire.Peer, view types.View) {
	if view <= s.turn.View {
		return
	}
	s.ctx.After(s.ctx.Tuning().Views.RoundDelay, func() {
		if s.turn.View < view && !s.Peers.Timing.IsCongested() {
			s.ctx.Send(leader, wire.KindSubscribe, codec.Encode(&protocol.Subscription{View: s.turn.View}))
		}
	})
}

func (s *subscriptions) subscribeToPeers(peerCount int) {
	payload := codec.Encode(&protocol.Subscription{View: s.turn.View})
	for _, peer := range s.Peers.Detector.SampleLive(peerCount) {
		s.ctx.Send(peer, wire.KindSubscribe, payload)
	}
}

func (s *subscriptions) handleSubscription(peer wire.Peer, request *protocol.Subscription) {
	s.subscribers = slices.DeleteFunc(s.subscribers, func(existing subscriber) bool { return existing.peer == peer })
	expiresAt := s.ctx.Elapsed() + subscriptionSlots*s.ctx.Slot
	s.subscribers = append(s.subscribers, subscriber{Subscription: *request, peer: peer, expiresAt: expiresAt})
	if request.View < s.turn.View {
		s.sendStatus(peer)
	}
}

// enterView tells the subscribers.
func (s *subscriptions) enterView() {
	now := s.ctx.Elapsed()
	s.subscribers = slices.DeleteFunc(s.subscribers, func(existing subscriber) bool { return now > existing.expiresAt })
	for _, next := range s.subscribers {
		if next.View < s.turn.View {
			s.sendStatus(next.peer)
		}
	}
}

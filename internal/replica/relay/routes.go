package relay

import (
	"slices"
	"time"

	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/tuning"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// relaySet has the relays that have most recently delivered an envelope.
type relaySet struct {
	// peers has the latest first.
	peers []wire.Peer
	// The set has been in use without interruption from startedAt, and is until expiresAt.
	startedAt, expiresAt time.Duration
}

func (s *relaySet) isInUse(now time.Duration) bool { return now < s.expiresAt }

func (s *relaySet) addRelay(relay wire.Peer, now time.Duration, limits *tuning.Relays) {
	if !s.isInUse(now) {
		*s = relaySet{startedAt: now}
	}
	s.peers = slices.DeleteFunc(s.peers, func(other wire.Peer) bool { return other.Node == relay.Node })
	s.peers = slices.Insert(s.peers[:min(len(s.peers), limits.MaxRelays-1)], 0, relay)
	s.expiresAt = now + limits.RouteLifetime
}

type sentMessage struct {
	destination wire.Peer
	kind        wire.Kind
	payload     []byte
	sentAt      time.Duration
}

// findRelays returns the relays for messages to node, or nil if the direct path is to carry them.
// While a site is silent, each connection that may lead there is unconfirmed until it has answered
// a new probe. A single connection that is late may only lead to a full link or core, so bulk
// data stays on it until it closes.
func (r *Router) findRelays(node types.NodeID) (relays *relaySet, carriesBulk bool) {
	if !r.hasRoute(node) || r.table.GetStake(node) == 0 || r.table.IsSelf(node) {
		return nil, false
	}
	t, now, target, site := r.table, r.ctx.Elapsed(), r.remotes[node], r.findSite(node)
	direct := r.FindDirectRecord(node)
	isPathUnconfirmed := func(set *relaySet) bool {
		return set.isInUse(now) && (t.Probes.IsOverdue(direct) || direct.ConfirmedAt < set.startedAt)
	}
	mayBeAtSite := (site == r.search.verdict.site || site == peers.NoLandmark) && !t.Sites.IsSameSite(node)
	switch {
	case isPathUnconfirmed(&r.siteRelays) && mayBeAtSite && r.isSiteSilent():
		return &r.siteRelays, true
	case isPathUnconfirmed(&r.siteRelays) && t.Probes.IsLost(node):
		// A cut can affect further sites, and after it each connection waits for its own retransmission.
		isAffected := mayBeAtSite || (r.isSiteSilent() && !t.Sites.IsSameSite(node))
		return &r.siteRelays, direct == nil || (isAffected && !t.Timing.IsCongested())
	case target != nil && isPathUnconfirmed(&target.relays):
		return &target.relays, direct == nil
	default:
		return nil, false
	}
}

func (r *Router) findRelaysForKind(node types.NodeID, kind wire.Kind) *relaySet {
	if (kind == wire.KindLookupRequest || kind == wire.KindLookupResponse) && !r.table.RelaysLookups {
		return nil
	}
	found, carriesBulk := r.findRelays(node)
	// The sender of a request cannot wait until a silent connection closes. Congestion silences working ones too.
	leavesConnection := kind.IsRelayedRequest() && r.table.Probes.IsSilent(node) && !r.table.Timing.IsCongested()
	// A response gets here only if its request came through a relay, which may be the only sign of the silence.
	if carriesBulk || !isBulk(kind) || leavesConnection || (kind - 1).IsRelayedRequest() {
		return found
	}
	return nil
}

// selectRelays draws the relays for one message to node.
func (r *Router) selectRelays(node types.NodeID, kind wire.Kind) []wire.Peer {
	found := r.findRelaysForKind(node, kind)
	if found == nil {
		return nil
	}
	t, relays := r.table, slices.Clone(found.peers)
	relays = slices.DeleteFunc(relays, func(relay wire.Peer) bool { return relay.Node == node || t.FindRecord(relay) == nil })
	r.ctx.Random().Shuffle(len(relays), func(left, right int) {
		relays[left], relays[right] = relays[right], relays[left]
	})
	if isBulk(kind) {
		return relays[:min(len(relays), 1)]
	}
	return relays[:min(len(relays), r.tuning.CopyCount)]
}

// SendMessage uses the direct path, relays, or both while it is not known which works.
func (r *Router) SendMessage(destination wire.Peer, kind wire.Kind, payload []byte) {
	t, now := r.table, r.ctx.Elapsed()
	direct, relays := r.FindDirectRecord(destination.Node), r.selectRelays(destination.Node, kind)
	// Nothing answers bulk data, so only a probe can show that it is lost.
	needsProbe := len(relays) > 0 || (isBulk(kind) && !t.Sites.IsSameSite(destination.Node) && t.Sites.IsWideArea())
	if needsProbe && (direct == nil || now-direct.ConfirmedAt > r.tuning.PathProbeInterval) {
		t.Probes.Probe(destination.Node)
	}
	if len(relays) > 0 {
		r.envelopes.Send(destination, kind, payload, relays...)
	} else {
		r.dropOldMessages()
		r.sentMessages = append(r.sentMessages, sentMessage{destination, kind, payload, now})
	}
	if len(relays) == 0 || !t.Probes.IsSilent(destination.Node) {
		r.ctx.Send(destination, kind, payload)
	}
}

func (r *Router) dropOldMessages() {
	for len(r.sentMessages) > 0 && r.ctx.Elapsed()-r.sentMessages[0].sentAt > r.tuning.ResendWindow {
		r.sentMessages[0] = sentMessage{}
		r.sentMessages = r.sentMessages[1:]
	}
}

// resendMessages relays what may have been lost before a failure was found.
func (r *Router) resendMessages() {
	r.dropOldMessages()
	r.sentMessages = slices.DeleteFunc(r.sentMessages, func(sent sentMessage) bool {
		if direct := r.table.FindRecord(sent.destination); direct != nil && direct.ConfirmedAt >= sent.sentAt {
			return true
		}
		relays := r.selectRelays(sent.destination.Node, sent.kind)
		if len(relays) > 0 {
			r.envelopes.Send(sent.destination, sent.kind, sent.payload, relays...)
		}
		return len(relays) > 0
	})
}

// hasRoute reports whether node may be reachable through relays.
func (r *Router) hasRoute(node types.NodeID) bool {
	now, target := r.ctx.Elapsed(), r.remotes[node]
	return r.siteRelays.isInUse(now) || (target != nil && target.relays.isInUse(now))
}

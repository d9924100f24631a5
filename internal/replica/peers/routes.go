package peers

import (
	"slices"
	"time"

	"marlowe.example/marrow/internal/replica/relay"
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
// While a site is silent, each connection that may lead there is doubted until it has answered
// a new probe. A single connection that is late may only lead to a full link or core, so bulk
// data stays on it until it closes.
func (r *router) findRelays(node types.NodeID) (relays *relaySet, carriesBulk bool) {
	if !r.hasRoute(node) || r.table.getStake(node) == 0 || r.table.IsSelf(node) {
		return nil, false
	}
	t, now, target, site := r.table, r.ctx.Elapsed(), r.remotes[node], r.findSite(node)
	direct := t.findDirectInstance(node)
	isDoubted := func(set *relaySet) bool {
		return set.isInUse(now) && (t.isOverdue(direct) || direct.confirmedAt < set.startedAt)
	}
	mayBeAtSite := (site == r.search.verdict.site || site == NoLandmark) && !t.IsSameSite(node)
	switch {
	case isDoubted(&r.siteRelays) && mayBeAtSite && r.isSiteSilent():
		return &r.siteRelays, true
	case isDoubted(&r.siteRelays) && t.isLost(node):
		// A cut can affect further sites, and after it each connection waits for its own retransmission.
		isAffected := mayBeAtSite || (r.isSiteSilent() && !t.IsSameSite(node))
		return &r.siteRelays, direct == nil || (isAffected && !t.IsCongested())
	case target != nil && isDoubted(&target.relays):
		return &target.relays, direct == nil
	default:
		return nil, false
	}
}

func (r *router) findRelaysForKind(node types.NodeID, kind wire.Kind) *relaySet {
	found, carriesBulk := r.findRelays(node)
	// The sender of a request cannot wait until a silent connection closes. Congestion silences working ones too.
	if carriesBulk || !relay.IsBulk(kind) || (kind.IsRelayedRequest() && r.table.IsSilent(node) && !r.table.IsCongested()) {
		return found
	}
	return nil
}

// NeedsRelay implements loop.Relays.
func (t *Table) NeedsRelay(node types.NodeID, kind wire.Kind) bool {
	return t.router.findRelaysForKind(node, kind) != nil
}

// selectRelays draws the relays for one message to node.
func (r *router) selectRelays(node types.NodeID, kind wire.Kind) []wire.Peer {
	found := r.findRelaysForKind(node, kind)
	if found == nil {
		return nil
	}
	t, relays := r.table, slices.Clone(found.peers)
	relays = slices.DeleteFunc(relays, func(relay wire.Peer) bool { return relay.Node == node || t.find(relay) == nil })
	r.ctx.Random().Shuffle(len(relays), func(left, right int) {
		relays[left], relays[right] = relays[right], relays[left]
	})
	if relay.IsBulk(kind) {
		return relays[:min(len(relays), 1)]
	}
	return relays[:min(len(relays), r.tuning.CopyCount)]
}

// sendMessage uses the direct path, relays, or both while it is not known which works.
func (r *router) sendMessage(destination wire.Peer, kind wire.Kind, payload []byte) {
	t, now := r.table, r.ctx.Elapsed()
	direct, relays := t.findDirectInstance(destination.Node), r.selectRelays(destination.Node, kind)
	// Nothing answers bulk data, so only a probe can show that it is lost.
	needsProbe := len(relays) > 0 || (relay.IsBulk(kind) && !t.IsSameSite(destination.Node) && t.IsWideArea())
	if needsProbe && (direct == nil || now-direct.confirmedAt > r.tuning.PathProbeInterval) {
		t.Probe(destination.Node)
	}
	if len(relays) > 0 {
		r.envelopes.Send(destination, kind, payload, relays...)
	} else {
		r.dropOldMessages()
		r.sentMessages = append(r.sentMessages, sentMessage{destination, kind, payload, now})
	}
	if len(relays) == 0 || !t.IsSilent(destination.Node) {
		r.ctx.Send(destination, kind, payload)
	}
}

func (r *router) dropOldMessages() {
	for len(r.sentMessages) > 0 && r.ctx.Elapsed()-r.sentMessages[0].sentAt > r.tuning.ResendWindow {
		r.sentMessages[0] = sentMessage{}
		r.sentMessages = r.sentMessages[1:]
	}
}

// resendMessages relays what may have been lost before a failure was found.
func (r *router) resendMessages() {
	r.dropOldMessages()
	r.sentMessages = slices.DeleteFunc(r.sentMessages, func(sent sentMessage) bool {
		if direct := r.table.find(sent.destination); direct != nil && direct.confirmedAt >= sent.sentAt {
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
func (r *router) hasRoute(node types.NodeID) bool {
	now, target := r.ctx.Elapsed(), r.remotes[node]
	return r.siteRelays.isInUse(now) || (target != nil && target.relays.isInUse(now))
}

// getHealth returns the verdict that relayed probes give on node.
func (r *router) getHealth(node types.NodeID) Health {
	relays, carriesBulk := r.findRelays(node)
	switch target := r.remotes[node]; {
	case relays == nil || target == nil || !target.state.role.CanVote():
		return Down
	case r.table.isUnanswered(&target.state, r.table.getProbeTimeout()):
		return Down
	case target.state.isBehind:
		return Behind
	case !carriesBulk || (target.state.isSlow && !r.table.isSlow):
		return Slow
	default:
		return Healthy
	}
}

// IsSilentOnAllPaths reports whether node is silent, and no relay takes bulk data to it.
func (t *Table) IsSilentOnAllPaths(node types.NodeID) bool {
	_, carriesBulk := t.router.findRelays(node)
	return t.IsSilent(node) && !carriesBulk
}

// HasWorkingPath reports whether node has a connection that is not silent, or relays for kind.
func (t *Table) HasWorkingPath(node types.NodeID, kind wire.Kind) bool {
	if !t.isLost(node) {
		return true
	}
	_, isReachable := t.FindReachable(node)
	return isReachable && t.NeedsRelay(node, kind)
}

// prefersStandby reports whether the preferred connected instance of node is a standby, so that no connected one votes.
func (t *Table) prefersStandby(node types.NodeID) bool {
	preferred := t.findPreferred(node)
	return preferred != nil && preferred.role == RoleStandby
}

// hasRelayedPrimary reports whether an unconnected instance of node has answered the last relayed probe as active,
// and takes precedence over a connected standby. It never does over an instance with another role (rule 14).
func (t *Table) hasRelayedPrimary(node types.NodeID) bool {
	if !t.prefersStandby(node) {
		return false
	}
	target := t.router.remotes[node]
	return target != nil && target.state.role == RoleActive && t.find(target.state.peer) == nil && target.relays.isInUse(t.ctx.Elapsed())
}

// needsRouteToPrimary reports whether node has a connected standby, and no primary that answers through relays.
func (t *Table) needsRouteToPrimary(node types.NodeID) bool {
	return t.prefersStandby(node) && (!t.hasRelayedPrimary(node) || t.isOverdue(&t.router.remotes[node].state))
}

// findDirectInstance is like findPreferred, but returns nil if the messages for node go to a relayed primary.
func (t *Table) findDirectInstance(node types.NodeID) *instance {
	if t.hasRelayedPrimary(node) {
		return nil
	}
	return t.findPreferred(node)
}

// FindReachable is like FindPreferred, but also returns an instance that only relays reach.
func (t *Table) FindReachable(node types.NodeID) (wire.Peer, bool) {
	if t.hasRelayedPrimary(node) {
		return t.router.remotes[node].state.peer, true
	}
	if peer, isConnected := t.FindPreferred(node); isConnected {
		return peer, true
	}
	target := t.router.remotes[node]
	if target != nil && target.peer.Instance != relay.AnyInstance && t.router.hasRoute(node) {
		return target.peer, true
	}
	return wire.Peer{}, false
}

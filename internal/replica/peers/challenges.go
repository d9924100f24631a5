package peers

import (
	"slices"
	"time"

	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

const (
	// ownInstanceProbeTimeouts is the number of probe timeouts after which ProbeOwnInstances suspends an instance.
	ownInstanceProbeTimeouts = 4
	// syncSourceProbeTimeouts replaces it for an instance with later blocks, which a takeover would need anyway.
	syncSourceProbeTimeouts = 40
	// maxOwnInstanceTimeout caps such a timeout. Like the deadline of a takeover, it does not depend on the slot.
	maxOwnInstanceTimeout = time.Second / 2
	// pairCheckSlots is the age up to which the answer of a pair's preferred instance suffices for a node that is no leader.
	pairCheckSlots = 4
)

// challenge is a message from an instance that is not preferred. It waits while
// the preferred instance is probed.
type challenge struct {
	startedAt      time.Duration
	accept, refuse func()
}

// CheckInstance calls accept if peer is the instance of its key to deal with. If
// another is preferred, it calls refuse once that one answers a fresh probe, or
// suspends the silent one and tries again. Only the latest message of an
// instance waits for the probe.
func (p *Pairs) CheckInstance(peer wire.Peer, accept, refuse func()) {
	t := p.table
	preferred, challenger := t.FindPreferredRecord(peer.Node), t.FindRecord(peer)
	switch {
	case peer == t.self || t.set.Find(peer.Node) == nil:
		accept()
	case t.IsSelf(peer.Node):
	case challenger == nil:
		// A relayed instance counts only while no other is connected, or if it is active and the preferred one is a standby.
		if reachable, isReachable := t.Routes.FindReachable(peer.Node); isReachable && reachable == peer {
			accept()
		} else if t.Probes.IsSilent(peer.Node) {
			t.suspendInstance(preferred)
		} else if preferred != nil && !preferred.IsProbed {
			t.Probes.SendProbe(preferred)
		}
	case challenger == preferred:
		accept()
	case challenger.challenge != nil:
		challenger.challenge.accept, challenger.challenge.refuse = accept, refuse
	default:
		started := &challenge{startedAt: p.ctx.Elapsed(), accept: accept, refuse: refuse}
		challenger.challenge = started
		p.CheckPreferred(peer.Node, func() {
			if challenger.challenge == started {
				challenger.challenge = nil
				p.CheckInstance(peer, started.accept, started.refuse)
			}
		})
	}
}

// CheckPreferred probes the preferred instance of node, suspends it unless it answers in time, and then calls done.
func (p *Pairs) CheckPreferred(node types.NodeID, done func()) {
	preferred := p.table.FindPreferredRecord(node)
	p.table.Probes.SendProbe(preferred)
	p.awaitAnswer(preferred, p.table.Probes.GetTimeout(), done)
}

// awaitAnswer suspends target after delay if a probe that is open now has no answer yet, and then calls done.
func (p *Pairs) awaitAnswer(target *Record, delay time.Duration, done func()) {
	t, startedAt := p.table, p.ctx.Elapsed()
	p.ctx.After(delay, func() {
		if t.FindRecord(target.Peer) == target && target.IsProbed && target.ProbedAt <= startedAt {
			t.suspendInstance(target)
		}
		done()
	})
}

// CheckPair keeps a silent instance of node from hiding another. Standbys that query
// only each other's silent partners would otherwise never hear from each other.
//
// In a sparse mesh only the next leaders, which choose among the instances, probe for each call.
// Probes by all nodes in each slot would be most of the network's messages, and would delay the takeover.
func (p *Pairs) CheckPair(node types.NodeID) {
	t, now := p.table, p.ctx.Elapsed()
	if len(t.instances[node]) < 2 {
		return
	}
	preferred := t.FindPreferredRecord(node)
	isStale := preferred.ConfirmedAt == 0 || now-preferred.ConfirmedAt >= pairCheckSlots*p.ctx.Slot
	hidesVoter := slices.ContainsFunc(t.instances[node][1:], func(other *Record) bool { return other.Role.CanVote() })
	switch {
	case t.Demand.IsSparse() && preferred.IsProbed:
		p.awaitAnswer(preferred, max(preferred.ProbedAt+t.Probes.GetTimeout()-now, 0), func() {})
	case t.Demand.NeedsAll() || (isStale && hidesVoter):
		p.CheckPreferred(node, func() {})
	}
}

// ProbePairs runs once per slot. A coming leader of a sparse mesh then knows of a silent instance when its standby
// asks to replace it, and need not wait for a probe of its own.
func (p *Pairs) ProbePairs() {
	if demand := p.table.Demand; demand.IsSparse() && demand.NeedsAll() {
		p.table.Probes.Probe(p.ListPairs()...)
	}
}

// refuseChallengers ends the challenges that began no later than the probe that
// answerer has just answered.
func (p *Pairs) refuseChallengers(answerer *Record, probedAt time.Duration) {
	for _, other := range p.table.instances[answerer.Peer.Node] {
		if waiting := other.challenge; other != answerer && waiting != nil && waiting.startedAt <= probedAt {
			other.challenge = nil
			waiting.refuse()
		}
	}
}

// ProbeOwnInstances probes each other instance of the own key once per probe timeout, and suspends the silent ones.
// It returns an upper bound on the time since each remaining instance last stated its role.
func (p *Pairs) ProbeOwnInstances() (maxRoleAge time.Duration) {
	t := p.table
	now, timeout := p.ctx.Elapsed(), p.getOwnInstanceTimeout()
	for _, other := range slices.Clone(t.instances[t.self.Node]) {
		if p.checkConnectionTimeout(other) {
			t.suspendInstance(other)
			continue
		}
		if !other.IsProbed && now-other.ConfirmedAt >= timeout {
			t.Probes.SendProbe(other)
		}
		maxRoleAge = max(maxRoleAge, now-other.ConfirmedAt)
	}
	return maxRoleAge
}

// getOwnInstanceTimeout limits the effect of congestion, because a takeover has a deadline. A wrong verdict
// only makes a standby request its registration, which leaders omit while they reach the registered instance.
func (p *Pairs) getOwnInstanceTimeout() time.Duration {
	if !p.table.hasIncarnations {
		return p.table.Probes.GetTimeout()
	}
	return min(p.table.Probes.GetTimeout(), max(p.tuning.MinProbeTimeout, maxOwnInstanceTimeout))
}

// checkConnectionTimeout samples the bytes received from other, and reports whether it has for too long neither
// answered a probe nor sent anything else. On a slow link, the answer waits behind the blocks of a sync.
func (p *Pairs) checkConnectionTimeout(other *Record) bool {
	t := p.table
	now, limit := p.ctx.Elapsed(), ownInstanceProbeTimeouts*p.getOwnInstanceTimeout()
	if other.height > t.height {
		limit = syncSourceProbeTimeouts * t.Probes.GetTimeout()
	}
	if receivedBytes := p.ctx.GetReceivedBytes(other.Peer); receivedBytes != other.receivedBytes {
		other.receivedBytes, other.receivedAt = receivedBytes, now
	}
	return t.Probes.IsUnanswered(other, limit) && now-other.receivedAt > limit
}

package peers

import (
	"slices"
	"time"

	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

const (
	// ownInstanceProbeTimeouts is the number of probe timeouts after which ProbeOwnInstances disconnects an instance.
	ownInstanceProbeTimeouts = 4
	// syncSourceProbeTimeouts replaces it for an instance with later blocks, which a takeover would need anyway.
	syncSourceProbeTimeouts = 40
)

// challenge is a message from an instance that is not preferred. It waits while
// the preferred instance is probed.
type challenge struct {
	startedAt      time.Duration
	accept, refuse func()
}

// CheckInstance calls accept if peer is the instance of its key to deal with. If
// another is preferred, it calls refuse once that one answers a fresh probe, or
// closes the silent connection and tries again. Only the latest message of an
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
			t.closeInstance(preferred)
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

// CheckPreferred probes the preferred instance of node, closes its connection
// unless it answers in time, and then calls done.
func (p *Pairs) CheckPreferred(node types.NodeID, done func()) {
	t := p.table
	preferred, probedAt := t.FindPreferredRecord(node), p.ctx.Elapsed()
	t.Probes.SendProbe(preferred)
	p.ctx.After(t.Probes.GetTimeout(), func() {
		if t.FindRecord(preferred.Peer) == preferred && preferred.IsProbed && preferred.ProbedAt <= probedAt {
			t.closeInstance(preferred)
		}
		done()
	})
}

// CheckPair keeps a silent instance of node from hiding another. Standbys that query
// only each other's silent partners would otherwise never hear from each other.
func (p *Pairs) CheckPair(node types.NodeID) {
	if len(p.table.instances[node]) > 1 {
		p.CheckPreferred(node, func() {})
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

// ProbeOwnInstances probes each other instance of the own key once per probe timeout, and disconnects the silent ones.
// It returns an upper bound on the time since each remaining instance last stated its role.
func (p *Pairs) ProbeOwnInstances() (maxRoleAge time.Duration) {
	t := p.table
	now, timeout := p.ctx.Elapsed(), t.Probes.GetTimeout()
	for _, other := range slices.Clone(t.instances[t.self.Node]) {
		if p.checkConnectionTimeout(other) {
			t.closeInstance(other)
			continue
		}
		if !other.IsProbed && now-other.ConfirmedAt >= timeout {
			t.Probes.SendProbe(other)
		}
		maxRoleAge = max(maxRoleAge, now-other.ConfirmedAt)
	}
	return maxRoleAge
}

// checkConnectionTimeout samples the bytes received from other, and reports whether it has for too long neither
// answered a probe nor sent anything else. On a slow link, the answer waits behind the blocks of a sync.
func (p *Pairs) checkConnectionTimeout(other *Record) bool {
	t := p.table
	now, limit := p.ctx.Elapsed(), ownInstanceProbeTimeouts*t.Probes.GetTimeout()
	if other.height > t.height {
		limit = syncSourceProbeTimeouts * t.Probes.GetTimeout()
	}
	if receivedBytes := p.ctx.GetReceivedBytes(other.Peer); receivedBytes != other.receivedBytes {
		other.receivedBytes, other.receivedAt = receivedBytes, now
	}
	return t.Probes.IsUnanswered(other, limit) && now-other.receivedAt > limit
}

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
func (t *Table) CheckInstance(peer wire.Peer, accept, refuse func()) {
	preferred, challenger := t.findPreferred(peer.Node), t.find(peer)
	switch {
	case peer == t.self || t.set.Find(peer.Node) == nil:
		accept()
	case t.IsSelf(peer.Node):
	case challenger == nil:
		// A relayed instance counts only while no other is connected, or if it is active and the preferred one is a standby.
		if reachable, isReachable := t.FindReachable(peer.Node); isReachable && reachable == peer {
			accept()
		} else if t.IsSilent(peer.Node) {
			t.closeInstance(preferred)
		} else if preferred != nil && !preferred.isProbed {
			t.sendProbe(preferred)
		}
	case challenger == preferred:
		accept()
	case challenger.challenge != nil:
		challenger.challenge.accept, challenger.challenge.refuse = accept, refuse
	default:
		started := &challenge{startedAt: t.ctx.Elapsed(), accept: accept, refuse: refuse}
		challenger.challenge = started
		t.checkPreferred(peer.Node, func() {
			if challenger.challenge == started {
				challenger.challenge = nil
				t.CheckInstance(peer, started.accept, started.refuse)
			}
		})
	}
}

// checkPreferred probes the preferred instance of node, closes its connection
// unless it answers in time, and then calls done.
func (t *Table) checkPreferred(node types.NodeID, done func()) {
	preferred, probedAt := t.findPreferred(node), t.ctx.Elapsed()
	t.sendProbe(preferred)
	t.ctx.After(t.getProbeTimeout(), func() {
		if t.find(preferred.peer) == preferred && preferred.isProbed && preferred.probedAt <= probedAt {
			t.closeInstance(preferred)
		}
		done()
	})
}

func (t *Table) closeInstance(silent *instance) {
	t.Remove(silent.peer)
	t.ctx.Disconnect(silent.peer)
}

// ProbeOwnInstances probes each other instance of the own key once per probe timeout, and disconnects the silent ones.
// It returns an upper bound on the time since each remaining instance last stated its role.
func (t *Table) ProbeOwnInstances() (maxRoleAge time.Duration) {
	now, timeout := t.ctx.Elapsed(), t.getProbeTimeout()
	for _, other := range slices.Clone(t.instances[t.self.Node]) {
		if t.checkConnectionTimeout(other) {
			t.closeInstance(other)
			continue
		}
		if !other.isProbed && now-other.confirmedAt >= timeout {
			t.sendProbe(other)
		}
		maxRoleAge = max(maxRoleAge, now-other.confirmedAt)
	}
	return maxRoleAge
}

// checkConnectionTimeout samples the bytes received from other, and reports whether it has for too long neither
// answered a probe nor sent anything else. On a slow link, the answer waits behind the blocks of a sync.
func (t *Table) checkConnectionTimeout(other *instance) bool {
	now, limit := t.ctx.Elapsed(), ownInstanceProbeTimeouts*t.getProbeTimeout()
	if other.height > t.height {
		limit = syncSourceProbeTimeouts * t.getProbeTimeout()
	}
	if receivedBytes := t.ctx.GetReceivedBytes(other.peer); receivedBytes != other.receivedBytes {
		other.receivedBytes, other.receivedAt = receivedBytes, now
	}
	return t.isUnanswered(other, limit) && now-other.receivedAt > limit
}

func (t *Table) hasPairs() bool { return len(t.connected) > len(t.instances) }

// CheckPair keeps a silent instance of node from hiding another. Standbys that query
// only each other's silent partners would otherwise never hear from each other.
func (t *Table) CheckPair(node types.NodeID) {
	if len(t.instances[node]) > 1 {
		t.checkPreferred(node, func() {})
	}
}

// refuseChallengers ends the challenges that began no later than the probe that
// answerer has just answered.
func (t *Table) refuseChallengers(answerer *instance, probedAt time.Duration) {
	for _, other := range t.instances[answerer.peer.Node] {
		if waiting := other.challenge; other != answerer && waiting != nil && waiting.startedAt <= probedAt {
			other.challenge = nil
			waiting.refuse()
		}
	}
}

// ListDuplicated returns the validators that run more than one instance.
func (t *Table) ListDuplicated() types.Bitmap {
	var duplicated types.Bitmap
	isSelfDuplicated := t.role == RoleStandby || (t.isRegistered && len(t.instances[t.self.Node]) > 0)
	if !t.hasPairs() && !isSelfDuplicated {
		return duplicated
	}
	for _, node := range t.byStake {
		if len(t.instances[node]) > 1 || (t.IsSelf(node) && isSelfDuplicated) {
			duplicated.Add(node)
		}
	}
	return duplicated
}

package peers

import (
	"slices"
	"time"

	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// Health is the failure detector's verdict on a validator. It is as recent as the last
// probe. Its limits follow the measured round trips, so that general overload is not
// mistaken for failures and answered with more traffic.
type Health uint8

// The verdicts, from best to worst.
const (
	// Healthy validators can lead, relay and serve.
	Healthy Health = iota
	// Slow validators say so, answer probes late, or have a probe open for that long.
	Slow
	// Behind validators were over one block behind when they last stated their height.
	Behind
	// Down validators are disconnected, do not vote, or have let a probe time out.
	Down
)

func (h Health) String() string { return [...]string{"healthy", "slow", "behind", "down"}[h] }

// GetHealth returns the verdict on the preferred instance of node, by the better of the direct
// and the relayed path. A validator that is not observed is Healthy if recent blocks have its vote.
func (t *Table) GetHealth(node types.NodeID) Health {
	health := t.getObservedHealth(node)
	if health == Down && !t.silentVoters.Has(node) && !t.IsObserved(node) && t.getStake(node) > 0 {
		return Healthy
	}
	return health
}

func (t *Table) getObservedHealth(node types.NodeID) Health {
	if t.IsSelf(node) {
		return t.assessInstance(&instance{role: t.role})
	}
	direct := t.findDirectInstance(node)
	health := t.assessInstance(direct)
	if health != Healthy && t.isOverdue(direct) {
		return min(health, t.router.getHealth(node))
	}
	return health
}

func (t *Table) assessInstance(target *instance) Health {
	switch {
	case target == nil || !target.role.CanVote() || t.isUnanswered(target, t.getProbeTimeout()):
		return Down
	case target.isBehind:
		return Behind
	case !target.isProbed && !target.wasLate && !target.isSlow && target.roundTrip <= t.tuning.SlowMargin:
		return Healthy // The common case needs no clock.
	}
	limit := t.getSlowRoundTrip(target)
	answersLate := target.wasLate || (target.roundTrip > limit && t.hasRecentSample(target))
	// If all disks are slow, as on a shared one, no validator is better than another.
	hasSlowerDisk := target.isSlow && !t.isSlow
	if hasSlowerDisk || answersLate || t.isUnanswered(target, limit) {
		return Slow
	}
	return Healthy
}

// getSlowRoundTrip does not count the distance of a remote validator against it.
func (t *Table) getSlowRoundTrip(target *instance) time.Duration {
	estimate := t.estimateNetwork()
	return t.tuning.SlowMargin + 2*max(estimate.propagation, target.minRoundTrip) + 3*estimate.queueing
}

func (t *Table) getProbeTimeout() time.Duration {
	return max(t.tuning.MinProbeTimeout, time.Duration(t.tuning.ProbeTimeoutRoundTrips)*t.TypicalRoundTrip())
}

func (t *Table) isUnanswered(target *instance, limit time.Duration) bool {
	return target.isProbed && t.ctx.Elapsed()-target.probedAt > limit
}

// GetSilence returns for how long a connected validator that votes has left a probe
// unanswered, and zero for any other.
func (t *Table) GetSilence(node types.NodeID) time.Duration {
	if preferred := t.findPreferred(node); preferred != nil && preferred.role.CanVote() && preferred.isProbed {
		return t.ctx.Elapsed() - preferred.probedAt
	}
	return 0
}

// ListValidators returns the validators whose health is worst or better.
func (t *Table) ListValidators(worst Health) types.Bitmap {
	var validators types.Bitmap
	for _, node := range t.byStake {
		if t.GetHealth(node) <= worst {
			validators.Add(node)
		}
	}
	return validators
}

// SampleLive returns up to count random instances that are not silent, the healthiest
// first. The last ones may be observers.
func (t *Table) SampleLive(count int) []wire.Peer {
	var byHealth [Down + 1][]wire.Peer
	probeTimeout := t.getProbeTimeout()
	for _, index := range t.ctx.Random().Perm(len(t.connected)) {
		candidate := t.connected[index]
		if len(byHealth[Healthy]) == count {
			break
		}
		if health := t.assessInstance(candidate); !t.isUnanswered(candidate, probeTimeout) {
			byHealth[health] = append(byHealth[health], candidate.peer)
		}
	}
	sample := slices.Concat(byHealth[:]...)
	return sample[:min(len(sample), count)]
}

// IsSilent reports whether node is connected, but its answer to a probe is long overdue.
func (t *Table) IsSilent(node types.NodeID) bool {
	preferred := t.findPreferred(node)
	return preferred != nil && t.isInstanceSilent(preferred)
}

// ListSilent returns the connected instances whose answer to a probe is long overdue.
func (t *Table) ListSilent() (silent []wire.Peer) {
	for _, candidate := range t.connected {
		if candidate.isProbed && t.isInstanceSilent(candidate) {
			silent = append(silent, candidate.peer)
		}
	}
	return silent
}

// HasHaltedPeer reports whether a connected instance claims that a fork has halted it.
func (t *Table) HasHaltedPeer() bool {
	return slices.ContainsFunc(t.connected, func(candidate *instance) bool { return candidate.role == RoleHalted })
}

// IsQuorumVoting reports whether the validators that are not Down form a quorum.
func (t *Table) IsQuorumVoting() bool {
	return t.set != nil && t.set.IsQuorum(t.EstimateStake(t.ListVoting()))
}

// HasMoreVotingThanHaltedStake compares the other validators that are not Down with those that claim a halt.
func (t *Table) HasMoreVotingThanHaltedStake() bool {
	voting := slices.DeleteFunc(slices.Collect(t.ListVoting().All()), t.IsSelf)
	halted := t.listConnectedValidators(func(other *instance) bool { return other.role == RoleHalted })
	return t.set != nil && t.EstimateStake(types.NewBitmap(voting...)) > t.EstimateStake(types.NewBitmap(halted...))
}

// GetHaltedHeight returns the greatest height that a connected instance claims together with a halt, or 0.
func (t *Table) GetHaltedHeight() (height uint64) {
	for _, candidate := range t.connected {
		if candidate.role == RoleHalted {
			height = max(height, candidate.height)
		}
	}
	return height
}

package peers

import (
	"slices"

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

// Detector is the failure detector.
type Detector struct{ component }

// GetHealth returns the verdict on the preferred instance of node, by the better of the direct
// and the relayed path. A validator that is not observed is Healthy if recent blocks have its vote.
func (d *Detector) GetHealth(node types.NodeID) Health {
	health, coverage := d.getObservedHealth(node), d.table.Coverage
	if health == Down && !coverage.silentVoters.Has(node) && !coverage.IsObserved(node) && d.table.GetStake(node) > 0 {
		return Healthy
	}
	return health
}

func (d *Detector) getObservedHealth(node types.NodeID) Health {
	t := d.table
	if t.IsSelf(node) {
		return d.assessInstance(&Record{Role: t.role})
	}
	direct := t.Routes.FindDirectRecord(node)
	health := d.assessInstance(direct)
	if health != Healthy && t.Probes.IsOverdue(direct) {
		return min(health, t.Routes.GetHealth(node))
	}
	return health
}

func (d *Detector) assessInstance(target *Record) Health {
	t := d.table
	switch {
	case target == nil || !target.Role.CanVote() || t.Probes.IsUnanswered(target, t.Probes.GetTimeout()):
		return Down
	case target.isBehind:
		return Behind
	case !target.IsProbed && !target.wasLate && !target.isSlow && target.roundTrip <= d.tuning.SlowMargin:
		return Healthy // The common case needs no clock.
	}
	limit := t.Timing.getSlowRoundTrip(target)
	answersLate := target.wasLate || (target.roundTrip > limit && t.Timing.hasRecentSample(target))
	// If all disks are slow, as on a shared one, no validator is better than another.
	hasSlowerDisk := target.isSlow && !t.isSlow
	if hasSlowerDisk || answersLate || t.Probes.IsUnanswered(target, limit) {
		return Slow
	}
	return Healthy
}

// AssessRelayed returns the verdict on an instance that answers through relays, which may not carry bulk data.
func (d *Detector) AssessRelayed(target *Record, carriesBulk bool) Health {
	switch probes := d.table.Probes; {
	case !target.Role.CanVote() || probes.IsUnanswered(target, probes.GetTimeout()):
		return Down
	case target.isBehind:
		return Behind
	case !carriesBulk || (target.isSlow && !d.table.isSlow):
		return Slow
	default:
		return Healthy
	}
}

// ListValidators returns the validators whose health is worst or better.
func (d *Detector) ListValidators(worst Health) types.Bitmap {
	var validators types.Bitmap
	for _, node := range d.table.byStake {
		if d.GetHealth(node) <= worst {
			validators.Add(node)
		}
	}
	return validators
}

// ListSlowSigners returns the Slow validators that report a slow disk or host themselves.
func (d *Detector) ListSlowSigners() (slow types.Bitmap) {
	for _, node := range d.table.byStake {
		if direct := d.table.Routes.FindDirectRecord(node); direct != nil && direct.isSlow && d.GetHealth(node) == Slow {
			slow.Add(node)
		}
	}
	return slow
}

// ListAnswering returns this process's validator, and those that are connected and not silent.
func (d *Detector) ListAnswering() (answering types.Bitmap) {
	for _, node := range d.table.byStake {
		if d.table.Probes.IsAnswering(node) {
			answering.Add(node)
		}
	}
	return answering
}

// ListVoting returns the validators that the node has itself found not to be Down.
func (d *Detector) ListVoting() (voting types.Bitmap) {
	for _, node := range d.table.byStake {
		if d.getObservedHealth(node) != Down {
			voting.Add(node)
		}
	}
	return voting
}

// IsQuorumVoting reports whether the validators that are not Down form a quorum.
func (d *Detector) IsQuorumVoting() bool {
	return d.table.set != nil && d.table.set.IsQuorum(d.table.Coverage.EstimateStake(d.ListVoting()))
}

// IsQuorumResponsive reports whether the process and the validators that answer are a quorum.
func (d *Detector) IsQuorumResponsive() bool {
	return d.table.set != nil && d.table.set.IsQuorum(d.table.Coverage.EstimateVotingStake(d.ListAnswering()))
}

// SampleLive returns up to count random instances that are not silent, the healthiest
// first. The last ones may be observers.
func (d *Detector) SampleLive(count int) []wire.Peer {
	t := d.table
	var byHealth [Down + 1][]wire.Peer
	probeTimeout := t.Probes.GetTimeout()
	for _, index := range d.ctx.Random().Perm(len(t.connected)) {
		candidate := t.connected[index]
		if len(byHealth[Healthy]) == count {
			break
		}
		if health := d.assessInstance(candidate); !t.Probes.IsUnanswered(candidate, probeTimeout) {
			byHealth[health] = append(byHealth[health], candidate.Peer)
		}
	}
	sample := slices.Concat(byHealth[:]...)
	return sample[:min(len(sample), count)]
}

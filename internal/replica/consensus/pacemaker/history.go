package pacemaker

import (
	"time"

	"marlowe.example/marrow/internal/base/backoff"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/types"
)

// history is what earlier views have shown about the network.
type history struct {
	// scale multiplies the limits.
	scale float64
	// failedViewCount counts the views that were left since the last finalized block.
	failedViewCount int
	// lastOutdatedView is the last view whose timeout had cause.isOutdated, or zero.
	lastOutdatedView types.View
	// leaderFailureCount counts the suspensions of the current leader in its consecutive views without finality.
	leaderFailureCount int
	// pausedUntil is the earliest time of a timeout, for a block with certificateCount certificates.
	certificateCount int
	pausedUntil      time.Duration
}

func (h *history) scaleLimit(limit time.Duration) time.Duration {
	return time.Duration(float64(limit) * h.scale)
}

// recordCertificateCount paces the justifications of one block. Each takes a view change, and so the
// timeout of a validator that has approved the previous one.
func (p *Pacemaker) recordCertificateCount(in Input) {
	h := &p.history
	if in.CertificateCount == h.certificateCount {
		return
	}
	h.certificateCount, h.pausedUntil = in.CertificateCount, 0
	if excessCount := in.CertificateCount - p.tuning.UnpacedCertificates; excessCount >= 0 {
		policy := backoff.Policy{Initial: p.tuning.IdleLimit, Max: backoff.Unlimited}
		h.pausedUntil = in.Now + policy.GetDelay(excessCount/p.tuning.CertificatesPerDoubling)
	}
}

// recordOutcome runs on leaving a view. That takes a quorum, so a halt changes nothing.
func (p *Pacemaker) recordOutcome(now time.Duration) {
	h, view := &p.history, &p.view
	if view.hasFinality {
		p.detector.RecordSuccess(view.Leader, peers.DutyLead)
		h.failedViewCount, h.leaderFailureCount = 0, 0
		neededScale := max(h.scale*p.tuning.ScaleDecay, view.usage*p.tuning.ScaleGrowth, 1)
		maxScale := max(h.scale, p.tuning.MaxScaleWithFinality)
		if view.isCongested {
			maxScale = p.tuning.MaxScale
		}
		h.scale = min(neededScale, maxScale)
		return
	}
	h.failedViewCount++
	if view.timeout != nil && view.timeout.isOutdated {
		h.lastOutdatedView = view.View
	}
	isLeaderDown := p.detector.GetDutyHealth(view.Leader, peers.DutyLead) == peers.Down
	// A view change is one round of signatures, like each step of a view. A much longer
	// one measures a halt instead.
	if view.timeout != nil && now-view.timeout.startedAt < p.tuning.StallDuration {
		usage := float64(now-view.timeout.startedAt) / float64(p.tuning.IdleLimit)
		// A quick view change without congestion shows that an earlier overload has ended.
		if isLeaderDown && !view.isCongested && usage*p.tuning.ScaleGrowth < 1 && h.scale >= p.tuning.OverloadScale {
			h.scale = max(h.scale*p.tuning.ScaleDecay, p.tuning.OverloadScale)
			return
		}
		h.scale = max(h.scale, min(usage*p.tuning.ScaleGrowth, p.tuning.MaxMeasuredScale))
	}
	hasFailed := view.timeout != nil && (view.timeout.isLate || view.timeout.isRefusal)
	// Higher limits would only postpone the verdict on the next silent leader.
	wasSilent := isLeaderDown && !view.hasProgress
	if !hasFailed || wasSilent || p.assessLeader(view.Leader) >= peers.Behind {
		return
	}
	// A leader that fails again may be faulty, which says nothing about the network.
	if view.timeout.isLate && (view.isCongested || p.detector.CountFailures(view.Leader, peers.DutyLead) == 0) {
		h.scale = min(h.scale*p.tuning.ScaleGrowth, p.tuning.MaxScale)
	}
	if !view.isCongested {
		p.detector.RecordFailure(view.Leader, peers.DutyLead)
		h.leaderFailureCount++
	}
}

// hasLeaderFailedRepeatedly reports whether the leader has failed two views since another validator led. The
// detector forgives all leaders once they exceed a third of the stake, so this cannot end every view.
func (p *Pacemaker) hasLeaderFailedRepeatedly() bool {
	const minFailureCount = 2
	return min(p.history.leaderFailureCount, p.detector.CountFailures(p.view.Leader, peers.DutyLead)) >= minFailureCount
}

// assessLeader corrects the detector's verdict by the scale, which follows a sudden overload
// sooner than the detector's round trips do.
func (p *Pacemaker) assessLeader(node types.NodeID) peers.Health {
	health, silence := p.detector.GetDutyHealth(node, peers.DutyLead), p.detector.GetSilence(node)
	mayStillAnswer := silence > 0 && silence < p.history.scaleLimit(2*p.tuning.IdleLimit)-p.tuning.IdleLimit
	if health == peers.Down && mayStillAnswer {
		return peers.Slow
	}
	return health
}

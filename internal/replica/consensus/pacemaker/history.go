package pacemaker

import (
	"time"

	"marlowe.example/marrow/internal/base/backoff"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/types"
)

// history is what earlier views have shown about the network.
type history struct {
	// scale multiplies the limits. It grows with each late leader, and so with any outage.
	scale float64
	// measuredScale is the part of scale that the last block, the last view change or the lag has needed.
	measuredScale float64
	// earlyTimeoutCount counts the views that ended for an early reason, up to lastEarlyView. A finalized
	// block resets it, and so do FullLimitViewInterval other views in a row.
	earlyTimeoutCount int
	lastEarlyView     types.View
	// silentSite is that of a leader since the last finalized block, if no validator there has answered.
	silentSite peers.Landmark
	// pausedUntil is the earliest time of a timeout, for a block with certificateCount certificates.
	certificateCount int
	pausedUntil      time.Duration
}

func (h *history) scaleLimit(limit time.Duration) time.Duration {
	return time.Duration(float64(limit) * h.scale)
}

func (h *history) scaleByMeasurement(limit time.Duration) time.Duration {
	return time.Duration(float64(limit) * h.measuredScale)
}

func (h *history) recordMeasurement(scale float64) {
	h.measuredScale, h.scale = max(scale, 1), max(h.scale, scale, 1)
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
	h, view, timeout := &p.history, &p.view, p.view.timeout
	if view.hasFinality {
		p.detector.RecordSuccess(view.Leader, peers.DutyLead)
		maxScale := max(h.scale, p.tuning.MaxScaleWithFinality)
		if view.isCongested {
			maxScale = p.tuning.MaxScale
		}
		h.scale, h.earlyTimeoutCount, h.silentSite = h.scale*p.tuning.ScaleDecay, 0, peers.NoLandmark
		h.recordMeasurement(min(view.usage*p.tuning.ScaleGrowth, maxScale))
		return
	}
	if uint64(view.View-h.lastEarlyView) >= p.tuning.FullLimitViewInterval {
		h.earlyTimeoutCount = 0
	}
	if timeout == nil {
		return
	}
	if timeout.reason.isEarly() {
		h.earlyTimeoutCount, h.lastEarlyView = h.earlyTimeoutCount+1, view.View
	}
	// A view change is one round of signatures, like each step of a view. A much longer one measures a halt instead.
	if duration := now - timeout.startedAt; duration < p.tuning.StallDuration && !p.hasAwaitedRestart() {
		usage := float64(duration) / float64(p.tuning.IdleLimit)
		h.recordMeasurement(min(usage*p.tuning.ScaleGrowth, p.tuning.MaxMeasuredScale))
	}
	if !timeout.reason.isLeaderFault() || p.hasLeaderStopped() {
		return
	}
	// A leader that fails again may be faulty, which says nothing about the network.
	if timeout.reason.isDeadline() && (view.isCongested || p.detector.CountFailures(view.Leader, peers.DutyLead) == 0) {
		h.scale = min(h.scale*p.tuning.ScaleGrowth, p.tuning.MaxScale)
	}
	if !view.isCongested {
		p.detector.RecordFailure(view.Leader, peers.DutyLead)
	}
}

// listStopped omits the validators that are only silent, which a slow network can explain.
func (p *Pacemaker) listStopped() (stopped types.Bitmap) {
	for node := range p.view.Set.Indexes().Subtract(p.detector.ListValidators(peers.Behind)).All() {
		if p.detector.GetSilence(node) == 0 {
			stopped.Add(node)
		}
	}
	return stopped
}

// hasAwaitedRestart reports whether a validator has returned during the view change. That then says nothing about the network.
func (p *Pacemaker) hasAwaitedRestart() bool {
	stopped := p.view.timeout.stopped
	return !p.view.isCongested && stopped.Count() > 0 && stopped.Intersect(p.detector.ListValidators(peers.Behind)).Count() > 0
}

// hasLeaderStopped reports whether an outage explains the view's failure. Higher limits would
// then only postpone the verdict on the next leader.
func (p *Pacemaker) hasLeaderStopped() bool {
	leader := p.view.Leader
	isUnanswered := p.detector.GetSilence(leader) > p.getAnswerLimit()
	return p.assessLeader(leader) >= peers.Behind || (isUnanswered && (!p.view.isCongested || !p.view.hasProgress))
}

// assessLeader corrects the detector's verdict by the measured scale, which follows a sudden overload
// sooner than the detector's round trips do.
func (p *Pacemaker) assessLeader(node types.NodeID) peers.Health {
	health, silence := p.detector.GetDutyHealth(node, peers.DutyLead), p.detector.GetSilence(node)
	mayStillAnswer := silence > 0 && silence < p.history.scaleByMeasurement(2*p.tuning.IdleLimit)-p.tuning.IdleLimit
	if health == peers.Down && mayStillAnswer {
		return peers.Slow
	}
	return health
}

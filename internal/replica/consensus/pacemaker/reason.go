package pacemaker

import (
	"time"

	"marlowe.example/marrow/internal/replica/peers"
)

// Reason is why a validator times out a view.
type Reason uint8

// The reasons before ReasonSlow always apply. The others only save time and can be wrong, so
// they share one budget.
const (
	ReasonNone Reason = iota
	ReasonSkipped
	ReasonRefused
	ReasonSilent
	ReasonLate
	ReasonUnavailable
	ReasonSlow
	ReasonSiteSilent
	ReasonOmitsBatches
	ReasonOutdated
)

func (r Reason) String() string {
	return [...]string{
		ReasonNone:         "",
		ReasonSkipped:      "the view can have no block",
		ReasonRefused:      "the leader's block was refused",
		ReasonSilent:       "the leader makes no progress",
		ReasonLate:         "the leader has not finalized in time",
		ReasonUnavailable:  "the leader is down or behind",
		ReasonSlow:         "the leader is slow",
		ReasonSiteSilent:   "the leader's site does not answer",
		ReasonOmitsBatches: "the leader omits waiting batches",
		ReasonOutdated:     "the proposal's source is outdated",
	}[r]
}

func (r Reason) isEarly() bool { return r >= ReasonSlow }

func (r Reason) isDeadline() bool { return r == ReasonSilent || r == ReasonLate }

func (r Reason) blamesLeader() bool {
	return r.isDeadline() || r == ReasonRefused || r == ReasonOmitsBatches
}

func (p *Pacemaker) findReason(in Input) Reason {
	view, health := &p.view, p.assessLeader(p.view.Leader)
	silentAt, lateAt := p.getDeadlines(in.Now)
	hasWaitedForPermit := in.Now >= view.enteredAt+max(p.tuning.PermitWait, p.history.scaleLimit(p.tuning.IdleLimit))
	isProgressing := view.hasProgress && in.Now < p.getProbeTime()
	switch {
	case in.MustSkip, p.isWaitingForPermit(in) && hasWaitedForPermit:
		return ReasonSkipped
	case view.reported == ReasonRefused:
		return ReasonRefused
	case health >= peers.Behind && !isProgressing:
		return ReasonUnavailable
	case in.Now >= silentAt:
		return ReasonSilent
	case in.Now >= lateAt:
		return ReasonLate
	case !p.allowsEarlyTimeout():
		return ReasonNone
	case in.IsProposalOutdated && p.hasMissedQuorum(in.Now):
		return ReasonOutdated
	case p.isAtSilentSite(view.Leader):
		return ReasonSiteSilent
	case p.isSlowBeforeSeal(in.Now):
		return ReasonSlow
	}
	return view.reported
}

// allowsEarlyTimeout is the budget. Under overload every leader looks slow, and a view change takes as long as
// a block. Once the budget is spent, all validators spare the same views, so wrong verdicts cannot end them all.
func (p *Pacemaker) allowsEarlyTimeout() bool {
	isOverloaded := p.view.isCongested || p.history.measuredScale >= p.tuning.OverloadScale
	isSpared := uint64(p.view.View)%p.tuning.FullLimitViewInterval == 0
	return !isOverloaded && (p.history.earlyTimeoutCount < p.tuning.MaxEarlyTimeouts || !isSpared)
}

// isSlowBeforeSeal reports whether the leader is slow or suspended, while another could still seal as early.
// If leading is too much for any host, each leader looks slow. So in a stall it takes two failures, or limits
// that an outage has raised.
func (p *Pacemaker) isSlowBeforeSeal(now time.Duration) bool {
	view := &p.view
	if view.hasProgress && (view.hasProposal || now >= view.SealAt-p.tuning.IdleLimit) {
		return false
	}
	if h := &p.history; p.IsStalled(now) && p.detector.CountFailures(view.Leader, peers.DutyLead) < 2 {
		return h.scale >= p.tuning.OverloadScale*h.measuredScale && p.detector.GetHealth(view.Leader) >= peers.Slow
	}
	return p.assessLeader(view.Leader) == peers.Slow
}

// hasMissedQuorum reports whether signatures are overdue by the unscaled limit.
func (p *Pacemaker) hasMissedQuorum(now time.Duration) bool {
	idleFrom, _ := p.getTimerStarts()
	return now >= idleFrom+p.tuning.IdleLimit+2*p.detector.TypicalRoundTrip()
}

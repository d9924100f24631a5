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
	ReasonNoQuorum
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
		ReasonNoQuorum:     "the proposal lacks a quorum",
	}[r]
}

func (r Reason) isEarly() bool { return r >= ReasonSlow }

func (r Reason) isDeadline() bool { return r == ReasonSilent || r == ReasonLate }

func (r Reason) isLeaderFault() bool {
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
	case p.hasEarlyTimeoutBudget() && p.isAtSilentSite(view.Leader):
		return ReasonSiteSilent // Congestion would not silence one site only.
	case !p.hasEarlyTimeoutBudget() || p.isOverloaded() || view.needsSlowSigner:
		return ReasonNone
	case p.hasMissedQuorum(in):
		return ReasonNoQuorum
	case p.isSlowBeforeSeal(in.Now):
		return ReasonSlow
	}
	return view.reported
}

// hasEarlyTimeoutBudget is false in the same views at all validators that have spent it, so that
// wrong verdicts cannot end every view.
func (p *Pacemaker) hasEarlyTimeoutBudget() bool {
	hasFullLimit := uint64(p.view.View)%p.tuning.FullLimitViewInterval == 0
	return p.history.earlyTimeoutCount < p.tuning.MaxEarlyTimeouts || !hasFullLimit
}

// isOverloaded reports whether every leader would look slow, and a view change take as long as a block.
func (p *Pacemaker) isOverloaded() bool {
	return p.view.isCongested || p.view.diskDelay > 0 || p.history.measuredScale >= p.tuning.OverloadScale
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

// hasMissedQuorum ignores the scale that an outage has left. Once the block is executed, each step is
// one round of signatures, and view changes have measured those.
func (p *Pacemaker) hasMissedQuorum(in Input) bool {
	idleFrom, _ := p.getTimerStarts()
	silence := in.Now - idleFrom - 2*p.detector.TypicalRoundTrip()
	if in.IsProposalOutdated {
		return silence >= p.tuning.IdleLimit
	}
	return in.IsProposalExecuted && float64(silence) >= p.tuning.OverloadScale*float64(p.tuning.IdleLimit)
}

// Package pacemaker decides when a validator gives up on a view, and whom it tells
// (rule 7 of docs/protocol.md). It is a state machine with no effects or clock: events
// carry the elapsed time, and Advance returns the actions that are due.
package pacemaker

import (
	"cmp"
	"time"

	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/schedule"
	"marlowe.example/marrow/internal/replica/tuning"
	"marlowe.example/marrow/types"
)

// Detector is the failure detector.
type Detector interface {
	GetDutyHealth(node types.NodeID, duty peers.Duty) peers.Health
	CountFailures(node types.NodeID, duty peers.Duty) int
	RecordFailure(node types.NodeID, duty peers.Duty)
	RecordSuccess(node types.NodeID, duty peers.Duty)
	ListValidators(worst peers.Health) types.Bitmap
	GetSilence(node types.NodeID) time.Duration
	TypicalRoundTrip() time.Duration
	IsCongested() bool
	ListByStake() []types.NodeID
}

// Input is the state of a validator that can vote, when Advance is called.
type Input struct {
	Now time.Duration
	// MustSkip says that the current view can have no block, as under rule 10.
	MustSkip bool
	// MayLackPermit says that a correct leader may be waiting for validators that complete a permit (rule 13).
	MayLackPermit bool
	// IsProposalOutdated says that the view's proposal has no permit, and a later source than its own has one.
	IsProposalOutdated bool
	// CertificateCount is the number of certificates on the highest justified block.
	CertificateCount int
	// Lag is that of the own loop. A host that starves it probably runs leaders too.
	Lag time.Duration
}

// Actions are what the caller must do after Advance.
type Actions struct {
	// Probes are the validators to probe.
	Probes []types.NodeID
	// Sign asks for the current view's timeout, which goes to HandleSignature.
	Sign bool
	// Share, unless nil, is sent to Recipients.
	Share      *bls.Share
	Recipients []types.NodeID
	// AdvanceBy is the time of the next timer.
	AdvanceBy time.Duration
}

// Pacemaker holds the timers of the current view, and what earlier views have shown.
type Pacemaker struct {
	tuning   *tuning.Views
	detector Detector
	view     viewState
	history  history

	finalizedAt  time.Duration
	timeoutCount uint64
}

type viewState struct {
	schedule.Turn
	enteredAt, progressAt                 time.Duration
	hasProgress, hasProposal, hasFinality bool
	// usage is the largest share of an unscaled limit that the view has needed.
	usage float64
	// isCongested says that the detector has reported congestion during the view.
	isCongested bool
	// hasProbed refers to the next leaders.
	hasProbed  bool
	probeRound probeRoundState

	// refusal and complaint are the reasons given to Refuse and ReportSlowLeader.
	refusal, complaint string
	// timeout is nil until the validator times out.
	timeout *timeoutState
}

type timeoutState struct {
	cause
	startedAt, repeatAt time.Duration
	share               *bls.Share
	sendCount           int
	// resendAt is when each recipient so far may get the timeout again.
	resendAt map[types.NodeID]time.Duration
}

// cause is why a validator times out.
type cause struct {
	reason string
	// isLate means that a limit has passed, and isRefusal that the leader's block was refused.
	isLate, isRefusal bool
	// isOutdated means that Input.IsProposalOutdated has shortened the view.
	isOutdated bool
}

// New returns a pacemaker. EnterView must precede other calls.
func New(values *tuning.Views, detector Detector) *Pacemaker {
	return &Pacemaker{tuning: values, detector: detector, history: history{scale: 1}}
}

// EnterView leaves the current view and starts the timers of turn.
func (p *Pacemaker) EnterView(now time.Duration, turn schedule.Turn) {
	if p.view.Schedule != nil {
		p.recordOutcome(now)
	}
	if turn.Leader != p.view.Leader {
		p.history.leaderFailureCount = 0
	}
	p.view = viewState{Turn: turn, enteredAt: now, progressAt: now}
}

// RecordFinality records that a block has become final.
func (p *Pacemaker) RecordFinality(now time.Duration) { p.finalizedAt, p.view.hasFinality = now, true }

// RecordProgress records a new message from the leader of view.
func (p *Pacemaker) RecordProgress(now time.Duration, view types.View) {
	if view == p.view.View {
		p.measureUsage(now)
		p.view.progressAt, p.view.hasProgress = now, true
	}
}

// RecordProposal records that the leader of view has sealed its block.
func (p *Pacemaker) RecordProposal(now time.Duration, view types.View) {
	p.RecordProgress(now, view)
	p.view.hasProposal = p.view.hasProposal || view == p.view.View
}

// Refuse gives up on view for reason. The validator still signs in it.
func (p *Pacemaker) Refuse(view types.View, reason string) {
	if view == p.view.View {
		p.view.refusal = cmp.Or(p.view.refusal, reason)
	}
}

// ReportSlowLeader is like Refuse for a leader that is only too slow. It has no effect under overload.
func (p *Pacemaker) ReportSlowLeader(view types.View, reason string) {
	if view == p.view.View {
		p.view.complaint = cmp.Or(p.view.complaint, reason)
	}
}

// HandleSignature takes the signed timeout of view.
func (p *Pacemaker) HandleSignature(view types.View, share *bls.Share) {
	if view == p.view.View {
		p.view.timeout.share = share
	}
}

// Advance returns the actions that are due.
func (p *Pacemaker) Advance(in Input) Actions {
	p.view.isCongested = p.view.isCongested || p.detector.IsCongested()
	p.history.scale = max(p.history.scale, min(float64(in.Lag)/float64(p.tuning.LagPerScale), p.tuning.MaxLagScale))
	if p.recordCertificateCount(in); p.view.timeout != nil {
		return p.repeatTimeout(in)
	}
	if in.Now < p.history.pausedUntil {
		return Actions{AdvanceBy: p.history.pausedUntil}
	}
	if p.isWaitingForPermit(in) {
		p.view.progressAt, p.view.SealAt = in.Now, max(p.view.SealAt, in.Now)
	}
	p.measureUsage(in.Now)
	idleAt, lateAt := p.getDeadlines()
	actions := Actions{AdvanceBy: min(idleAt, lateAt)}
	// A leader that misses one segment may have failed together with its successors.
	if probeAt := p.getProbeTime(); !p.view.hasProbed && (in.Now >= probeAt || p.isWaitingForPermit(in)) {
		p.view.hasProbed, actions.Probes = true, p.listLeaders(p.view.View)
	} else if !p.view.hasProbed {
		actions.AdvanceBy = min(actions.AdvanceBy, probeAt)
	}
	if found := p.findCause(in); found.reason != "" {
		p.view.timeout = &timeoutState{cause: found, startedAt: in.Now, resendAt: map[types.NodeID]time.Duration{}}
		p.timeoutCount++
		actions.Sign, actions.AdvanceBy = true, in.Now+p.tuning.StallDuration
	}
	return actions
}

// isWaitingForPermit reports whether the leader's silence is no sign of a failure or of a slow network.
func (p *Pacemaker) isWaitingForPermit(in Input) bool { return in.MayLackPermit && !p.view.hasProgress }

// getTimerStarts returns when the limits on the leader's silence and on the end of the
// view begin to run. A sealed block gets each limit once more, because no segments come
// then, and a view change would discard more.
func (p *Pacemaker) getTimerStarts() (idleFrom, lateFrom time.Duration) {
	if p.view.hasProposal {
		return p.view.progressAt + p.tuning.IdleLimit, p.view.SealAt + p.tuning.LateLimit
	}
	return p.view.progressAt, p.view.SealAt
}

func (p *Pacemaker) getDeadlines() (idleAt, lateAt time.Duration) {
	idleFrom, lateFrom := p.getTimerStarts()
	return idleFrom + p.history.scaleLimit(p.tuning.IdleLimit), lateFrom + p.history.scaleLimit(p.tuning.LateLimit)
}

func (p *Pacemaker) getProbeTime() time.Duration {
	idleFrom, _ := p.getTimerStarts()
	return idleFrom + p.history.scaleLimit(p.tuning.LeaderProbeDelay)
}

func (p *Pacemaker) measureUsage(now time.Duration) {
	idleFrom, lateFrom := p.getTimerStarts()
	idleUsage := float64(now-idleFrom) / float64(p.tuning.IdleLimit)
	lateUsage := float64(now-lateFrom) / float64(p.tuning.LateLimit)
	p.view.usage = max(p.view.usage, idleUsage, lateUsage)
}

func (p *Pacemaker) findCause(in Input) cause {
	view, health := &p.view, p.assessLeader(p.view.Leader)
	idleAt, lateAt := p.getDeadlines()
	isProgressing := view.hasProgress && in.Now < p.getProbeTime()
	isEarly := !view.hasProgress || (!view.hasProposal && in.Now < view.SealAt-p.tuning.IdleLimit)
	// Under overload every leader looks slow, and a view change takes as long as a block.
	isCheapToReplace := p.history.scale < p.tuning.OverloadScale && !view.isCongested
	switch {
	case in.MustSkip:
		return cause{reason: "the view is skipped"}
	case view.refusal != "":
		return cause{reason: view.refusal, isRefusal: true}
	case p.isWaitingForPermit(in) && in.Now >= view.enteredAt+max(p.tuning.PermitWait, p.history.scaleLimit(p.tuning.IdleLimit)):
		return cause{reason: "the leader reaches too few validators for a permit"}
	case in.Now >= idleAt:
		return cause{reason: "the leader makes no progress", isLate: true}
	case in.Now >= lateAt:
		return cause{reason: "the leader has not finalized in time", isLate: true}
	case health >= peers.Behind && !isProgressing:
		return cause{reason: "the leader is " + health.String()}
	case in.IsProposalOutdated && (!p.hasRecentOutdatedView() || !p.isFullLimitView()) && p.hasMissedQuorum(in.Now):
		return cause{reason: "the proposal's source is outdated", isOutdated: true}
	case isEarly && !view.isCongested && p.hasLeaderFailedRepeatedly():
		return cause{reason: "the leader has failed its previous views"}
	case p.history.failedViewCount >= p.tuning.MaxOptionalViewChanges:
		return cause{}
	case view.complaint != "" && isCheapToReplace:
		return cause{reason: view.complaint, isRefusal: true}
	case health == peers.Slow && isEarly && isCheapToReplace && !p.IsStalled(in.Now):
		return cause{reason: "the leader is slow"}
	default:
		return cause{}
	}
}

// isFullLimitView selects some views, so that faulty validators cannot shorten all views of a slow network.
func (p *Pacemaker) isFullLimitView() bool {
	return uint64(p.view.View)%p.tuning.FullLimitViewInterval == 0
}

// hasRecentOutdatedView includes the previous view with full limits, so that two of those in a row are never shortened.
func (p *Pacemaker) hasRecentOutdatedView() bool {
	last := p.history.lastOutdatedView
	return last > 0 && uint64(p.view.View-last) <= p.tuning.FullLimitViewInterval
}

// hasMissedQuorum reports whether signatures are overdue by the unscaled limit, without congestion.
func (p *Pacemaker) hasMissedQuorum(now time.Duration) bool {
	idleFrom, _ := p.getTimerStarts()
	return !p.view.isCongested && now >= idleFrom+p.tuning.IdleLimit+2*p.detector.TypicalRoundTrip()
}

// IsStalled reports whether finality is overdue.
func (p *Pacemaker) IsStalled(now time.Duration) bool {
	return now-p.finalizedAt > p.tuning.StallDuration
}

// GetTimeoutReason returns why the validator has timed out the current view, or "".
func (p *Pacemaker) GetTimeoutReason() string {
	if p.view.timeout == nil {
		return ""
	}
	return p.view.timeout.reason
}

// CountTimeouts returns the number of views that the validator has timed out.
func (p *Pacemaker) CountTimeouts() uint64 { return p.timeoutCount }

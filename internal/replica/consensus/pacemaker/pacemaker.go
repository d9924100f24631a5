// Package pacemaker decides when a validator times out a view, and whom it tells
// (rule 7 of docs/view-changes.md). It is a state machine with no effects or clock: events
// carry the elapsed time, and Advance returns the actions that are due.
package pacemaker

import (
	"time"

	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/schedule"
	"marlowe.example/marrow/internal/replica/tuning"
	"marlowe.example/marrow/types"
)

// A step of a view waits for one signature behind one other write. A view has three signatures, after the
// writes of the parent's finality and of the view's proof.
const diskWaitsPerStep, diskWaitsPerView = 2, 6

// Detector is the failure detector.
type Detector interface {
	GetHealth(node types.NodeID) peers.Health
	GetDutyHealth(node types.NodeID, duty peers.Duty) peers.Health
	CountFailures(node types.NodeID, duty peers.Duty) int
	RecordFailure(node types.NodeID, duty peers.Duty)
	RecordSuccess(node types.NodeID, duty peers.Duty)
	ListValidators(worst peers.Health) types.Bitmap
	GetSilence(node types.NodeID) time.Duration
	HasAnsweredSince(node types.NodeID, since time.Duration) bool
	IsWideArea() bool
	GetLandmark(node types.NodeID) (landmark peers.Landmark, isKnown bool)
	SampleSite(node types.NodeID, count int) []types.NodeID
	TypicalRoundTrip() time.Duration
	IsCongested() bool
	ListByStake() []types.NodeID
}

// NewDetector returns the components of table that implement Detector.
func NewDetector(table *peers.Table) Detector {
	return struct {
		*peers.Table
		*peers.Detector
		*peers.Duties
		*peers.Probes
		*peers.Sites
		*peers.Timing
	}{table, table.Detector, table.Duties, table.Probes, table.Sites, table.Timing}
}

// Input is the state of a validator that can vote, when Advance is called.
type Input struct {
	Now time.Duration
	// MustSkip says that the current view can have no block, as under rule 10.
	MustSkip bool
	// MayLackPermit says that a correct leader may be waiting for validators that complete a permit (rule 13).
	MayLackPermit bool
	// NeedsSlowSigner says that every permit needs a slow validator, although a quorum may time out without it.
	NeedsSlowSigner bool
	// IsProposalOutdated says that the view's proposal has no permit, and a later source than its own has one.
	IsProposalOutdated bool
	// IsProposalExecuted says that the validator holds the proposal's block.
	IsProposalExecuted bool
	// CertificateCount is the number of certificates on the highest justified block.
	CertificateCount int
	// Lag is that of the own loop. A host that starves it probably runs leaders too.
	Lag time.Duration
	// DiskDelay is how long the own disk and digest store take for a signature, or zero unless they are slow.
	DiskDelay time.Duration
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
	// needsSlowSigner and diskDelay are those of the last Input.
	needsSlowSigner bool
	diskDelay       time.Duration
	// hasProbed refers to the next leaders.
	hasProbed  bool
	probeRound probeRoundState
	siteCheck  siteCheck

	// reported is the strongest reason given to ReportLeader, and detail describes it.
	reported Reason
	detail   string
	// timeout is nil until the validator times out.
	timeout *timeoutState
}

type timeoutState struct {
	reason              Reason
	startedAt, repeatAt time.Duration
	share               *bls.Share
	sendCount           int
	// stopped are the validators that have been disconnected, or unable to vote, since startedAt.
	stopped types.Bitmap
	// sentAt is when each recipient so far last got the timeout.
	sentAt map[types.NodeID]time.Duration
}

// New returns a pacemaker. EnterView must precede other calls.
func New(values *tuning.Views, detector Detector) *Pacemaker {
	return &Pacemaker{tuning: values, detector: detector, history: history{scale: 1, measuredScale: 1}}
}

// EnterView leaves the current view and starts the timers of turn.
func (p *Pacemaker) EnterView(now time.Duration, turn schedule.Turn) {
	if p.view.Schedule != nil {
		p.recordOutcome(now)
	}
	p.view = viewState{Turn: turn, enteredAt: now, progressAt: now}
}

// RecordFinality records that a block has become final.
func (p *Pacemaker) RecordFinality(now time.Duration) { p.finalizedAt, p.view.hasFinality = now, true }

// RecordProgress records a new message from the leader of view.
func (p *Pacemaker) RecordProgress(now time.Duration, view types.View) {
	if view == p.view.View {
		p.measureUsage(now)
		p.view.progressAt, p.view.hasProgress, p.view.siteCheck = now, true, siteCheck{}
		if p.history.silentSite != peers.NoLandmark && p.isAtSilentSite(p.view.Leader) {
			p.history.silentSite = peers.NoLandmark
		}
	}
}

// RecordProposal records that the leader of view has sealed its block.
func (p *Pacemaker) RecordProposal(now time.Duration, view types.View) {
	p.RecordProgress(now, view)
	p.view.hasProposal = p.view.hasProposal || view == p.view.View
}

// RecordPermit is RecordProgress for a permit that the validator votes on. After the proposal it measures one round
// of signatures, unlike a view change, which also waits for validators that time out later.
func (p *Pacemaker) RecordPermit(now time.Duration, view types.View) {
	if h := &p.history; view == p.view.View && p.view.hasProposal {
		usage := float64(now-p.view.progressAt) / float64(p.tuning.IdleLimit)
		h.recordMeasurement(min(h.measuredScale, usage*p.tuning.ScaleGrowth))
	}
	p.RecordProgress(now, view)
}

// ReportLeader takes ReasonRefused or ReasonOmitsBatches for view. The validator still signs in that view.
func (p *Pacemaker) ReportLeader(view types.View, reason Reason, detail string) {
	if view == p.view.View && p.view.reported != ReasonRefused {
		p.view.reported, p.view.detail = reason, detail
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
	p.view.needsSlowSigner, p.view.diskDelay = in.NeedsSlowSigner, min(in.DiskDelay, p.tuning.StallDuration)
	lagScale := min(float64(in.Lag)/float64(p.tuning.LagPerScale), p.tuning.MaxLagScale)
	p.history.recordMeasurement(max(p.history.measuredScale, lagScale))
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
	silentAt, lateAt := p.getDeadlines(in.Now)
	actions := Actions{AdvanceBy: min(silentAt, lateAt)}
	// A leader that misses one segment may have failed together with its successors.
	if probeAt := p.getProbeTime(); !p.view.hasProbed && (in.Now >= probeAt || p.isWaitingForPermit(in)) {
		p.view.hasProbed, actions.Probes = true, p.listLeaders(p.view.View)
	} else if in.Now < probeAt {
		actions.AdvanceBy = min(actions.AdvanceBy, probeAt)
	}
	p.checkLeaderSite(in.Now, &actions)
	if reason := p.findReason(in); reason != ReasonNone {
		p.view.timeout = &timeoutState{reason: reason, startedAt: in.Now, sentAt: map[types.NodeID]time.Duration{}}
		p.timeoutCount++
		if reason == ReasonSiteSilent {
			actions.Probes = append(actions.Probes, p.view.Leader) // That starts a search for relays.
		}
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

// getDeadlines counts an open probe as silence, also from before the view. The leaders of a
// failed site therefore share one wait.
func (p *Pacemaker) getDeadlines(now time.Duration) (silentAt, lateAt time.Duration) {
	idleFrom, lateFrom := p.getTimerStarts()
	if silence := p.detector.GetSilence(p.view.Leader); silence > 0 && !p.view.hasProgress {
		idleFrom = min(idleFrom, now-silence)
	}
	limits := p.history
	if p.view.needsSlowSigner {
		limits.scale = p.tuning.SlowSignerScale // No other leader would be faster.
	}
	// A quorum ends the view without a few slow disks. If it needs them, no leader could be faster.
	return idleFrom + max(limits.scaleLimit(p.tuning.IdleLimit), diskWaitsPerStep*p.view.diskDelay),
		lateFrom + max(limits.scaleLimit(p.tuning.LateLimit), diskWaitsPerView*p.view.diskDelay)
}

func (p *Pacemaker) getProbeTime() time.Duration {
	idleFrom, _ := p.getTimerStarts()
	return idleFrom + p.history.scaleByMeasurement(p.tuning.LeaderProbeDelay)
}

func (p *Pacemaker) measureUsage(now time.Duration) {
	idleFrom, lateFrom := p.getTimerStarts()
	idleUsage := float64(now-idleFrom) / float64(p.tuning.IdleLimit)
	lateUsage := float64(now-lateFrom) / float64(p.tuning.LateLimit)
	p.view.usage = max(p.view.usage, idleUsage, lateUsage)
}

// IsStreaming reports whether the leader's segments arrive on time, and its proposal has yet to come.
func (p *Pacemaker) IsStreaming(now time.Duration) bool {
	return p.view.hasProgress && !p.view.hasProposal && p.view.timeout == nil && now < p.getProbeTime()
}

// IsStalled reports whether finality is overdue.
func (p *Pacemaker) IsStalled(now time.Duration) bool {
	return now-p.finalizedAt > p.tuning.StallDuration
}

// DescribeTimeout returns why the validator has timed out the current view, or "".
func (p *Pacemaker) DescribeTimeout() string {
	switch timeout := p.view.timeout; {
	case timeout == nil:
		return ""
	case timeout.reason == p.view.reported:
		return timeout.reason.String() + ": " + p.view.detail
	default:
		return timeout.reason.String()
	}
}

// CountTimeouts returns the number of views that the validator has timed out.
func (p *Pacemaker) CountTimeouts() uint64 { return p.timeoutCount }

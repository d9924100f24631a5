package tuning

import (
	"time"

	"marlowe.example/marrow/types"
)

// Views tunes leaders, vote collection and view changes.
type Views struct {
	// IdleLimit is how long a leader may send nothing, and LateLimit how long after the
	// expected seal its block may lack finality. A scale of at least 1 multiplies both.
	IdleLimit, LateLimit time.Duration
	// Once a leader's message is SiteCheckMargin later than its path explains, SiteCheckCount validators at
	// its site are probed. Their answers have the same margin.
	SiteCheckMargin time.Duration
	SiteCheckCount  int
	// LeaderProbeDelay is the leader's silence after which the next leaders are probed.
	LeaderProbeDelay time.Duration
	// PermitWait is how long a leader may send nothing while it may lack validators for any kind of permit.
	PermitWait time.Duration
	// StallDuration without finality is a stall, in which a slow leader is better than none.
	StallDuration time.Duration

	// ScaleGrowth multiplies the scale when a leader is late for the first time. It is also the
	// margin that the limits keep over a finalized view's usage. ScaleDecay applies per block.
	ScaleGrowth, ScaleDecay float64
	// MaxScale caps the scale. MaxMeasuredScale caps what one slow view change causes, and
	// MaxScaleWithFinality what a finalized view does, which a wrong clock makes seem late.
	MaxScale, MaxMeasuredScale, MaxScaleWithFinality float64
	// SlowSignerScale applies while every permit needs a slow validator. It covers four swaps of a digest store at 2 s slots.
	SlowSignerScale float64
	// The scale is at least the loop's lag over LagPerScale, up to MaxLagScale.
	LagPerScale time.Duration
	MaxLagScale float64
	// No view ends early once a block or a view change has needed OverloadScale. After MaxEarlyTimeouts
	// without finality, neither does one of FullLimitViewInterval views.
	OverloadScale         float64
	MaxEarlyTimeouts      int
	FullLimitViewInterval uint64
	// From UnpacedCertificates on one block, each further one postpones timeouts, by IdleLimit and twice as
	// long per CertificatesPerDoubling. The block then never reaches types.MaxCertificatesPerBlock.
	UnpacedCertificates, CertificatesPerDoubling int

	// LookaheadViewCount views have leaders that may be probed or sent a timeout.
	LookaheadViewCount int
	// MonitoredLeaderCount healthy leaders among those are probed once per slot.
	MonitoredLeaderCount int
	// MaxTimeoutRecipients bounds each group of a timeout's recipients.
	MaxTimeoutRecipients int
	// A timeout is repeated after two round trips and a delay that doubles from
	// MinTimeoutRepeatDelay to MaxTimeoutRepeatDelay.
	MinTimeoutRepeatDelay, MaxTimeoutRepeatDelay time.Duration
	// TimeoutSpacing times the number of validators passes before a recipient gets a timeout again.
	// That bounds the rate of the repeats that delay it while it collects the others.
	TimeoutSpacing time.Duration
	// After UnpacedTimeoutCount sends, a recipient must also have answered a probe, or StallDuration have passed.
	UnpacedTimeoutCount int

	// A probe round asks all validators, ProbeRoundDelay after a timeout that has not ended the
	// view: ProbeBatchSize per ProbeBatchInterval, and again after ProbeRoundInterval. Once too many are down
	// for a quorum, a batch has IsolatedProbeBatchSize.
	ProbeRoundDelay, ProbeRoundInterval, ProbeBatchInterval time.Duration
	ProbeBatchSize, IsolatedProbeBatchSize                  int

	// MinPromptVoters is the number of validators below which deferring requests saves no time.
	MinPromptVoters int
	// ApprovalGracePeriod is how long after a permit a missing approval counts as a failure.
	ApprovalGracePeriod time.Duration
	// DeferralDelay is when a collector asks the validators that the quorum should not need. Until
	// finality it waits for up to twice the duration of the view's approvals, at most MaxDeferralDelay.
	DeferralDelay, MaxDeferralDelay time.Duration
	// LateVoteWindow is how long it then waits for their votes.
	LateVoteWindow time.Duration

	// RoundDelay is when one round of signatures counts as late, and is asked for again.
	RoundDelay time.Duration
	// MinSealDelay is for how long a leader collects batches if its slot has ended already.
	MinSealDelay time.Duration
	// A validator whose disk takes SlowDiskDelay for a signature reports that it is slow.
	SlowDiskDelay time.Duration
	// So does one whose disk and cores take SlowHostDelay between most seals and their finality.
	SlowHostDelay time.Duration
	// A proof waits for its block until ProofTimeout, and asks for it once per ProofRetryDelay.
	ProofTimeout, ProofRetryDelay time.Duration
}

func newViews(slot time.Duration) Views {
	return Views{
		IdleLimit:        slot / 4,
		LateLimit:        slot / 2,
		LeaderProbeDelay: slot * 3 / 20,
		SiteCheckMargin:  slot / 40,
		SiteCheckCount:   3,
		PermitWait:       slot,
		StallDuration:    2 * slot,

		ScaleGrowth:           1.5,
		ScaleDecay:            0.5,
		MaxScale:              8,
		MaxMeasuredScale:      4,
		MaxScaleWithFinality:  2,
		SlowSignerScale:       24,
		LagPerScale:           slot / 50,
		MaxLagScale:           3,
		OverloadScale:         2,
		MaxEarlyTimeouts:      4,
		FullLimitViewInterval: 4,

		UnpacedCertificates:     types.MaxCertificatesPerBlock / 2,
		CertificatesPerDoubling: 16,

		LookaheadViewCount:    16,
		MonitoredLeaderCount:  3,
		MaxTimeoutRecipients:  4,
		MinTimeoutRepeatDelay: slot / 16,
		MaxTimeoutRepeatDelay: slot / 4,
		TimeoutSpacing:        slot / 640,
		UnpacedTimeoutCount:   3,

		ProbeRoundDelay:        slot * 2 / 5,
		ProbeRoundInterval:     16 * slot,
		ProbeBatchInterval:     slot / 2,
		ProbeBatchSize:         96,
		IsolatedProbeBatchSize: 6,

		MinPromptVoters:     32,
		ApprovalGracePeriod: slot / 50,
		DeferralDelay:       slot / 8,
		MaxDeferralDelay:    slot / 2,
		LateVoteWindow:      slot / 4,

		RoundDelay:      slot / 8,
		MinSealDelay:    slot * 3 / 40,
		SlowDiskDelay:   slot / 4,
		SlowHostDelay:   slot / 25,
		ProofTimeout:    3 * slot,
		ProofRetryDelay: slot / 4,
	}
}

package tuning

import "time"

// Recovery tunes the queries of package recovery, and the connections that a starting process needs.
type Recovery struct {
	// SendInterval is how often a query goes to the instances that have newly connected or become active.
	SendInterval time.Duration
	// ResendInterval is the wait for a reply before a query is sent again, and a standby's wait between queries.
	ResendInterval time.Duration
	// RestartDelay is the minimum duration of a query that a new era restarts, and what each
	// repetition under rule V3.3 adds to the minimum duration of the next.
	RestartDelay time.Duration
	// A second query first goes to the largest validators that are expected to reply: those with
	// PromptStakePercent of the stake, if they include enough current state.
	PromptStakePercent uint64
	// MaxRechecksPerInterval repliers without current state, on average, are asked again per ResendInterval.
	MaxRechecksPerInterval int
	// SampleTimeout is a standby's wait for the replies of its sample.
	SampleTimeout time.Duration

	// Hubs are the largest validators, at least MinHubCount, that hold HubStakePercent of the stake.
	// Every node dials them at once.
	MinHubCount     int
	HubStakePercent uint64
	// UrgentViewCount views, from the current one on, have leaders that every node dials at once.
	UrgentViewCount int
	// WideningInterval without an answer from a further hub makes a process that waits dial another third of the other
	// validators, if they can make up for the missing stake. Otherwise the first third follows FallbackDelay.
	WideningInterval, FallbackDelay time.Duration
	// DeferralDelay is the time that a restarted network has to recover and to settle its backlog,
	// before validators that are no hubs dial each other.
	DeferralDelay time.Duration
	// EagerMeshDeadline is the time from its start within which a node must connect to a restarted
	// quorum in order to defer no dial.
	EagerMeshDeadline time.Duration
	// SettlingDelay without a further connection means that a node has dialed all validators
	// that answer. It exceeds DeferralDelay.
	SettlingDelay time.Duration
}

func newRecovery(slot time.Duration) Recovery {
	return Recovery{
		SendInterval:       slot / 40,
		ResendInterval:     slot,
		RestartDelay:       slot / 8,
		PromptStakePercent: 85,
		SampleTimeout:      slot / 2,

		MaxRechecksPerInterval: 64,

		MinHubCount:       64,
		HubStakePercent:   70,
		UrgentViewCount:   8,
		WideningInterval:  slot / 2,
		FallbackDelay:     4 * slot,
		DeferralDelay:     20 * slot,
		EagerMeshDeadline: 3 * slot / 2,
		SettlingDelay:     23 * slot,
	}
}

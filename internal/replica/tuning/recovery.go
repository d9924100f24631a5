package tuning

import "time"

// Recovery tunes the queries of package recovery.
type Recovery struct {
	// SendInterval is how often a query goes to the instances that have newly connected or become active.
	SendInterval time.Duration
	// ResendInterval is the wait for a reply before a query is sent again, and a standby's wait between queries.
	ResendInterval time.Duration
	// RestartDelay is the minimum duration of a query that a new era restarts, and what each
	// repetition under rule V3.3 adds to the minimum duration of the next.
	RestartDelay time.Duration
	// A second query first goes to the largest validators that are expected to reply: at least
	// PromptCount, with PromptStakePercent of the stake, if they include enough current state.
	PromptCount        int
	PromptStakePercent uint64
	// MaxRechecksPerInterval repliers without current state, on average, are asked again per ResendInterval.
	MaxRechecksPerInterval int
	// SampleTimeout is a standby's wait for the replies of its sample.
	SampleTimeout time.Duration

	// SettlingDelay is the time that a restarted network has to recover and to settle its backlog.
	SettlingDelay time.Duration
}

func newRecovery(slot time.Duration) Recovery {
	return Recovery{
		SendInterval:       slot / 40,
		ResendInterval:     slot,
		RestartDelay:       slot / 8,
		PromptCount:        64,
		PromptStakePercent: 85,
		SampleTimeout:      slot / 2,

		MaxRechecksPerInterval: 64,

		SettlingDelay: 20 * slot,
	}
}

package tuning

import "time"

// Fencing tunes how a process joins consensus, and how one instance of a key replaces another (rules 11 to 14).
type Fencing struct {
	// ClaimTimeout is how long a process that has the blocks of a quorum waits for the proof of a higher claim, or of its next part.
	ClaimTimeout time.Duration
	// SubscriptionInterval is how often a process that catches up asks a further peer for its proofs.
	SubscriptionInterval time.Duration
	// MaxLagBlocks is how far a process that follows the network can be behind a proof that it has verified.
	MaxLagBlocks uint64
	// ImpairmentDelay is for how long an instance must be unable to vote before it lets another replace it.
	ImpairmentDelay time.Duration
	// A census of the validators is used for CensusLifetime, or for IdleCensusLifetime if it has no candidate.
	CensusLifetime, IdleCensusLifetime time.Duration
	// After OmittedBlockCount finalized blocks without its registration, a candidate stops leading. The leaders
	// then prefer another instance of its key, whose views it would disturb.
	OmittedBlockCount uint64
	// A return to a digest store that has failed again within MaxStoreRetryDelay waits twice as long, up to that.
	MaxStoreRetryDelay time.Duration
}

func newFencing(slot time.Duration) Fencing {
	return Fencing{
		ClaimTimeout:         slot,
		SubscriptionInterval: slot / 8,
		MaxLagBlocks:         2,
		ImpairmentDelay:      slot,
		CensusLifetime:       slot / 20,
		IdleCensusLifetime:   slot / 2,
		OmittedBlockCount:    4,
		MaxStoreRetryDelay:   2048 * slot,
	}
}

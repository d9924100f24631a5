package tuning

import "time"

// Fetch tunes the resolver and catch-up.
type Fetch struct {
	// MinWindowBytes and MaxWindowBytes bound the window of requested bytes that have not arrived.
	MinWindowBytes, MaxWindowBytes int
	// BackgroundDivisor guarantees live and background fetches each 1/BackgroundDivisor of the window.
	BackgroundDivisor int
	// TargetQueueing is the delay, beyond what distance explains, above which a response shrinks the window.
	TargetQueueing time.Duration
	// BytesPerRoundTrip is what one TCP connection is expected to carry over a lossy wide-area path.
	BytesPerRoundTrip int
	// PeerBacklogBytes of unanswered requests make the other sources preferable, even at another site.
	PeerBacklogBytes int
	// MaxTasksPerOrigin bounds the fetches of one class that the claims of one node can cause.
	MaxTasksPerOrigin int

	// HedgeDelay is how late a response is when a second source is asked, and the first backoff.
	// BackgroundHedgeDelay replaces it for responses of background priority, which pause during votes.
	HedgeDelay, BackgroundHedgeDelay time.Duration
	// MaxBackoff bounds the doubling of the delay between the requests of one fetch.
	MaxBackoff time.Duration
	// StalledPeerPenalty is for how long a peer with an overdue response is the last choice.
	StalledPeerPenalty time.Duration
	// ResponseTimeout is for how long an overdue response is still accepted.
	ResponseTimeout time.Duration
	// SyncResponseTimeout is the same for a response with background priority, which can wait long on a slow link.
	SyncResponseTimeout time.Duration
	// SlowSourceLatency is the response time above which a source gets one sync request at a time.
	SlowSourceLatency time.Duration
	// Retries may request RetryBytesPerSlot plus 1/RetryDivisor of the delivered bytes, in each class.
	RetryBytesPerSlot, RetryDivisor int
	// MinChargedBytes is the least that a request or a response costs in any budget.
	MinChargedBytes int

	// MinServedBytesPerSecond and MaxServedBytesPerSecond bound the rate of background responses.
	MinServedBytesPerSecond, MaxServedBytesPerSecond int
	// CatchUpFactor is the multiple of the chain's rate that all peers together serve at least.
	CatchUpFactor int
	// UrgentRateFactor is the multiple of the background rate at which the other classes are served.
	UrgentRateFactor int
	// NodeRateFactor is the multiple of the background rate that one node gets in all classes together.
	NodeRateFactor int
	// MaxLinkQueueing is the queueing on the node's own link above which the serving rate halves.
	// It is also the burst of background responses.
	MaxLinkQueueing time.Duration
	// MaxStalledLinkQueueing replaces it while no quorum votes, since the next block then waits for the responses.
	MaxStalledLinkQueueing time.Duration
	// Background responses may take 1/WorkDivisor of a lane's time. While the node refuses clients,
	// all responses may take 1/SaturatedWorkDivisor.
	WorkDivisor, SaturatedWorkDivisor int
	// MaxServerWait is the wait in a server's queue above which each node may queue only one request.
	MaxServerWait time.Duration
	// MaxSyncServerWait replaces it for pieces and parts, which also wait while the server votes.
	MaxSyncServerWait time.Duration
	// MaxQueuedRequests bounds the requests for blocks of one kind and node in a server's queue. MaxQueuedPieces
	// does so for pieces and parts, of which a full window must fit.
	MaxQueuedRequests, MaxQueuedPieces int

	// MaxInlineBytes of batches travel with their block's outline, which saves a round trip.
	MaxInlineBytes int
	// PieceBytes is the size in which the other batches are fetched.
	PieceBytes int
	// CandidateLifetime is for how long an unfinalized block is fetched after consensus last needed it.
	CandidateLifetime time.Duration
	// MaxReplayRanges and MaxReplayBytes bound the blocks that are fetched ahead of their execution.
	MaxReplayRanges, MaxReplayBytes int
	// A node that catches up keeps up to MaxEarlyBatchBytes of live batches, or MaxEarlyBlocks times
	// its last block if that is more, each for EarlyBatchLifetime.
	MaxEarlyBatchBytes, MaxEarlyBlocks int
	EarlyBatchLifetime                 time.Duration
	// ReplayStallTimeout without progress of replay makes any newer snapshot worthwhile.
	// The same time without a snapshot part suspends DisplacedReplayPause, if other peers have the blocks.
	ReplayStallTimeout time.Duration
	// DisplacedReplayPause separates the ranges that are replayed while a cheaper snapshot needs the same sources and cores.
	DisplacedReplayPause time.Duration

	// MaxOfferCount peers are asked for their snapshots, at most once per OfferInterval. The node
	// waits for OfferWait before it chooses among some of the answers.
	MaxOfferCount            int
	OfferInterval, OfferWait time.Duration
	// MaxBufferedParts bounds the parts of a snapshot that are fetched ahead of the written ones.
	MaxBufferedParts int
	// A snapshot download looks for other sources when it is DownloadStallTimeout behind a pace of
	// one part per MaxPartInterval. Backfill asks the peers for one gap for DownloadStallTimeout.
	DownloadStallTimeout, MaxPartInterval time.Duration

	// After a step, backfill pauses for BackfillIdleRatio times its work, up to MaxBackfillPause.
	BackfillIdleRatio int
	MaxBackfillPause  time.Duration
	// MaxPassInterval bounds the backoff between passes over history that no peer has.
	MaxPassInterval time.Duration

	// ForkTimeout and LookupTimeout bound the wait for one peer's answer in a fork investigation,
	// and in a lookup of IDs.
	ForkTimeout, LookupTimeout time.Duration
}

func newFetch(slot time.Duration) Fetch {
	return Fetch{
		MinWindowBytes:    256 << 10,
		MaxWindowBytes:    8 << 20,
		BackgroundDivisor: 8,
		TargetQueueing:    slot / 32,
		BytesPerRoundTrip: 20 << 10,
		PeerBacklogBytes:  256 << 10,
		MaxTasksPerOrigin: 4096,

		HedgeDelay:           slot / 32,
		BackgroundHedgeDelay: slot * 3 / 8,
		MaxBackoff:           slot,
		StalledPeerPenalty:   4 * slot,
		ResponseTimeout:      16 * slot,
		SyncResponseTimeout:  256 * slot,
		SlowSourceLatency:    2 * slot,
		RetryBytesPerSlot:    1 << 20,
		RetryDivisor:         4,
		MinChargedBytes:      2 << 10,

		MinServedBytesPerSecond: max(512<<10, int(1<<20/slot.Seconds())),
		MaxServedBytesPerSecond: 128 << 20,
		CatchUpFactor:           2,
		UrgentRateFactor:        4,
		NodeRateFactor:          2,
		MaxLinkQueueing:         slot / 100,
		MaxStalledLinkQueueing:  slot / 25,
		WorkDivisor:             3,
		SaturatedWorkDivisor:    16,
		MaxServerWait:           slot / 8,
		MaxSyncServerWait:       slot * 3 / 8,
		MaxQueuedRequests:       16,
		MaxQueuedPieces:         256,

		MaxInlineBytes:     8 << 10,
		PieceBytes:         48 << 10,
		CandidateLifetime:  4 * slot,
		MaxReplayRanges:    8,
		MaxReplayBytes:     32 << 20,
		MaxEarlyBatchBytes: 128 << 20,
		MaxEarlyBlocks:     6,
		EarlyBatchLifetime: 48 * slot,
		ReplayStallTimeout: 2 * slot,

		DisplacedReplayPause: 4 * slot,

		MaxOfferCount:        16,
		OfferInterval:        2 * slot,
		OfferWait:            slot / 2,
		MaxBufferedParts:     256,
		DownloadStallTimeout: 8 * slot,
		MaxPartInterval:      slot / 4,

		BackfillIdleRatio: 2,
		MaxBackfillPause:  slot / 4,
		MaxPassInterval:   32 * slot,

		ForkTimeout:   2 * slot,
		LookupTimeout: slot / 2,
	}
}

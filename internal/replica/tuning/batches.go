package tuning

import "time"

// Batches tunes the forwarding, dissemination and ordering of transactions. Sizes are
// those of uncompressed transactions.
type Batches struct {
	// CollectionDelay is the longest that an ingress node or a disseminator collects
	// transactions for one message. An ingress node that has only a few waits longer early in a slot.
	CollectionDelay time.Duration
	// MaxRoundInterval replaces it for a disseminator while many others send small batches too.
	MaxRoundInterval time.Duration
	// ForwardMargin and PublishMargin are how long before the seal, besides the path's
	// latency, an ingress node and a disseminator send their last message of a slot.
	ForwardMargin, PublishMargin time.Duration
	// ProcessingDelay is the time that a healthy node takes to act on a message.
	ProcessingDelay time.Duration
	// BundleBytes fit TCP's initial window, so an idle connection needs no further round trip.
	BundleBytes int
	// The congestion windows of all ingress nodes together are at least MinForwardedBytes, and
	// each is at most MaxForwardedBytes. That of a disseminator is at least MinPublishedBytes.
	MinForwardedBytes, MaxForwardedBytes, MinPublishedBytes int
	// The bounds on the delay of a delivery above which a congestion window shrinks.
	MinTargetDelay, MaxTargetDelay time.Duration
	// A batch below MinConfirmedBytes has no confirmers, and uses no congestion window.
	MinConfirmedBytes int
	// MaxBundleTimeout bounds the wait for a bundle that was lost on its way to a healthy disseminator.
	MaxBundleTimeout time.Duration
	// HedgeDelay is the silence of a probed disseminator after which its bundles go to another too.
	HedgeDelay time.Duration
	// MaxMissedBlocks that could have taken a bundle make the node forward it to another disseminator.
	MaxMissedBlocks int
	// BytesPerDisseminator of each block take one more disseminator into use. Each one costs
	// every validator about ten messages per slot, however little it sends.
	BytesPerDisseminator int
	// DisseminatorProbeInterval is the mean time between an ingress node's probes of the disseminators.
	DisseminatorProbeInterval time.Duration
	// Above MaxQueuedBytes, a disseminator accepts from a sender only its share of them.
	MaxQueuedBytes int
	// A disseminator verifies and publishes from MinRoundBytes to MaxRoundBytes at a time, and
	// less once CollectionDelay has passed.
	MinRoundBytes, MaxRoundBytes int
	// Once they are compressed, LocalBatchBytes fit one frame of a peer connection, and
	// WideAreaBatchBytes fit TCP's initial window.
	LocalBatchBytes, WideAreaBatchBytes int
	// Below MinCompressedBytes, compression saves no packet.
	MinCompressedBytes int

	// A verification job waits for at least MinVerifiedBytes, because each one refills the processor's
	// caches. One of MaxVerifiedBytes delays a verdict by a few milliseconds.
	MinVerifiedBytes, MaxVerifiedBytes int
	// MaxUnconcludedBytes bounds the work that one invalid signature wastes.
	MaxUnconcludedBytes int

	// A leader orders once per OrderInterval, and earlier once MinOrderBytes are waiting.
	OrderInterval time.Duration
	MinOrderBytes int
	// HeartbeatInterval is the longest time between a leader's segments.
	HeartbeatInterval time.Duration
	// MaxExecutingBytes paces the order by the leader's own execution.
	MaxExecutingBytes int
	// FloorBytesPerSlot can be ordered however far validators lag, or claim to. It is about 12,000 single transfers per second.
	FloorBytesPerSlot int
	// MinAllowanceBytes of each disseminator can be ordered before a quorum has reported them.
	MinAllowanceBytes int
	// FirstReportTimeout is how long a leader that took over late delays its seal for the
	// reports on the batches that were waiting.
	FirstReportTimeout time.Duration
	// SealProbeMargin is how long before its seal a leader probes the relays of the last batches.
	SealProbeMargin time.Duration
	// Once the finalized tip is MaxDemandAge old, no leader is replaced for ordering too little.
	MaxDemandAge time.Duration
	// MinPeakBytes stands for the peak block size while the recent blocks were smaller.
	MinPeakBytes int

	// InquiredPeerCount peers are asked at a time whether they hold a missing item.
	InquiredPeerCount int
	// LeaderSampleCount validators, on average, ask the leader too, or remind it of a batch.
	LeaderSampleCount int
	// CongestedRepairDelay is the time that the trees get while repairs show that they are only slow.
	CongestedRepairDelay time.Duration
}

func newBatches(slot time.Duration) Batches {
	return Batches{
		CollectionDelay:           slot / 8,
		MaxRoundInterval:          slot / 2,
		ForwardMargin:             slot / 64,
		PublishMargin:             slot / 100,
		ProcessingDelay:           slot / 40,
		BundleBytes:               9 << 10,
		MinForwardedBytes:         1 << 20,
		MaxForwardedBytes:         1 << 20,
		MinPublishedBytes:         32 << 10,
		MinTargetDelay:            slot / 6,
		MaxTargetDelay:            slot / 3,
		MinConfirmedBytes:         4 << 10,
		MaxBundleTimeout:          2 * slot,
		HedgeDelay:                slot / 16,
		MaxMissedBlocks:           2,
		BytesPerDisseminator:      256 << 10,
		DisseminatorProbeInterval: 8 * slot,
		MaxQueuedBytes:            24 << 20,
		MinRoundBytes:             256 << 10,
		MaxRoundBytes:             1 << 20,
		LocalBatchBytes:           96 << 10,
		WideAreaBatchBytes:        20 << 10,
		MinCompressedBytes:        2 << 10,

		MinVerifiedBytes:    128 << 10,
		MaxVerifiedBytes:    512 << 10,
		MaxUnconcludedBytes: 8 << 20,

		OrderInterval:      slot / 10,
		MinOrderBytes:      2 << 20,
		HeartbeatInterval:  slot / 8,
		MaxExecutingBytes:  8 << 20,
		FloorBytesPerSlot:  int(max(slot, time.Second).Seconds() * 2_200_000),
		MinAllowanceBytes:  96 << 10,
		FirstReportTimeout: slot / 4,
		SealProbeMargin:    slot / 4,
		MaxDemandAge:       slot * 5 / 2,
		MinPeakBytes:       256 << 10,

		InquiredPeerCount:    4,
		LeaderSampleCount:    6,
		CongestedRepairDelay: slot / 4,
	}
}

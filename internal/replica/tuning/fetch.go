package tuning

import "time"

// Fetch tunes the resolver and catch-up.
type Fetch struct {
	// MinWindowBytes and MaxWindowBytes bound the window of requested bytes that have not arrived.
	MinWindowBytes, MaxWindowBytes int
	// BackgroundDivisor guarantees background fetches 1/BackgroundDivisor of the window.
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
	// BackgroundHedgeDelay replaces it for background fetches, whose responses are paced.
	HedgeDelay, BackgroundHedgeDelay time.Duration
	// MaxBackoff bounds the doubling of the delay between the requests of one fetch.
	MaxBackoff time.Duration
	// StalledPeerPenalty is for how long a peer with an overdue response is the last choice.
	StalledPeerPenalty time.Duration
	// ResponseTimeout is for how long an overdue response is still accepted.
	ResponseTimeout time.Duration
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
	// RateInterval is the time between adjustments of the serving rate.
	RateInterval time.Duration
	// MaxLinkQueueing is the queueing on the node's own link above which the serving rate halves.
	// It is also the burst of background responses.
	MaxLinkQueueing time.Duration
	// MaxServerWait is the wait in a server's queue above which each node may queue only one request.
	MaxServerWait time.Duration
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
		BackgroundHedgeDelay: slot / 4,
		MaxBackoff:           slot,
		StalledPeerPenalty:   4 * slot,
		ResponseTimeout:      16 * slot,
		RetryBytesPerSlot:    1 << 20,
		RetryDivisor:         4,
		MinChargedBytes:      2 << 10,

		MinServedBytesPerSecond: 512 << 10,
		MaxServedBytesPerSecond: 128 << 20,
		CatchUpFactor:           2,
		UrgentRateFactor:        4,
		RateInterval:            slot / 8,
		MaxLinkQueueing:         slot / 100,
		MaxServerWait:           slot / 8,
	}
}

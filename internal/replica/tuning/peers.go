package tuning

import (
	"time"

	"marlowe.example/marrow/internal/base/backoff"
)

// Peers tunes the failure detector.
type Peers struct {
	// A peer is down once a probe has been open for MinProbeTimeout, and for
	// ProbeTimeoutRoundTrips typical round trips.
	MinProbeTimeout        time.Duration
	ProbeTimeoutRoundTrips int
	// ProbeRepeatInterval is the least time between probes of a peer that has not answered.
	ProbeRepeatInterval time.Duration
	// MaxOpenProbes is how many of the latest probes a peer may still answer.
	MaxOpenProbes int
	// ToleratedLagRatio of the stake can lag without reducing the blocks.
	ToleratedLagRatio float64
	// SlowMargin is the delay that an answer may have beyond what distance and queueing explain.
	SlowMargin time.Duration

	// SampleLifetime is how long a round trip counts towards the typical queueing, and
	// DistanceLifetime towards the typical propagation, which needs samples of all sites.
	SampleLifetime, DistanceLifetime time.Duration
	// EstimateLifetime is how long the typical round trip is cached.
	EstimateLifetime time.Duration
	// MaxPropagation and MaxQueueing cap the two parts of the typical round trip, and so
	// every delay that follows it.
	MaxPropagation, MaxQueueing time.Duration
	// From a typical queueing of CongestedQueueing on, links or cores count as full.
	CongestedQueueing time.Duration
	// MaxLoopLag caps the queueing that the lag of the own loop stands for.
	MaxLoopLag time.Duration
	// LagPerThread is the lag for each further runnable thread per core of the host.
	LagPerThread time.Duration
	// MaxBurstQueueing caps the queueing that a message is expected to meet before a seal.
	MaxBurstQueueing time.Duration
	// SiteRoundTrip is the round trip up to which two nodes are at one site.
	SiteRoundTrip time.Duration

	// The suspensions after a failure to lead and to disseminate.
	LeadSuspension, DisseminateSuspension backoff.Policy
	// CongestedSuspension replaces DisseminateSuspension while congestion is the probable cause.
	CongestedSuspension backoff.Policy

	Relays        Relays
	MessageBudget MessageBudget
}

// MessageBudget tunes the limit on the messages of one peer that the node has no use for.
type MessageBudget struct {
	// MessageCost is added to the size of each message: about the bytes that can be read in the
	// time that one handler takes.
	MessageCost int
	// The budget per slot is BytesPerSlot plus the last block's size, because repair requests
	// and duplicate segments grow with it.
	BytesPerSlot int
	// A peer can spend the budget of Burst at once. Then it is not read from, for up to MaxThrottleDelay.
	Burst, MaxThrottleDelay time.Duration
}

// Relays tunes the paths between two validators through a third.
type Relays struct {
	// PathProbeInterval is the age from which a connection's last answer does not vouch for a
	// batch to another site.
	PathProbeInterval time.Duration
	// Overdue probes start one search for relays per SiteSearchInterval if a whole site is
	// suspected, and otherwise per NodeSearchInterval, after a burst that is worth SearchBurst.
	SiteSearchInterval, NodeSearchInterval, SearchBurst time.Duration
	// SiteProbeTargetCount silent validators show that their whole site is unreachable.
	SiteProbeTargetCount int
	// MaxRelays are tried by a search, and kept for a route. A consensus message goes through
	// CopyCount of them, and bulk data through one.
	MaxRelays, CopyCount int
	// RouteLifetime is how long relays stay in use without a new sign that they are needed.
	RouteLifetime time.Duration
	// ResendWindow is the age up to which direct messages are sent again on a new route.
	ResendWindow time.Duration
	// EnvelopeLifetimeBlocks is by how many blocks an envelope's origin may be behind.
	EnvelopeLifetimeBlocks uint64
	// InstanceIdleTimeout is how long after its last envelope an instance counts toward its key's limit.
	InstanceIdleTimeout time.Duration
	// A relay forwards ForwardBytesPerSlot and half a block from and to each validator, after
	// a burst that is worth ForwardBurst. Both are half of those in MessageBudget.
	ForwardBytesPerSlot int
	ForwardBurst        time.Duration
}

func newPeers(slot time.Duration) Peers {
	return Peers{
		MinProbeTimeout:        slot / 4,
		ProbeTimeoutRoundTrips: 6,
		ProbeRepeatInterval:    slot / 2,
		MaxOpenProbes:          16,
		ToleratedLagRatio:      1.0 / 32,
		SlowMargin:             slot / 20,

		SampleLifetime:    8 * slot,
		DistanceLifetime:  32 * slot,
		EstimateLifetime:  slot / 8,
		MaxPropagation:    slot / 10,
		MaxQueueing:       slot / 2,
		CongestedQueueing: slot / 40,
		MaxLoopLag:        slot / 8,
		LagPerThread:      slot / 250,
		MaxBurstQueueing:  slot / 20,
		SiteRoundTrip:     slot / 80,

		LeadSuspension:        backoff.Policy{Initial: 32 * slot, Max: 2048 * slot},
		CongestedSuspension:   backoff.Policy{Initial: 2 * slot, Max: 32 * slot},
		DisseminateSuspension: backoff.Policy{Initial: 32 * slot, Max: 2048 * slot},

		MessageBudget: MessageBudget{MessageCost: 32 << 10, BytesPerSlot: 8 << 20, Burst: 8 * slot, MaxThrottleDelay: 4 * slot},

		Relays: Relays{
			PathProbeInterval:      slot / 4,
			NodeSearchInterval:     2 * slot,
			SiteSearchInterval:     slot / 2,
			SearchBurst:            2 * slot,
			SiteProbeTargetCount:   3,
			MaxRelays:              4,
			CopyCount:              2,
			RouteLifetime:          8 * slot,
			ResendWindow:           slot / 2,
			EnvelopeLifetimeBlocks: 16,
			InstanceIdleTimeout:    2 * slot,
			ForwardBytesPerSlot:    4 << 20,
			ForwardBurst:           4 * slot,
		},
	}
}

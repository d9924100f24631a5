package tuning

import "time"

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
	// SlowMargin is the delay that an answer may have beyond what distance and queueing explain.
	SlowMargin time.Duration

	// SampleLifetime is how long a round trip counts towards the typical queueing.
	SampleLifetime time.Duration
	// EstimateLifetime is how long the typical round trip is cached.
	EstimateLifetime time.Duration
	// MaxPropagation and MaxQueueing cap the two parts of the typical round trip, and so
	// every delay that follows it.
	MaxPropagation, MaxQueueing time.Duration
	// MaxBurstQueueing caps the queueing that a message is expected to meet before a seal.
	MaxBurstQueueing time.Duration
	// SiteRoundTrip is the round trip up to which two nodes are at one site.
	SiteRoundTrip time.Duration

	// The suspensions after a failure to lead, to disseminate and to serve data.
	LeadSuspension, DisseminateSuspension, ServeSuspension Suspension
}

// Suspension lasts for Initial after a first failure, and twice as long after each further one, up to Max.
type Suspension struct{ Initial, Max time.Duration }

func newPeers(slot time.Duration) Peers {
	return Peers{
		MinProbeTimeout:        slot / 4,
		ProbeTimeoutRoundTrips: 6,
		ProbeRepeatInterval:    slot / 2,
		MaxOpenProbes:          16,
		SlowMargin:             slot / 20,

		SampleLifetime:   8 * slot,
		EstimateLifetime: slot / 8,
		MaxPropagation:   slot / 10,
		MaxQueueing:      slot / 2,
		MaxBurstQueueing: slot / 20,
		SiteRoundTrip:    slot / 80,

		LeadSuspension:        Suspension{Initial: 32 * slot, Max: 2048 * slot},
		DisseminateSuspension: Suspension{Initial: 32 * slot, Max: 2048 * slot},
		ServeSuspension:       Suspension{Initial: slot, Max: 32 * slot},
	}
}

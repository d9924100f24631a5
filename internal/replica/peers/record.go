package peers

import (
	"slices"
	"time"

	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// Record is what the node knows about one instance of a peer. The Table has one for each connection, and
// the router one for each validator's relayed answers. Only this package and Routes modify it.
type Record struct {
	Peer     wire.Peer
	Role     Role
	Landmark Landmark
	// ProbedAt is when the oldest unanswered probe was sent, if IsProbed.
	IsProbed bool
	ProbedAt time.Duration
	// ConfirmedAt is when the latest answered probe was sent, and HeardAt when a presence last arrived.
	ConfirmedAt, HeardAt time.Duration

	height uint64
	// isBehind says that height was more than one below the own when it was claimed.
	isBehind   bool
	openProbes []Probe
	// isSlow is the instance's own diagnosis. wasLate says that its last answer came too
	// late to be a sample.
	isSlow, wasLate bool
	isDialing       bool
	suspectsFork    bool
	lastSkippedView types.View
	addedAt         time.Duration
	connectionTiming
	challenge *challenge
	delivery  Delivery
}

// CloseProbe ends the probe with nonce and all earlier ones, and reports whether it was open.
func (r *Record) CloseProbe(nonce uint64) bool {
	index := slices.IndexFunc(r.openProbes, func(probe Probe) bool { return probe.Nonce == nonce })
	if index >= 0 {
		r.IsProbed, r.ConfirmedAt = false, r.openProbes[index].SentAt
		r.openProbes = slices.Delete(r.openProbes, 0, index+1)
	}
	return index >= 0
}

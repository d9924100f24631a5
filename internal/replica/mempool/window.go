package mempool

import (
	"math"
	"time"

	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/schedule"
)

// targetRoundTrips exceeds what a batch's hops and its confirmation take.
const targetRoundTrips = 3

// getMaxForwardedBytes bounds the window of one ingress node. In a busy network it covers what the
// whole network settles while an attestation and an acknowledgment take 1/16 slot.
func getMaxForwardedBytes(ctx *loop.Context, turn schedule.Turn) int {
	maxBytes := ctx.Tuning().Batches.MaxForwardedBytes
	if turn.GetNextRules().HasGrowingWindows {
		return max(maxBytes, ctx.LastBlockBytes/16)
	}
	return maxBytes
}

// congestionWindow limits the bytes that are sent and not yet delivered. Without it, a backlog
// would wait in the queues of all connections, where it delays votes and segments.
//
// The window is a minimum plus a credit. A delivery adds up to its size to the credit if it takes
// less than the target delay, and subtracts up to its size if it takes longer. The delay on a full
// path therefore settles just below the target. The credit decays with a time constant of one
// slot, so senders converge to equal rates, and one that has been idle starts at the minimum.
type congestionWindow struct {
	ctx           *loop.Context
	peers         *peers.Table
	inFlightBytes int
	creditBytes   float64
	creditedAt    time.Duration
}

// getTargetDelay follows the probes, because a smaller window cannot shorten a wait for a busy
// core. Probes meet little of the queues that batches form, which are within connections.
func (w *congestionWindow) getTargetDelay() time.Duration {
	values := &w.ctx.Tuning().Batches
	return min(max(targetRoundTrips*w.peers.Timing.TypicalRoundTrip(), values.MinTargetDelay), values.MaxTargetDelay)
}

func (w *congestionWindow) getCreditBytes() float64 {
	return w.creditBytes * math.Exp(-float64(w.ctx.Elapsed()-w.creditedAt)/float64(w.ctx.Slot))
}

// getFreeBytes returns how much a window with a minimum of minBytes admits now. The result is
// zero or at least unitBytes, so that a full window causes no small messages.
func (w *congestionWindow) getFreeBytes(minBytes, unitBytes int) int {
	if freeBytes := minBytes + int(w.getCreditBytes()) - w.inFlightBytes; freeBytes >= 0 {
		return max(freeBytes, unitBytes)
	}
	return 0
}

// recordDelivery releases sizeBytes whose delivery has taken delay.
func (w *congestionWindow) recordDelivery(sizeBytes int, delay time.Duration) {
	gain := max(1-float64(delay)/float64(w.getTargetDelay()), -1)
	w.creditBytes, w.creditedAt = max(w.getCreditBytes()+gain*float64(sizeBytes), 0), w.ctx.Elapsed()
	w.inFlightBytes -= sizeBytes
}

package sim

import (
	"math"
	"time"
)

// The constants of Linux's CUBIC (RFC 9438).
const (
	initialWindowPackets = 10
	minWindowPackets     = 2
	windowDecrease       = 0.7
	cubicScale           = 0.4
	// renoIncrease is the least growth per round trip.
	renoIncrease = 3 * (1 - windowDecrease) / (1 + windowDecrease)
	// From hystartWindowPackets on, slow start ends when the round trip grows.
	hystartWindowPackets             = 16
	minHystartDelay, maxHystartDelay = 4 * time.Millisecond, 16 * time.Millisecond
)

// The bounds that package p2p sets on its sockets. The minimum is added to the round trip.
const minRetransmissionTimeout, maxRetransmissionTimeout = 50 * time.Millisecond, time.Second

// congestionWindow is the state of CUBIC, in packets.
type congestionWindow struct {
	size, threshold, sizeAtLoss float64
	// epochDuration is the time since the last loss during which the window was in use.
	epochDuration time.Duration
}

func newCongestionWindow() congestionWindow {
	return congestionWindow{size: initialWindowPackets, threshold: math.Inf(1)}
}

func (w *congestionWindow) handleLoss() {
	w.threshold = max(w.size*windowDecrease, minWindowPackets)
	w.sizeAtLoss, w.size, w.epochDuration = w.size, w.threshold, 0
}

// handleIdlePeriod halves the window for each of timeoutCount retransmission timeouts without data.
func (w *congestionWindow) handleIdlePeriod(timeoutCount int) {
	if timeoutCount > 0 {
		w.threshold = max(w.threshold, 0.75*w.size)
		w.size, w.epochDuration = max(math.Ldexp(w.size, -timeoutCount), min(w.size, initialWindowPackets)), 0
	}
}

func (w *congestionWindow) handleDelivery(packetCount int, roundTrip *roundTripEstimate) {
	if w.size < w.threshold {
		w.size += float64(packetCount)
		maxQueueing := min(max(roundTrip.minimum/8, minHystartDelay), maxHystartDelay)
		if w.size >= hystartWindowPackets && roundTrip.smoothed > roundTrip.minimum+maxQueueing {
			w.threshold, w.sizeAtLoss = w.size, w.size
		}
		return
	}
	windowRatio := float64(packetCount) / w.size
	w.epochDuration += time.Duration(windowRatio * float64(roundTrip.smoothed))
	offset := w.epochDuration.Seconds() - math.Cbrt(max(w.sizeAtLoss-w.threshold, 0)/cubicScale)
	target := w.sizeAtLoss + cubicScale*offset*offset*offset
	w.size += windowRatio * max(min(target-w.size, w.size/2), renoIncrease)
}

// roundTripEstimate follows RFC 6298.
type roundTripEstimate struct{ smoothed, variation, minimum time.Duration }

func (r *roundTripEstimate) addSample(sample time.Duration) {
	if r.smoothed == 0 {
		*r = roundTripEstimate{smoothed: sample, variation: sample / 2, minimum: sample}
		return
	}
	r.variation += ((r.smoothed - sample).Abs() - r.variation) / 4
	r.smoothed += (sample - r.smoothed) / 8
	r.minimum = min(r.minimum, sample)
}

func (r *roundTripEstimate) getTimeout() time.Duration {
	if r.smoothed == 0 {
		return maxRetransmissionTimeout
	}
	return min(r.smoothed+max(4*r.variation, minRetransmissionTimeout), maxRetransmissionTimeout)
}

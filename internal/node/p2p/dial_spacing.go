package p2p

import (
	"sync/atomic"
	"time"
)

// What a hello takes beyond the network's round trip is time spent waiting for a CPU at either
// end. Above targetQueueDelay, dials are spaced in proportion to it, up to 0.5 s apart, so that
// the handshakes of a mass restart leave CPU time for consensus.
const (
	targetQueueDelay   = 3 * time.Millisecond
	maxQueueDelay      = 64 * time.Millisecond
	dialIntervalFactor = 8
	// initialQueueDelay is assumed without samples. It also bounds the latency that is put down to a
	// proxy, because a process that starts on a busy host never gets a sample without queueing.
	initialQueueDelay = 40 * time.Millisecond
	// queueDelayHalfLife keeps dead addresses, which give no samples, from delaying the others.
	queueDelayHalfLife = time.Second
)

// dialSpacing computes the interval between dials. dialer.mutex guards all fields but isEnabled.
type dialSpacing struct {
	isEnabled atomic.Bool
	// queueDelay is a moving average as of updatedAt.
	queueDelay time.Duration
	updatedAt  time.Time
	// minQueueDelay is the lowest sample. It is latency that a proxy hides from the kernel.
	minQueueDelay time.Duration
}

// SetDialSpacing makes dials yield to other work on busy hosts. It is for the time in which
// consensus runs: before that, a delayed connection only prolongs the outage.
func (m *Mesh) SetDialSpacing(isEnabled bool) { m.dialer.spacing.isEnabled.Store(isEnabled) }

func (s *dialSpacing) getQueueDelay(now time.Time) time.Duration {
	return s.queueDelay >> max(now.Sub(s.updatedAt)/queueDelayHalfLife, 0)
}

func (s *dialSpacing) addSample(now time.Time, delay time.Duration) {
	delay, average := min(max(delay, 0), maxQueueDelay), s.getQueueDelay(now)
	s.queueDelay, s.updatedAt, s.minQueueDelay = average+(delay-average)/4, now, min(s.minQueueDelay, delay)
}

// startSlowly applies when many peers return. All nodes notice that at about the same
// time, and would dial most of them before the first sample.
func (s *dialSpacing) startSlowly(now time.Time) { s.queueDelay, s.updatedAt = initialQueueDelay, now }

func (s *dialSpacing) getInterval(now time.Time) time.Duration {
	if !s.isEnabled.Load() {
		return 0
	}
	return max(dialIntervalFactor*(s.getQueueDelay(now)-s.minQueueDelay-targetQueueDelay), 0)
}

package sim

import (
	"testing"
	"time"

	"marlowe.example/marrow/types"
)

// startWithSmallFaultyValidator starts correctCount validators with a stake of 1,000, and a Byzantine one with 1.
func startWithSmallFaultyValidator(
	t *testing.T, correctCount int, latency time.Duration,
) (s *Script, faulty *Host, correct []*Host) {
	t.Helper()
	s = startScript(t, Config{
		Stakes:    append(EqualStakes(correctCount), 1),
		Byzantine: types.NewBitmap(types.NodeID(correctCount)),
		Latency:   latency,
	})
	return s, s.Hosts[correctCount], s.Hosts[:correctCount]
}

// measureMaxFinalityGap runs for duration, and returns the longest time without a new finalized block.
func (s *Script) measureMaxFinalityGap(duration time.Duration) (maxGap time.Duration) {
	for deadline := s.Elapsed() + duration; s.Elapsed() < deadline; {
		startedAt, height := s.Elapsed(), s.Height()
		s.RunUntil(deadline-startedAt, func() bool { return s.Height() > height })
		maxGap = max(maxGap, s.Elapsed()-startedAt)
	}
	return maxGap
}

func countSlots(duration time.Duration) float64 { return float64(duration) / float64(Slot) }

package consensus_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/consensus/protocol"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/testing/sim"
	"marlowe.example/marrow/types"
)

// countLongDeferrals returns in how many of viewCount views the leader asks the smallest validator
// for its vote later than DeferralDelay after the largest.
func countLongDeferrals(t *testing.T, viewCount int, threadsPerCore float64) (longCount int) {
	stakes := slices.Concat([]uint64{9000, 9000}, slices.Repeat([]uint64{20}, 31), []uint64{10})
	s := sim.NewScript(t, sim.Config{Stakes: stakes, JobDuration: sim.Slot / 25})
	for _, h := range s.Hosts {
		h.Replica().Context.MonitorLag(func() float64 { return threadsPerCore })
	}
	s.WaitForBlocks(2, s.Hosts...)
	values, askedAt, delays := s.Hosts[0].Replica().Context.Tuning().Views, map[types.Link]time.Duration{}, []time.Duration{}
	s.Drop(func(m *sim.Message) bool {
		var proof protocol.Proof
		if m.Kind == wire.KindAnnouncement && codec.Decode(m.Payload, &proof) == nil && proof.Permit != nil && proof.Permit.Link.IsFinalizing() {
			link := proof.Permit.Link
			if askedAt[link] = cmp.Or(askedAt[link], s.Elapsed()); m.To == s.Hosts[len(stakes)-1] {
				delays = append(delays, s.Elapsed()-askedAt[link])
			}
		}
		return false
	})
	s.WaitWithin(time.Duration(2*viewCount)*sim.Slot, "requests for the smallest validator's votes", func() bool { return len(delays) >= viewCount })
	if limit := values.MaxDeferralDelay + values.DeferralDelay; slices.Max(delays) > limit {
		t.Errorf("the requests were deferred by %v, expected at most %v", delays, limit)
	}
	return len(slices.DeleteFunc(delays, func(delay time.Duration) bool { return delay <= values.DeferralDelay }))
}

func TestCongestedCollectorAsksSmallValidatorsLater(t *testing.T) {
	const viewCount = 20
	idleCount, overloadedCount := countLongDeferrals(t, viewCount, 1), countLongDeferrals(t, viewCount, 1000)
	if idleCount > viewCount/10 || overloadedCount < viewCount/4 {
		t.Errorf("%d of %d views had a long deferral on idle hosts and %d on overloaded ones, expected nearly none and many", idleCount, viewCount, overloadedCount)
	}
}

func TestTimeoutThatCrossesTheViewsProofGetsNoSecondCopy(t *testing.T) {
	s := sim.NewScript(t, sim.Config{Stakes: sim.EqualStakes(13), Latency: 15 * time.Millisecond})
	s.RunFor(sim.ReactionTime)
	view := s.Hosts[0].View()
	leader, copyCounts := s.FindLeader(view), map[*sim.Host]int{}
	var collector *sim.Host
	s.Drop(func(m *sim.Message) bool {
		var status protocol.Status
		if m.Kind == wire.KindStatus && codec.Decode(m.Payload, &status) == nil && status.GetView() == view+1 {
			// The timeouts go to the collector. Any other validator sends its proofs to a random peer in each slot.
			if collector = cmp.Or(collector, m.From); m.From == collector {
				copyCounts[m.To]++
			}
		}
		return false
	})
	leader.Kill()
	s.WaitForView(view+1, s.ListOthers(leader)...)
	s.RunFor(sim.ReactionTime)
	if len(copyCounts) < len(s.Hosts)-2 {
		t.Errorf("%d validators got the proof, expected all but its sender and the leader", len(copyCounts))
	}
	for h, copyCount := range copyCounts {
		if copyCount != 1 {
			t.Errorf("%v got %d copies of the proof, expected 1", h, copyCount)
		}
	}
}

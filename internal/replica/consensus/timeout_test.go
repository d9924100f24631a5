package consensus_test

import (
	"slices"
	"testing"
	"time"

	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/testing/sim"
	"marlowe.example/marrow/types"
)

// newStallingLeaders returns a cluster whose faulty validators answer probes and
// stream their blocks, but never finish a view. That costs the others the most time.
func newStallingLeaders(t testing.TB, stakes []uint64, faulty types.Bitmap) *sim.Script {
	s := sim.NewScript(t, sim.Config{Stakes: stakes, Byzantine: faulty, Latency: 15 * time.Millisecond})
	s.Drop(func(m *sim.Message) bool {
		return faulty.Has(m.From.Node) && (m.Kind == wire.KindAnnouncement || m.Kind == wire.KindTimeout || m.Kind == wire.KindStatus)
	})
	return s
}

func TestStallingLeaderDoesNotInflateTheTimeouts(t *testing.T) {
	s := newStallingLeaders(t, []uint64{32, 23, 23, 22}, types.NewBitmap(0))
	for witness := s.Hosts[1]; witness.View() < 100; {
		view := witness.View()
		s.WaitWithin(2*sim.Slot, "view change", func() bool { return witness.View() > view })
	}
}

func TestTimeoutsGrowUntilASlowNetworkFinalizes(t *testing.T) {
	for _, stakes := range [][]uint64{{1}, sim.EqualStakes(4), {60, 30, 5, 3, 2}} {
		s := sim.NewScript(t, sim.Config{Stakes: stakes})
		for _, h := range s.Hosts {
			h.ExtraDelay = sim.Slot / 2 / time.Duration(len(stakes))
		}
		height := s.Height() + 10
		s.WaitWithin(80*sim.Slot, "finality of 10 blocks", func() bool { return s.Height() >= height })
		t.Logf("stakes %v: %v for 10 blocks", stakes, s.Elapsed())
	}
}

// BenchmarkFinalityGaps reports simulated time. Run it with -benchtime 5000x.
func BenchmarkFinalityGaps(b *testing.B) {
	for name, config := range map[string]sim.Config{
		"one_key":    {Stakes: []uint64{30, 24, 23, 23}, Byzantine: types.NewBitmap(0)},
		"three_keys": {Stakes: []uint64{10, 10, 10, 35, 35}, Byzantine: types.NewBitmap(0, 1, 2)},
	} {
		b.Run(name, func(b *testing.B) {
			s := newStallingLeaders(b, config.Stakes, config.Byzantine)
			metrics := map[string]float64{"gaps_over_4_slots": 0, "gaps_over_8_slots": 0}
			for b.Loop() {
				startedAt := s.Elapsed()
				s.WaitForBlocks(1, s.Hosts[3])
				gapSlots := float64(s.Elapsed()-startedAt) / float64(sim.Slot)
				if metrics["max_gap_slots"] = max(metrics["max_gap_slots"], gapSlots); gapSlots > 4 {
					metrics["gaps_over_4_slots"]++
				}
				if gapSlots > 8 {
					metrics["gaps_over_8_slots"]++
				}
			}
			for unit, value := range metrics {
				b.ReportMetric(value, unit)
			}
		})
	}
}

func TestRestartedValidatorsAreActiveAtOnceAndLoseNoView(t *testing.T) {
	s := sim.NewScript(t, sim.Config{Stakes: sim.EqualStakes(7)})
	view := s.Hosts[0].View()
	restarted := s.ListOthers(s.FindLeader(view), s.FindLeader(view+1))[:3]
	for _, h := range restarted {
		h.Kill()
		h.Start()
	}
	s.WaitWithin(sim.Slot/2, "recovery", func() bool {
		return !slices.ContainsFunc(restarted, func(h *sim.Host) bool { return !h.HasRole(peers.RoleActive) })
	})
	height := s.Height()
	if s.WaitForBlocks(3, s.Hosts...); uint64(s.Hosts[0].View()-view) != s.Hosts[0].Height()-height {
		t.Errorf("%d views gave %d blocks, expected one each", s.Hosts[0].View()-view, s.Hosts[0].Height()-height)
	}
}

// The returning validator's tip gives another schedule, and the quorum needs it at once.
func TestAbsentValidatorCostsNoViewChangeAndLeadsAgainAfterItsReturn(t *testing.T) {
	s := sim.NewScript(t, sim.Config{})
	absent, witness := s.Hosts[0], s.Hosts[1]
	heal := s.Isolate(absent)
	s.WaitForBlocks(20, witness)
	view := witness.View()
	if s.WaitForBlocks(20, witness); witness.View() != view+20 {
		t.Errorf("20 blocks took %d views", witness.View()-view)
	}
	heal()
	s.Hosts[3].Kill()
	height := s.Height()
	s.WaitWithin(4*sim.Slot, "finality", func() bool { return s.Height() > height })
	s.WaitWithin(40*sim.Slot, "block by the returned validator", func() bool {
		return s.FindProposal(witness.Replica().Chain.Finality().Header.View).Leader == absent.Node
	})
}

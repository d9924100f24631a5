package consensus_test

import (
	"testing"
	"time"

	"marlowe.example/marrow/internal/testing/sim"
)

const siteRoundTrip = 80 * time.Millisecond

// newThreeSites returns 15 equal validators that have found their sites.
func newThreeSites(t *testing.T) *sim.Script {
	t.Helper()
	hardware := &sim.Hardware{SiteRoundTrip: siteRoundTrip, PacketBytes: 1448, Directory: t.TempDir()}
	s := sim.NewScript(t, sim.Config{Stakes: sim.EqualStakes(15), Hardware: hardware, JobDuration: 200 * time.Microsecond})
	for index, h := range s.Hosts {
		h.Kill()
		h.Site = index % 3
		h.Start()
	}
	s.WaitForBlocks(4, s.Hosts...)
	return s
}

// The proposal and each of three rounds cross once. Through the leader they would cross seven times.
func TestViewCrossesTheWideAreaNetworkFourTimes(t *testing.T) {
	s := newThreeSites(t)
	for range 4 {
		s.WaitForBlocks(1, s.Hosts...)
		delay := s.Elapsed() - s.Genesis.SlotEnd(s.Registry().Slot).Sub(s.Genesis.Time)
		if limit := 6 * siteRoundTrip / 2; delay >= limit {
			t.Errorf("the block is final everywhere %v after its slot, expected less than %v", delay, limit)
		}
	}
}

func TestOtherSitesFinishTheViewOfALeaderThatFailsAfterItsProposal(t *testing.T) {
	s := newThreeSites(t)
	s.RunFor(sim.ReactionTime)
	view := s.Hosts[0].View()
	leader := s.FindLeader(view)
	s.WaitForProof(view, sim.StepPermitJ)
	s.Isolate(leader)
	s.WaitForBlocks(1, s.ListOthers(leader)...)
	if finalizedIn := s.ListOthers(leader)[0].Replica().Chain.Finality().LastLink().View(); finalizedIn != view {
		t.Errorf("the block was finalized in view %d, expected %d", finalizedIn, view)
	}
}

func TestFinalityReturnsWithinOneSlotAfterAllValidatorsRestart(t *testing.T) {
	s := newThreeSites(t)
	s.RunFor(sim.Slot / 2)
	for index, h := range s.Hosts {
		h.Kill()
		s.Schedule(sim.Slot/2*time.Duration(index)/time.Duration(len(s.Hosts)), h.Start)
	}
	height := s.Height()
	s.RunFor(sim.Slot / 2)
	s.WaitWithin(sim.Slot, "finality", func() bool { return s.Height() > height })
}

// The collectors' probes are older than the failure, so they first ask too few validators.
func TestFailureJustBeforeTheSealDelaysNoRound(t *testing.T) {
	s := sim.NewScript(t, sim.Config{Stakes: sim.EqualStakes(50)})
	others := s.ListOthers(s.FindLeader(s.Hosts[0].View()))
	s.RunFor(s.Genesis.SlotEnd(s.Registry().Slot+1).Sub(s.Genesis.Time) - s.Elapsed())
	for _, h := range others[:14] {
		h.Pause()
	}
	height := s.Height()
	s.WaitWithin(sim.Slot/16, "finality", func() bool { return s.Height() > height })
}

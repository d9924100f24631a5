package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/wire"
)

func TestExactlyTwoThirdsOfTheStakeFinalizes(t *testing.T) {
	for missingStake, isQuorum := range []bool{true, false} {
		t.Run(fmt.Sprintf("%d units less", missingStake), func(t *testing.T) {
			const third = 1_000_000_000
			s := startScript(t, Config{Stakes: []uint64{third, third - uint64(missingStake), third + uint64(missingStake)}})
			s.Hosts[2].Kill()
			height := s.Height()
			if s.RunFor(20 * Slot); (s.Height() > height) != isQuorum {
				t.Errorf("%d blocks were finalized, expected finality: %t", s.Height()-height, isQuorum)
			}
			s.Hosts[2].Start()
			s.CheckConvergence()
		})
	}
}

func TestPeersRelayForAValidatorCutOffFromTheLeader(t *testing.T) {
	s := startScript(t, Config{})
	leader, relay, cutOff := s.Hosts[0], s.Hosts[1], s.Hosts[2]
	s.Hosts[3].Kill()
	s.Cut([]*Host{leader}, []*Host{cutOff})
	view := s.FindViewLedBy(leader, leader.View()+4)
	s.WaitForView(view+1, relay)
	if finality := relay.Replica().Chain.Finality(); finality.Header.View != view || !finality.Certificates[1].Signers.Has(cutOff.Node) {
		t.Errorf("the last finalized block is from view %d, expected view %d with the vote of %v", finality.Header.View, view, cutOff)
	}
}

func TestStandbyTakesOverWithinTenSeconds(t *testing.T) {
	for name, startOutage := range outages {
		t.Run(name, func(t *testing.T) {
			s := startScript(t, Config{Latency: 40 * time.Millisecond})
			standby := s.AddHost(0)
			standby.Start()
			s.WaitForRole(peers.RoleStandby, standby)
			s.RunFor(2*Slot + s.drawDuration(Slot))
			startOutage(s.Hosts[0])
			s.WaitWithin(10*time.Second, "takeover", func() bool { return standby.HasRole(peers.RoleActive) })
		})
	}
}

func TestLargestValidatorsRestoredAtOnceRecoverFromTheSmallest(t *testing.T) {
	s := startScript(t, Config{Stakes: []uint64{100, 100, 100, 1, 1, 1, 1}})
	backups := []Backup{s.Hosts[0].TakeBackup(), s.Hosts[1].TakeBackup(), {}}
	for step := range stepCount {
		s.WaitForBlocks(2, s.Hosts...)
		s.WaitWithin(stepTimeout, "signatures of the step", func() bool {
			proposal := s.getLatestProposal()
			return proposal.Header.Height > s.Height() && s.BuildProof(proposal, step) != nil
		})
		for index, backup := range backups {
			s.Hosts[index].CutPower()
			s.Hosts[index].Restore(backup)
			s.Hosts[index].Start()
		}
		s.CheckConvergence()
	}
}

func TestEmptyDiskSyncsFromASnapshot(t *testing.T) {
	s := startScript(t, Config{})
	s.waitForEraEndingProposal(1)
	s.WaitForBlocks(64, s.Hosts...)
	s.restoreAndRecover(s.Hosts[0], Backup{})
	if s.CheckConvergence(); s.Counters["snapshot_sync"] != 1 {
		t.Errorf("%d snapshot syncs, expected 1", s.Counters["snapshot_sync"])
	}
}

func TestLeaderThatIsStillSyncingCostsNoTimeout(t *testing.T) {
	s := startScript(t, Config{})
	lagging, other := s.Hosts[0], s.Hosts[1]
	s.Drop(func(m *Message) bool { return m.To == lagging && m.Kind != wire.KindPresence })
	s.WaitForBlocks(4, other)
	view := s.FindViewLedBy(lagging, other.View()+4)
	s.WaitForView(view, other)
	s.WaitWithin(Slot/5, "view change", func() bool { return other.View() > view })
}

func TestValidatorThatMissedATakeoverPrefersTheNewInstance(t *testing.T) {
	s := startScript(t, Config{Stakes: append([]uint64{10}, EqualStakes(6)...)})
	active, standby := s.Hosts[0], s.AddHost(0)
	for standby.Start(); standby.Peer().Instance < active.Peer().Instance; standby.Start() {
		standby.Kill()
	}
	s.WaitForRole(peers.RoleStandby, standby)
	heal := s.Cut([]*Host{standby}, s.Hosts[1:2])
	active.Pause()
	s.WaitForRole(peers.RoleActive, standby)
	s.RunFor(15 * Slot)
	heal()
	s.WaitWithin(3*Slot, "preference for the new instance", func() bool {
		preferred, _ := s.Hosts[1].Replica().Peers.FindPreferred(0)
		return preferred == standby.Peer()
	})
}

// The silent validators are the smallest, so the last of them are beyond the survey's first batch.
func TestSurveyReachesAllValidators(t *testing.T) {
	const validatorCount, silentCount = 100, 34
	s := startScript(t, Config{Stakes: append(slices.Repeat([]uint64{1001}, validatorCount-silentCount), EqualStakes(silentCount)...)})
	for _, h := range s.Hosts[validatorCount-silentCount:] {
		h.Pause()
	}
	s.WaitWithin(finalityTarget, "report of no quorum", func() bool { return !seesLiveQuorum(s.Hosts[0]) })
}

func seesLiveQuorum(h *Host) bool {
	set := h.Replica().Chain.Registry().Set
	return set.IsQuorum(set.SumStake(h.Replica().Peers.Detector.ListValidators(peers.Behind)))
}

func TestSilentPartitionIsReportedAsNoQuorum(t *testing.T) {
	s := startScript(t, Config{Stakes: slices.Repeat([]uint64{1_000_000_000}, 60)})
	s.Drop(func(m *Message) bool {
		return slices.Contains(s.Hosts[:21], m.From) != slices.Contains(s.Hosts[:21], m.To)
	})
	s.RunFor(2*Slot + Slot/4)
	if seesLiveQuorum(s.Hosts[59]) {
		t.Error("host 59 sees a live quorum, expected none")
	}
}

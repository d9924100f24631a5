package sim

import (
	"slices"
	"testing"
	"time"
)

const hubCount, nonHubPairCount = 5, 45

// newHubScript returns five hubs with 70% of the stake, which are a minority by count, and ten others.
func newHubScript(t *testing.T, eagerMeshDeadline time.Duration) *Script {
	t.Parallel()
	stakes := append(slices.Repeat([]uint64{14_000}, hubCount), slices.Repeat([]uint64{3000}, 10)...)
	return NewScript(t, Config{Seed: 1, Stakes: stakes, MinHubCount: 1, EagerMeshDeadline: eagerMeshDeadline})
}

func countConnections(hosts []*Host) (count int) {
	for index, first := range hosts {
		for _, second := range hosts[:index] {
			if first.isConnectedTo(second) {
				count++
			}
		}
	}
	return count
}

func TestRestartedNetworkLosesNoViewBeforeItsMeshIsComplete(t *testing.T) {
	s := newHubScript(t, 0)
	s.rebootAllAndConfirm()
	s.requireActiveWithin(4*Slot, s.Hosts)
	s.WaitForBlocks(1, s.Hosts...)
	hub, view := s.Hosts[0], s.Hosts[0].View()
	if s.WaitForBlocks(5, s.Hosts...); hub.View() != view+5 {
		t.Errorf("5 blocks took %d views", hub.View()-view)
	}
	if count := countConnections(s.Hosts[hubCount:]); count == nonHubPairCount {
		t.Errorf("all %d pairs of non-hubs are connected, expected only those with a leader", count)
	}
	if relays := hub.Replica().Peers.ListRelays(); relays.Count() == len(s.Hosts) {
		t.Error("validators that lack connections are relays")
	}
	s.WaitWithin(24*Slot, "full mesh", func() bool {
		return countConnections(s.Hosts[hubCount:]) == nonHubPairCount &&
			hub.Replica().Peers.ListRelays().Count() == len(s.Hosts)
	})
}

func TestRestartedValidatorsDialNonHubsIfTheHubsAreNoQuorum(t *testing.T) {
	for name, disable := range map[string]func(*Host){"killed": (*Host).Kill, "paused": (*Host).Pause} {
		t.Run(name, func(t *testing.T) {
			s := newHubScript(t, 0)
			s.RunFor(24 * Slot)
			// The rest have 68% of the stake, so the quorum needs them all.
			for _, h := range append(slices.Clone(s.Hosts[9:]), s.Hosts[0]) {
				disable(h)
			}
			for _, h := range s.Hosts[1:9] {
				h.Kill()
			}
			for _, h := range s.Hosts[1:9] {
				h.Start()
			}
			s.requireActiveWithin(4*Slot, s.Hosts[1:9])
		})
	}
}

func TestRebootedQuorumWaitsForAllValidatorsAndThenRecoversInTime(t *testing.T) {
	s := newHubScript(t, 0)
	s.RunFor(24 * Slot)
	missing := append(slices.Clone(s.Hosts[9:]), s.Hosts[0])
	for _, h := range missing {
		h.Kill()
	}
	rebootHosts(s.Hosts[1:9])
	s.requireWaitFor(30*Slot, s.Hosts[1:9]...)
	applyToHosts(missing, (*Host).Start)
	s.requireActiveWithin(4*Slot, s.Hosts[1:9])
}

func TestFastHostsCompleteTheMeshAtOnceAfterACommonRestart(t *testing.T) {
	s := newHubScript(t, Slot)
	rebootHosts(s.Hosts)
	s.WaitWithin(Slot, "full mesh", func() bool { return countConnections(s.Hosts[hubCount:]) == nonHubPairCount })
}

// The hubs wait for the last validator, and the other validators for the hubs.
func TestCrowdedHostsDeferTheMeshWhileTheHubsRecover(t *testing.T) {
	for name, test := range map[string]struct {
		threadsPerCore float64
		expectFullMesh bool
	}{"idle": {1, true}, "crowded": {1000, false}} {
		t.Run(name, func(t *testing.T) {
			s := newHubScript(t, 0)
			last, started := s.Hosts[len(s.Hosts)-1], s.Hosts[:len(s.Hosts)-1]
			last.Kill()
			s.allowRequiredWaits()
			rebootHosts(started)
			for _, h := range started {
				h.Replica().Context.MonitorLag(func() float64 { return test.threadsPerCore })
			}
			nonHubs := started[hubCount:]
			hasFullMesh := func() bool { return countConnections(nonHubs) == len(nonHubs)*(len(nonHubs)-1)/2 }
			if s.RunFor(12 * Slot); hasFullMesh() != test.expectFullMesh {
				t.Errorf("%d pairs of non-hubs are connected after 12 slots, expected all: %t", countConnections(nonHubs), test.expectFullMesh)
			}
			s.WaitWithin(10*Slot, "full mesh", hasFullMesh)
			last.Start()
			s.requireActiveWithin(4*Slot, s.Hosts[:hubCount])
		})
	}
}

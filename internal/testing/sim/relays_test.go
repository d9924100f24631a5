package sim

import (
	"slices"
	"testing"

	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/testing/knownissue"
	"marlowe.example/marrow/types"
)

// resetLink closes the connections between first and second at both ends, and fails their dials.
func (s *Script) resetLink(first, second []*Host) {
	s.Cut(first, second)
	for _, h := range slices.Concat(first, second) {
		for _, local := range h.process.endpoints {
			if !h.canReach(local.remote.owner.host) {
				local.closeEndpoint()
			}
		}
	}
}

func (s *Script) requireSteadyFinality() {
	s.t.Helper()
	s.requireFinalityWithin(finalityDeadline)
	for range 12 {
		s.requireFinalityWithin(finalityTarget)
	}
}

func TestFinalityContinuesAfterALinkResetsItsConnections(t *testing.T) {
	for name, stakes := range map[string][]uint64{"two validators": {49, 49, 2}, "two groups": {12, 12, 12, 12, 12, 12, 12, 12, 2}} {
		t.Run(name, func(t *testing.T) {
			s, half := startScript(t, Config{Stakes: stakes}), len(stakes)/2
			s.resetLink(s.Hosts[:half], s.Hosts[half:2*half])
			s.requireSteadyFinality()
		})
	}
}

func TestRestartedValidatorRecoversThroughARelay(t *testing.T) {
	for name, stop := range map[string]func(*Host){"kill": (*Host).Kill, "power cut": (*Host).CutPower} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t, Config{Stakes: []uint64{49, 49, 2}})
			s.Cut(s.Hosts[:1], s.Hosts[1:2])
			stop(s.Hosts[0])
			s.Hosts[0].Start()
			s.requireSteadyFinality()
		})
	}
}

// No block is finalized between the restarts, so the destination keeps the replay window of each instance.
func TestValidatorRecoversThroughARelayAfterManyRestarts(t *testing.T) {
	s := startScript(t, Config{Stakes: []uint64{49, 49, 2}})
	h := s.Hosts[0]
	s.Cut(s.Hosts[:1], s.Hosts[1:2])
	for range 10 {
		h.Kill()
		h.Start()
		s.WaitWithin(finalityDeadline, "end of the first query", func() bool { return !h.HasRole(peers.RoleSyncing) })
	}
	s.requireSteadyFinality()
}

// The restored validator is behind by more than an envelope's lifetime.
func TestRestoredValidatorRecoversThroughARelay(t *testing.T) {
	s := startScript(t, Config{Stakes: []uint64{49, 49, 2}})
	backup := s.Hosts[0].TakeBackup()
	s.WaitForBlocks(20, s.Hosts...)
	s.Cut(s.Hosts[:1], s.Hosts[1:2])
	s.Hosts[0].Restore(backup)
	s.Hosts[0].Start()
	s.requireSteadyFinality()
}

// Validator 1 is connected to neither instance, and its reply would complete a query.
func TestSecondInstanceDoesNotTakeOverThroughARelay(t *testing.T) {
	s := startScript(t, Config{Stakes: []uint64{49, 49, 2}})
	second := s.AddHost(0)
	s.Cut([]*Host{second}, s.Hosts[1:2])
	s.resetLink(s.Hosts[:1], s.Hosts[1:2])
	second.Start()
	s.requireSteadyFinality()
	if role := second.Replica().Peers.Role(); role.CanVote() {
		t.Errorf("the second instance is %v beside an active one", role)
	}
}

// Validator 0 has one host. If it counted as a pair, the pairs would hold a third of the stake (rule 14).
func TestRelayedStandbyCountsUnderItsOwnKey(t *testing.T) {
	s := startScript(t, Config{})
	standby := s.AddHost(2)
	standby.Start()
	s.WaitForRole(peers.RoleStandby, standby)
	s.Cut(s.Hosts[2:3], s.ListOthers(s.Hosts[2], standby))
	s.resetLink([]*Host{standby}, s.Hosts[:2])
	s.RunFor(8 * Slot)
	for _, h := range s.Hosts {
		if actual := slices.Collect(h.Replica().Peers.ListRecentStandbys().All()); !slices.Equal(actual, []types.NodeID{standby.Node}) {
			t.Errorf("%v lists the standbys %v, expected only key %d", h, actual, standby.Node)
		}
	}
}

func TestStandbyTakesOverThroughARelay(t *testing.T) {
	knownissue.ExpectFailure(t, "A failover pair recovers only over direct connections.", "no finality within", func(t *testing.T) {
		s := startScript(t, Config{Stakes: []uint64{49, 49, 2}})
		standby := s.AddHost(0)
		standby.Start()
		s.WaitForRole(peers.RoleStandby, standby)
		s.resetLink([]*Host{s.Hosts[0], standby}, s.Hosts[1:2])
		s.Hosts[0].Kill()
		s.RunFor(Slot)
		s.requireFinalityWithin(finalityDeadline)
	})
}

// Validator 2 is connected only to the standby. Validator 1 reaches the primary, and so prevents a takeover.
func TestStandbyDoesNotHideItsRelayedPrimary(t *testing.T) {
	t.Parallel()
	for name, cutLink := range map[string]func(s *Script, first, second []*Host){
		"reset":   (*Script).resetLink,
		"stalled": func(s *Script, first, second []*Host) { s.Cut(first, second) },
	} {
		t.Run(name, func(t *testing.T) {
			s := NewScript(t, Config{Stakes: EqualStakes(4)})
			s.startSecondHosts(true, 0)
			s.Hosts[3].Kill()
			s.requireSteadyFinality()
			cutLink(s, s.Hosts[:1], s.Hosts[2:3])
			s.requireSteadyFinality()
			s.requireSteadyFinality()
		})
	}
}

// The primary stays active behind validator 1, while validators 2 and 3 complete the query of the standby.
func TestRelayedPrimaryDoesNotDisplaceAConnectedInstanceThatVotes(t *testing.T) {
	t.Parallel()
	s := NewScript(t, Config{Stakes: EqualStakes(4)})
	primary, validator := s.Hosts[0], s.Hosts[2]
	standby := s.startSecondHosts(true, 0)[0]
	prefersInstance := func(h *Host) bool {
		peer, _ := validator.Replica().Peers.FindReachable(0)
		return peer == h.Replica().Peers.SelfPeer()
	}
	s.resetLink([]*Host{primary}, []*Host{validator, standby})
	s.RunFor(Slot)
	s.WaitWithin(finalityDeadline, "route to the primary", func() bool { return prefersInstance(primary) })
	s.resetLink([]*Host{primary}, s.Hosts[3:4])
	s.WaitWithin(finalityDeadline, "takeover", func() bool { return standby.Replica().Peers.Role().CanVote() })
	s.RunFor(Slot / 4)
	if s.RunUntil(16*Slot, func() bool { return standby.Replica().Peers.Role().CanVote() && !prefersInstance(standby) }) {
		t.Fatal("validator 2 prefers the relayed primary, expected the connected instance that votes")
	}
	s.requireSteadyFinality()
}

// Validator 0 is a quorum alone, and finalizes its own withdrawal. The others cannot tell that from a stall.
func TestQuorumOfAnUnknownEraFinalizes(t *testing.T) {
	knownissue.ExpectFailure(t, "A new era needs one node that knows it.", "no finality within", func(t *testing.T) {
		s := startScript(t, Config{Stakes: []uint64{7000, 1000, 1000, 1000}})
		s.Isolate(s.Hosts[0])
		s.withdrawDeposit(0)
		s.requireFinalityWithin(finalityDeadline)
	})
}

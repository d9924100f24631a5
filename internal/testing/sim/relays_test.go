package sim

import (
	"fmt"
	"slices"
	"testing"

	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/testing/knownissue"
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
		s.WaitWithin(finalityDeadline, "end of the sync", func() bool { return !h.HasRole(peers.RoleSyncing) })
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

// Validator 1 is connected to neither instance, so only relays show it the primary.
func TestSecondInstanceDoesNotTakeOverThroughARelay(t *testing.T) {
	for name, start := range map[string]func(*testing.T, Config) *Script{
		"version 4": startVersion4Script, "incarnations": startScript,
	} {
		t.Run(name, func(t *testing.T) {
			s := start(t, Config{Stakes: []uint64{49, 49, 2}})
			second := s.AddHost(0)
			s.Cut([]*Host{second}, s.Hosts[1:2])
			s.resetLink(s.Hosts[:1], s.Hosts[1:2])
			second.Start()
			s.requireSteadyFinality()
			if role := second.Replica().Peers.Role(); role.CanVote() {
				t.Errorf("the second instance is %v beside an active one", role)
			}
		})
	}
}

func TestStandbyTakesOverThroughARelay(t *testing.T) {
	s := startScript(t, Config{Stakes: []uint64{49, 49, 2}})
	standby := s.startStandbys(0)[0]
	s.resetLink([]*Host{s.Hosts[0], standby}, s.Hosts[1:2])
	s.Hosts[0].Kill()
	s.RunFor(Slot)
	s.requireFinalityWithin(finalityDeadline)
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
			s.registerPairs(0)
			s.Hosts[3].Kill()
			s.requireSteadyFinality()
			cutLink(s, s.Hosts[:1], s.Hosts[2:3])
			s.requireSteadyFinality()
			s.requireSteadyFinality()
		})
	}
}

// The two instances cannot reach each other, and each lacks a link. They must not keep replacing each other.
func TestDisconnectedInstancesSettleOnOneRegistration(t *testing.T) {
	s := startScript(t, Config{})
	primary, standby := s.Hosts[0], s.registerPairs(0)[0]
	s.resetLink([]*Host{primary}, []*Host{s.Hosts[2], standby})
	s.requireSteadyFinality()
	s.resetLink([]*Host{standby}, s.Hosts[3:4])
	for range 4 {
		s.requireSteadyFinality()
	}
	if era := s.Registry().Set.Era(); era > 5 {
		t.Errorf("the registration has changed %d times, expected the takeover and at most 2 returns of each instance",
			era)
	}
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

// The treasury has no node, and the ingress node is connected to only two of the five archive nodes.
func TestPaymentIsAttestedThroughRelays(t *testing.T) {
	for name, cut := range map[string]func(s *Script, first, second []*Host){
		"silent": func(s *Script, first, second []*Host) { s.Cut(first, second) },
		"reset":  (*Script).resetLink,
	} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t, Config{Stakes: keeperStakes})
			ingress := s.Hosts[len(s.Hosts)-1]
			cut(s, []*Host{ingress}, s.Hosts[:3])
			// The first payment waits for the search.
			first := s.signTreasuryPayment("first")
			ingress.submitRequest(first)
			s.WaitWithin(finalityTarget, "outcome", func() bool { return s.history.usedIDs[first.id] })
			for index := range 12 {
				s.settlePayments(ingress, s.signTreasuryPayment(fmt.Sprint("later-", index)))
			}
		})
	}
}

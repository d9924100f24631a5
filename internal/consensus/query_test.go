package consensus_test

import (
	"slices"
	"testing"

	"marlowe.example/marrow/internal/peers"
	"marlowe.example/marrow/internal/sim"
)

// Three of seven validators reply before they reach the active instance, two answer
// `duplicate` and one is down. Neither group decides until the three are asked again.
func TestInstanceWithEarlyRepliesStillBecomesAStandby(t *testing.T) {
	s := sim.NewScript(t, sim.Config{Stakes: sim.EqualStakes(7)})
	active, early := s.Hosts[0], slices.Clone(s.Hosts[1:4])
	heal := s.Cut([]*sim.Host{active}, early)
	for _, h := range early {
		h.Kill()
		h.Start()
	}
	s.WaitForRole(peers.RoleActive, early...)
	s.Hosts[6].Kill()
	second := s.AddHost(active.Node)
	second.Start()
	s.RunFor(sim.Slot)
	heal()
	s.WaitWithin(3*sim.Slot, "standby", func() bool { return second.HasRole(peers.RoleStandby) })
}

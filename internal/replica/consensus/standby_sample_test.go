package consensus_test

import (
	"testing"
	"time"

	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/testing/sim"
)

func TestStandbyInALargeSetQueriesASampleAndTakesOver(t *testing.T) {
	const validatorCount, slotCount, maxQueriesPerSlot = 32, 4, 8
	for name, stopInstance := range map[string]func(*sim.Host){"kill": (*sim.Host).Kill, "pause": (*sim.Host).Pause} {
		t.Run(name, func(t *testing.T) {
			s := sim.NewScript(t, sim.Config{Stakes: sim.EqualStakes(validatorCount)})
			standby, queryCount := s.AddHost(0), 0
			standby.Start()
			s.WaitForRole(peers.RoleStandby, standby)
			s.RunFor(sim.Slot / 2)
			stopCounting := s.Drop(func(m *sim.Message) bool {
				if m.Kind == wire.KindQuery {
					queryCount++
				}
				return false
			})
			if s.RunFor(slotCount * sim.Slot); queryCount == 0 || queryCount > slotCount*maxQueriesPerSlot {
				t.Errorf("%d queries were sent in %d slots, expected 1 to %d per slot", queryCount, slotCount, maxQueriesPerSlot)
			}
			stopCounting()
			for _, h := range s.Hosts[:validatorCount/4] {
				stopInstance(h)
			}
			s.WaitWithin(10*time.Second, "takeover", func() bool { return standby.HasRole(peers.RoleActive) })
		})
	}
}

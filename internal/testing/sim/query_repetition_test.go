package sim

import (
	"testing"

	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// The only reachable replier has restarted since the first query, so its reply to the second does not count (rule 13.3).
// The two lack current state, and the query must still get far enough to offer a confirmation and to notice one.
func TestConfirmationEndsASecondQueryWithUncountedReplies(t *testing.T) {
	s := startScript(t, Config{Stakes: EqualStakes(3)})
	first, second, missing := s.Hosts[0], s.Hosts[1], s.Hosts[2]
	rebootHosts([]*Host{first})
	s.WaitForRole(peers.RoleRecovering, first)
	undo := s.Drop(func(m *Message) bool { return m.Kind == wire.KindQuery })
	s.WaitForView(first.View()+2, first)
	s.RunFor(ReactionTime)
	missing.CutPower()
	rebootHosts([]*Host{second})
	undo()
	s.WaitWithin(2*Slot, "confirmation of the second host", second.ConfirmIntactDisk)
	s.WaitWithin(2*Slot, "confirmation of the first host", first.ConfirmIntactDisk)
	s.requireFinalityWithin(finalityTarget)
}

// After a common reboot, a faulty validator states no height to one validator that the quorum needs. That
// validator must stop waiting for it once the others have current state.
func TestCurrentStateEndsTheWaitForAClaimedHeight(t *testing.T) {
	s := startScript(t, Config{Byzantine: types.NewBitmap(0)})
	faulty, victim := s.Hosts[0], s.Hosts[1]
	s.Drop(func(m *Message) bool { return m.From == faulty && m.To == victim && m.Kind == wire.KindPresence })
	rebootHosts(s.Hosts)
	s.WaitForRole(peers.RoleActive, s.ListOthers(victim)...)
	s.WaitWithin(Slot/2, "complete first query", func() bool { return !victim.HasRole(peers.RoleSyncing) })
}

// Reduced tuning spaces the repeated queries of 20 validators like the defaults do for 640: by 11 slots.
func TestConfirmationsReachWaitingQueriesAtOnce(t *testing.T) {
	s := startScript(t, Config{Stakes: EqualStakes(20), TuningDivisor: 1024})
	s.Hosts[0].CutPower()
	rebootHosts(s.Hosts[1:])
	s.RunFor(Slot)
	for _, h := range s.Hosts[1:8] {
		s.WaitWithin(Slot, "confirmation", h.ConfirmIntactDisk)
	}
	s.requireFinalityWithin(finalityTarget)
}

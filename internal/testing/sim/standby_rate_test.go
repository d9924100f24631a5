package sim

import (
	"testing"

	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// Half of the stake replies to each first query, and answers each second query with `duplicate`.
// Every such cycle skips two views without delay.
func TestStandbyRestartsRecoveryAtMostOncePerSlot(t *testing.T) {
	const restartCount = 3
	s := startScript(t, Config{Byzantine: types.NewBitmap(0, 1), Exempt: BeyondExemptions})
	faulty, correct := s.Hosts[:2], s.Hosts[2:]
	undo := s.Drop(func(m *Message) bool {
		if m.To.HasRole(peers.RoleRecovering) {
			return m.Kind == wire.KindQueryReply
		}
		return m.Kind == wire.KindDuplicate
	})
	for index, h := range correct {
		faulty[index].Behavior = ClaimDuplicate
		h.Kill()
		h.Start()
	}
	s.WaitForRole(peers.RoleStandby, correct[0])
	startedAt := s.Elapsed()
	for range restartCount {
		s.WaitForRole(peers.RoleStandby, correct[0])
		s.WaitWithin(Slot+Slot/4, "restart", func() bool { return correct[0].HasRole(peers.RoleRecovering) })
	}
	if elapsed := s.Elapsed() - startedAt; elapsed < (restartCount-1)*Slot {
		t.Errorf("%d restarts of recovery within %v, expected at most one per slot", restartCount, elapsed)
	}
	undo()
	faulty[0].Behavior, faulty[1].Behavior = 0, 0
	s.WaitForRole(peers.RoleActive, correct...)
}

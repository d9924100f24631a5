package sim

import (
	"testing"

	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/testing/knownissue"
)

// eraseHostsInTurn erases three hosts, and then the fourth once they are active, and with waitsForBackfill
// also have all blocks. It then requires every block on every host.
func eraseHostsInTurn(t *testing.T, waitsForBackfill bool) {
	s := NewScript(t, Config{})
	s.SubmitTransfer()
	s.RunFor(200 * Slot)
	waitForHistory := func() {
		s.WaitForAll(s.Hosts, "complete history", func(h *Host) bool {
			missing, _ := h.Replica().Store.ListMissing()
			return len(missing) == 0
		})
	}
	for _, hosts := range [][]*Host{s.Hosts[:3], s.Hosts[3:]} {
		for _, h := range hosts {
			h.Restore(Backup{})
			h.Start()
		}
		// The backfill of a real history outlasts the recovery.
		undo := s.Drop(func(m *Message) bool { return m.Kind == wire.KindSyncResponse && m.To.Height() >= s.Height() })
		s.WaitForRole(peers.RoleActive, hosts...)
		undo()
		if waitsForBackfill {
			waitForHistory()
		}
	}
	waitForHistory()
}

func TestBlocksOutlastDisksThatAreErasedAfterEachBackfill(t *testing.T) {
	t.Parallel()
	eraseHostsInTurn(t, true)
}

func TestBlocksOutlastDisksThatAreErasedAfterEachRecovery(t *testing.T) {
	knownissue.ExpectFailure(t, "A block is lost with its last copy.", "no complete history within", func(t *testing.T) { eraseHostsInTurn(t, false) })
}

package sim

import (
	"slices"
	"strings"
	"testing"

	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// The network may have no quorum left for the next block.
func TestNodeThatRestartsAtASnapshotProvesBalances(t *testing.T) {
	s := startScript(t, Config{SnapshotIntervalBlocks: 1})
	h := s.Hosts[0]
	for range 2 {
		s.WaitForBlocks(1, h)
		s.WaitWithin(20*Slot, "snapshot of the tip", func() bool { return slices.Contains(h.Replica().Store.ListSnapshots(), h.Height()) })
		height := h.Height()
		h.Kill()
		h.Start()
		if proof := h.Replica().Ledger.GetBalanceProof(types.SelectAccount(types.Account{Member: "member-0"})); proof == nil || proof.Height != height {
			t.Fatalf("the node has no balance proof for height %d", height)
		}
	}
}

func TestNodeStartsWithDamagedSnapshotsAndAMissingBlock(t *testing.T) {
	s := startScript(t, Config{SnapshotIntervalBlocks: 1})
	h := s.Hosts[0]
	h.Kill()
	s.WaitForBlocks(40, s.Hosts[1:]...)
	undo := s.Drop(func(m *Message) bool { return m.To == h && m.Kind == wire.KindSyncResponse })
	h.Start()
	height := h.Height()
	s.WaitWithin(4*Slot, "snapshot sync", func() bool { return h.Height() > height })
	h.Restore(h.TakeBackup()) // The damage counts as a rollback.
	for _, path := range listFiles(h.disk, "") {
		if strings.HasSuffix(path, ".snapshot") {
			content := testnet.Must(h.disk.UnsafeGetFileDataBuffer(path))
			content[len(content)-1] ^= 0xff
		}
	}
	undo()
	h.Start()
	s.WaitForRole(peers.RoleActive, h)
}

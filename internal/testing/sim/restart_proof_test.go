package sim

import (
	"slices"
	"testing"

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

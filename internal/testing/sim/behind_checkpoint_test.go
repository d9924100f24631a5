package sim

import (
	"testing"

	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/testing/knownissue"
)

// After a snapshot of protocol version 1, the node needs the frontier to reach its checkpoint.
func TestNodeBehindItsCheckpointAcceptsHistoryFrontiers(t *testing.T) {
	s := startScript(t, Config{})
	s.addValidator(0, 10)
	s.WaitForBlocks(3, s.Hosts...)
	h := s.Hosts[0]
	h.Restore(Backup{})
	h.Start()
	for kind, expected := range map[wire.Kind]bool{wire.KindQuery: true, wire.KindFrontierRequest: false, wire.KindFrontierResponse: false} {
		if isIgnored := h.Replica().Context.IgnoresKind(kind); isIgnored != expected {
			t.Errorf("IgnoresKind(%v) is %t, expected %t", kind, isIgnored, expected)
		}
	}
}

// restoreAmongNewValidators replaces one of two founders, and then restores the other's earlier home and data.
func restoreAmongNewValidators(t *testing.T) (s *Script, restored, later *Host) {
	s = startScript(t, Config{Stakes: EqualStakes(2)})
	restored, leaving := s.Hosts[0], s.Hosts[1]
	s.WaitForBlocks(2, s.Hosts...)
	restore := planHomeRestore(restored)
	later = s.addValidator(1, 10)
	s.withdrawDeposit(leaving.Node)
	s.WaitWithin(stepTimeout, "the exit", func() bool { return s.Registry().Set.Find(leaving.Node) == nil })
	s.WaitForBlocks(3, restored, later)
	leaving.CutPower()
	restore()
	s.dialUnlisted(later, restored)
	return s, restored, later
}

func TestRestoredValidatorWhosePeersAreAllNewRecovers(t *testing.T) {
	knownissue.ExpectFailure(t, "A node that knows no running peer needs a checkpoint.", "no finality within", func(t *testing.T) {
		s, _, _ := restoreAmongNewValidators(t)
		s.requireFinalityWithin(40 * Slot)
	})
}

func TestRestoredValidatorWhosePeersAreAllNewRecoversWithACheckpoint(t *testing.T) {
	s, restored, later := restoreAmongNewValidators(t)
	restored.CutPower()
	restored.home = cloneSynced(later.home) // As with --checkpoint
	restored.Start()
	s.WaitForRole(peers.RoleActive, restored)
	s.requireFinalityWithin(finalityDeadline)
}

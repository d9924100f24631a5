package sim

import (
	"testing"

	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/testing/knownissue"
)

func TestPlainRestartOfALargeValidatorNeedsNoMissingValidator(t *testing.T) {
	t.Parallel()
	for _, stakes := range [][]uint64{{10, 10, 10}, {70, 29, 1}, {40, 30, 30}} {
		s := NewScript(t, Config{Stakes: stakes})
		s.Hosts[2].Kill()
		for range 3 {
			s.WaitForBlocks(2, s.Hosts[:2]...)
			s.Hosts[0].Kill()
			s.RunFor(3 * Slot)
			s.Hosts[0].Start()
			s.requireFinalityWithin(finalityDeadline)
		}
	}
}

func TestFormerHostOfAQuorumDoesNotFinalizeAlone(t *testing.T) {
	s := startScript(t, Config{Stakes: []uint64{70, 20, 10}})
	former, second := s.Hosts[0], s.AddHost(0)
	former.Kill()
	second.Restore(former.TakeBackup())
	second.Start()
	s.WaitForRole(peers.RoleActive, second)
	s.WaitForBlocks(3, second)
	second.Kill()
	heal := s.Isolate(former)
	former.Start()
	s.requireNoSignatureFor(20*Slot, former)
	heal()
	s.CheckConvergence()
}

// The remaining peer's proofs equal those of a run in which a second host of the key has signed.
func TestLargeValidatorThatMissedViewsFinalizesWithoutAMissingValidator(t *testing.T) {
	knownissue.ExpectFailure(t, "A validator with a third of the stake can wait after a restart.", "no finality within", func(t *testing.T) {
		s := startScript(t, Config{Stakes: EqualStakes(3)})
		s.Hosts[0].Kill()
		s.WaitForBlocks(3, s.Hosts[1:]...)
		s.Hosts[2].Kill()
		s.RunFor(Slot)
		s.Hosts[0].Start()
		s.requireFinalityWithin(finalityDeadline)
	})
}

// Validators 2 and 3 complete their first queries, and validator 0 needs their current state.
func TestValidatorThatWaitsForAViewAcceptsAConfirmation(t *testing.T) {
	s := startScript(t, Config{})
	s.Hosts[0].CutPower()
	rebootHosts(s.Hosts[1:])
	s.RunFor(2 * Slot)
	s.Hosts[1].CutPower()
	s.Hosts[0].Start()
	s.WaitForRole(peers.RoleRecovering, s.Hosts[2:]...)
	s.requireNoSignatureFor(confirmationDelay, s.Hosts[0])
	for _, h := range s.Hosts[2:] {
		if s.requireWaitingReason(h, "recovery waits for view"); !h.ConfirmIntactDisk() {
			t.Fatalf("%v has refused the confirmation", h)
		}
	}
	s.requireFinalityWithin(finalityDeadline)
}

func TestDetectedRollbackPreventsAConfirmationAfterFurtherStarts(t *testing.T) {
	s := startScript(t, Config{})
	restored := s.Hosts[2]
	s.WaitForBlocks(2, s.Hosts...)
	backup := restored.TakeBackup()
	s.WaitForBlocks(3, s.Hosts...)
	s.Hosts[3].CutPower()
	rebootHosts(s.Hosts[:2])
	restore := func() { restored.Restore(backup) }
	for index, stop := range []func(){restore, restored.Kill, restore, restored.CutPower} {
		stop()
		restored.Start()
		if s.requireNoSignatureFor(3*Slot, restored); restored.ConfirmIntactDisk() {
			t.Fatalf("start %d after the restore has accepted the confirmation", index+1)
		}
	}
	s.Hosts[3].Start()
	s.WaitForRole(peers.RoleActive, s.Hosts...)
	s.Hosts[3].CutPower()
	rebootHosts(s.Hosts[:3])
	if s.RunFor(3 * Slot); !restored.ConfirmIntactDisk() {
		t.Fatal("a node that has been active since its restore has refused the confirmation")
	}
}

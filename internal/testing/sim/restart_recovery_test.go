package sim

import (
	"testing"

	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/testing/knownissue"
	"marlowe.example/marrow/types"
)

const largeValidatorIssue = "A validator with a third of the stake can wait after a restart."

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

// The validator gets no message, as in TestFormerHostOfAQuorumDoesNotFinalizeAlone.
func TestRestartedValidatorThatIsAQuorumFinalizesAlone(t *testing.T) {
	knownissue.ExpectFailure(t, largeValidatorIssue, "no finality within", func(t *testing.T) {
		s := startScript(t, Config{Stakes: []uint64{70, 20, 10}})
		s.Isolate(s.Hosts[0])
		s.Hosts[0].Kill()
		s.Hosts[0].Start()
		s.requireFinalityWithin(finalityDeadline)
	})
}

// restartAfterMissedViews calls duringOutage while validator 0 of three is down, and starts it once validator 2 is down.
func (s *Script) restartAfterMissedViews(duringOutage func()) {
	s.t.Helper()
	s.Hosts[0].Kill()
	s.WaitForBlocks(3, s.Hosts[1:]...)
	duringOutage()
	s.Hosts[2].Kill()
	s.RunFor(Slot)
	s.Hosts[0].Start()
	s.requireFinalityWithin(finalityDeadline)
}

func (s *Script) restartAndRecover(h *Host) {
	s.t.Helper()
	h.Kill()
	h.Start()
	s.WaitForRole(peers.RoleActive, h)
}

// The validator gets the replies of TestFormerHostWaitsBesideAReplierThatTheOtherHostHasSkipped.
func TestLargeValidatorThatMissedViewsFinalizesWithoutAMissingValidator(t *testing.T) {
	for name, duringOutage := range map[string]func(*Script){
		"blocks":            func(*Script) {},
		"restarted replier": func(s *Script) { s.restartAndRecover(s.Hosts[1]) },
		"two era changes": func(s *Script) {
			s.changeLastStake(types.OperationDeposit)
			s.changeLastStake(types.OperationWithdraw)
		},
	} {
		t.Run(name, func(t *testing.T) {
			knownissue.ExpectFailure(t, largeValidatorIssue, "no finality within", func(t *testing.T) {
				s := startScript(t, Config{Stakes: EqualStakes(3)})
				s.restartAfterMissedViews(func() { duringOutage(s) })
			})
		})
	}
}

// changeLastStake ends the era with an operation of kind on validator 2 of three.
func (s *Script) changeLastStake(kind types.OperationKind) {
	s.t.Helper()
	era := s.Registry().Set.Era()
	s.SubmitOperation(2, &types.Operation{Kind: kind, Node: 2, Amount: 100})
	s.WaitForView(types.FirstView(era+1)+1, s.Hosts[1:3]...)
}

// stopBeforeEraEnd kills validator 0 after its last vote for the block with operation, which validator 2 then finalizes.
func (s *Script) stopBeforeEraEnd(operation *types.Operation) {
	s.t.Helper()
	finality := s.WaitForProof(s.proposeEraEnd(operation).View, StepCertificateF)
	s.Hosts[0].Pause()
	s.Deliver(s.Hosts[0], wire.KindAnnouncement, finality, s.Hosts[2])
	s.Hosts[0].Kill()
	s.RunFor(Slot)
}

func TestLargeValidatorThatMissedTheEndOfAnEraFinalizesWithoutAMissingValidator(t *testing.T) {
	knownissue.ExpectFailure(t, largeValidatorIssue, "no finality within", func(t *testing.T) {
		s := startScript(t, Config{Stakes: []uint64{40, 30, 30}})
		s.Hosts[1].Kill()
		s.stopBeforeEraEnd(&types.Operation{Kind: types.OperationDeposit, Amount: 1})
		s.Hosts[0].Start()
		s.requireFinalityWithin(finalityDeadline)
	})
}

// requireWaitOnFormerHost finalizes blocks that only second and validator 2 of three hold, and returns to the key's first host.
func (s *Script) requireWaitOnFormerHost(second *Host) {
	s.t.Helper()
	former := s.Hosts[0]
	heal := s.Isolate(former, s.Hosts[1])
	s.WaitForBlocks(3, second)
	second.Kill()
	for range 2 {
		former.Kill()
		former.Start()
		s.requireNoSignatureFor(10*Slot, former)
	}
	heal()
	s.CheckConvergence()
}

func TestFormerHostWaitsBesideAReplierThatHasAnsweredTheOtherHost(t *testing.T) {
	for name, restartCount := range map[string]int{"same process": 0, "restarted replier": 1} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t, Config{Stakes: EqualStakes(3)})
			s.Hosts[0].Kill()
			s.WaitForBlocks(3, s.Hosts[1:]...)
			second := s.AddHost(0)
			s.restoreAndRecover(second, s.Hosts[0].TakeBackup())
			for range restartCount {
				s.restartAndRecover(s.Hosts[1])
			}
			s.requireWaitOnFormerHost(second)
		})
	}
}

// Validator 1 is cut off while the second host recovers, in an era in which validators 0 and 1 are no quorum.
func TestFormerHostWaitsBesideRepliersThatWereNoQuorumInAMissedEra(t *testing.T) {
	for name, stakes := range map[string][]uint64{"first era": {1000, 1000, 1100}, "intermediate era": {1000, 1000, 1000}} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t, Config{Stakes: stakes})
			if s.Hosts[0].Kill(); name == "intermediate era" {
				s.changeLastStake(types.OperationDeposit)
			}
			second := s.AddHost(0)
			heal := s.Isolate(s.Hosts[1])
			s.restoreAndRecover(second, s.Hosts[0].TakeBackup())
			heal()
			s.changeLastStake(types.OperationWithdraw)
			s.requireWaitOnFormerHost(second)
		})
	}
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

// Only the liveness monitor can fail this test, which it does if the nodes show no confirmation code.
func TestDeadlineRunsOnceTheOperatorAttemptsAConfirmation(t *testing.T) {
	s := startScript(t, Config{})
	s.confirmDisksAfterHalts()
	s.Hosts[3].CutPower()
	rebootHosts(s.Hosts[:3])
	s.RunFor(confirmationDelay + finalityDeadline + 2*Slot)
}

// The second host recovers by a false confirmation, so validator 1 answers none of its queries.
func TestFormerHostWaitsBesideAReplierThatTheOtherHostHasSkipped(t *testing.T) {
	for name, stopFormerHost := range map[string]func(*Script){
		"missed blocks": func(s *Script) {
			s.Hosts[0].Kill()
			s.WaitForBlocks(3, s.Hosts[1:]...)
		},
		"missed era end": func(s *Script) {
			s.stopBeforeEraEnd(&types.Operation{Kind: types.OperationDeposit, Amount: 1})
			s.WaitForView(types.FirstView(1), s.Hosts[1:]...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t, Config{Stakes: EqualStakes(3)})
			stopFormerHost(s)
			former, second := s.Hosts[0], s.AddHost(0)
			heal := s.Isolate(former, s.Hosts[1])
			second.Restore(former.TakeBackup())
			second.Start()
			s.WaitWithin(stepTimeout, "confirmation", second.ConfirmIntactDisk)
			s.WaitForBlocks(3, second)
			second.Kill()
			former.Start()
			s.requireNoSignatureFor(20*Slot, former)
			heal()
			s.CheckConvergence()
		})
	}
}

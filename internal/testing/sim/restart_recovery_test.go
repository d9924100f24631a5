package sim

import (
	"testing"
	"time"

	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/types"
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
			s.requireFinalityWithin(finalityTarget)
		}
	}
}

// changeLastStake ends the era with an operation of kind on validator 2 of three.
func (s *Script) changeLastStake(kind types.OperationKind) {
	s.t.Helper()
	era := s.Registry().Set.Era()
	s.SubmitOperation(2, &types.Operation{Kind: kind, Node: 2, Amount: 100})
	s.WaitForView(types.FirstView(era+1)+1, s.Hosts[1:3]...)
}

func TestRestartedValidatorThatIsAQuorumFinalizesAlone(t *testing.T) {
	s := startScript(t, Config{Stakes: []uint64{70, 20, 10}})
	s.Isolate(s.Hosts[0])
	s.Hosts[0].Kill()
	s.Hosts[0].Start()
	s.requireFinalityWithin(finalityDeadline)
}

func TestLargeValidatorThatMissedViewsFinalizesWithoutAMissingValidator(t *testing.T) {
	for name, duringOutage := range map[string]func(*Script){
		"blocks":         func(*Script) {},
		"restarted peer": func(s *Script) { s.restartAndRecover(s.Hosts[1]) },
		"two era changes": func(s *Script) {
			s.changeLastStake(types.OperationDeposit)
			s.changeLastStake(types.OperationWithdraw)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t, Config{Stakes: EqualStakes(3)})
			s.Hosts[0].Kill()
			s.WaitForBlocks(3, s.Hosts[1:]...)
			duringOutage(s)
			s.Hosts[2].Kill()
			s.RunFor(Slot)
			s.Hosts[0].Start()
			s.requireFinalityWithin(finalityDeadline)
		})
	}
}

func TestLargeValidatorThatMissedTheEndOfAnEraFinalizesWithoutAMissingValidator(t *testing.T) {
	s := startScript(t, Config{Stakes: []uint64{40, 30, 30}})
	s.Hosts[1].Kill()
	s.stopBeforeEraEnd(&types.Operation{Kind: types.OperationDeposit, Amount: 1})
	s.Hosts[0].Start()
	s.requireFinalityWithin(finalityDeadline)
}

func TestLateRestartOfAllProcessesNeedsNoConfirmationOrRegistration(t *testing.T) {
	t.Parallel()
	for _, validatorCount := range []int{1, 3} {
		s := NewScript(t, Config{Stakes: EqualStakes(validatorCount)})
		applyToHosts(s.Hosts, (*Host).Kill)
		s.RunFor(time.Hour)
		applyToHosts(s.Hosts, (*Host).Start)
		s.requireFinalityWithin(finalityTarget)
		if s.WaitForBlocks(4, s.Hosts...); s.Registry().Set.Era() != 0 {
			t.Errorf("the era is %d after a restart of %d processes, expected 0", s.Registry().Set.Era(),
				validatorCount)
		}
	}
}

// The crashes fall before each write of one view, among them the swap that follows the fsync of the watermarks.
func TestCrashBetweenAnyTwoWritesKeepsTheIncarnation(t *testing.T) {
	s := startScript(t, Config{PersistentKeys: types.NewBitmap(1)})
	for writeCount := range 24 {
		h, remainingCount, hasCrashed := s.Hosts[writeCount%2], writeCount/2, false
		h.CrashBefore(func(effect Effect) bool {
			if effect.IsSync {
				remainingCount--
			}
			return remainingCount < 0
		}, func() { hasCrashed = true })
		s.WaitWithin(stepTimeout, "crash", func() bool { return hasCrashed })
		if h.PersistentStore != nil {
			h.CutPower()
		}
		s.restartAndRecover(h)
	}
	if s.WaitForBlocks(2, s.Hosts...); s.Registry().Set.Era() != 0 {
		t.Errorf("the era is %d, expected no registration", s.Registry().Set.Era())
	}
}

// The victim has approved and voted in the present view, and a reboot must not let it sign another block.
func TestNewIncarnationKeepsItsWatermarks(t *testing.T) {
	s := startScript(t, Config{Stakes: EqualStakes(7), Byzantine: types.NewBitmap(0)})
	byzantine, victim := s.Hosts[0], s.Hosts[1]
	s.DropLeaderMessages()
	s.StopAtViewLedBy(byzantine)
	s.RunFor(Slot)
	s.ProposeChild(byzantine, 0, victim)
	rebootHosts([]*Host{victim})
	s.WaitForRole(peers.RoleRecovering, victim)
	second := s.proposeChildWithTerms(byzantine, 1, types.PermitMajority, victim)
	if !victim.Replica().Chain.HasExecutedBlock(second.Header.Hash()) {
		t.Error("the victim lacks the second block, so its watermark was not what stopped it")
	}
}

// The process keeps its incarnation, and reaches no peer, or only one that is as far behind.
func TestRestartedValidatorIsNotActiveBeforeItHasCaughtUp(t *testing.T) {
	t.Parallel()
	for _, isolatedCount := range []int{1, 2} {
		s := NewScript(t, Config{Stakes: EqualStakes(7)})
		restarted := s.Hosts[0]
		heal := s.Isolate(s.Hosts[:isolatedCount]...)
		restarted.Kill()
		s.WaitForBlocks(12, s.Hosts[2:]...)
		missedHeight := s.Height()
		restarted.Start()
		s.requireNoSignatureFor(8*Slot, restarted)
		heal()
		if s.WaitForRole(peers.RoleActive, restarted); restarted.Height() < missedHeight {
			t.Errorf("the validator is active at height %d, expected at least %d", restarted.Height(), missedHeight)
		}
	}
}

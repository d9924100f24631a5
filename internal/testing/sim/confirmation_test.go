package sim

import (
	"testing"
	"time"

	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/wire"
)

func TestLaunchNeedsOneConfirmation(t *testing.T) {
	t.Parallel()
	for _, validatorCount := range []int{1, 4} {
		s := NewScriptAtGenesis(t, Config{Stakes: EqualStakes(validatorCount), HasEmptyRegistry: true})
		s.requireNoPermitFor(10 * Slot)
		s.requireWaitingReason(s.Hosts[0], "after one confirmation")
		s.confirmDisks(s.Hosts[validatorCount-1])
		s.requireActiveWithin(finalityTarget, s.Hosts)
		s.CheckConvergence()
	}
}

func TestEachTotalRebootNeedsOneConfirmation(t *testing.T) {
	s := startScript(t, Config{})
	for _, outage := range []time.Duration{0, time.Hour} {
		s.cutAllPowerFor(outage)
		rebootHosts(s.Hosts)
		s.requireNoPermitFor(10 * Slot)
		s.confirmDisks(s.Hosts[3])
		s.requireFinalityWithin(finalityTarget)
		s.CheckConvergence()
	}
}

func TestConfirmedMajorityEndsTheWaitForALostValidator(t *testing.T) {
	s := startScript(t, Config{Stakes: []uint64{30, 25, 25, 20}})
	restore := planRestore(s.Hosts[2])
	s.WaitForBlocks(3, s.Hosts...)
	s.Hosts[3].CutPower()
	rebootHosts(s.Hosts[:2])
	restore()
	s.requireNoPermitFor(3 * Slot)
	s.requireWaitingReason(s.Hosts[0], "largest absent: [3]")
	if s.Hosts[2].ConfirmIntactDisk() {
		t.Fatal("a node whose digest contradicts its disk has accepted the confirmation")
	}
	s.confirmDisks(s.Hosts[0])
	s.requireNoPermitFor(10 * Slot)
	s.confirmDisks(s.Hosts[1])
	s.requireFinalityWithin(finalityTarget)
	s.CheckConvergence()
}

// The first block after the confirmation ends the era, and registers only incarnations that the reboot has ended.
func TestConfirmationOutlastsTheRegistrationOfAnEndedIncarnation(t *testing.T) {
	for name, rebootedIndex := range map[string]int{"own key": 0, "other key": 1} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t, Config{})
			rebootHosts([]*Host{s.Hosts[rebootedIndex]})
			// The rebooted host can propose in a view that the others have left.
			witness := s.Hosts[3]
			s.WaitWithin(stepTimeout, "era-ending proposal", func() bool {
				proposal := s.FindProposal(witness.View())
				return proposal != nil && proposal.Header.EndsEra
			})
			undo := s.DropFinalizingVotes()
			s.WaitForProof(witness.View(), StepPermitF)
			s.RunFor(ReactionTime)
			undo()
			s.rebootAllAndConfirm()
			s.requireActiveWithin(finalityDeadline, s.Hosts)
		})
	}
}

func TestConfirmationEndsWithItsIncarnation(t *testing.T) {
	s := startScript(t, Config{})
	undo := s.DropLeaderMessages()
	s.rebootAllAndConfirm()
	s.WaitForRole(peers.RoleActive, s.Hosts[0])
	s.restartAndRecover(s.Hosts[0])
	rebootHosts(s.Hosts[:1])
	undo()
	s.requireNoPermitFor(10 * Slot)
}

func TestConfirmationEndsWhenAnotherHostRegisters(t *testing.T) {
	s := startScript(t, Config{})
	confirmed, undo := s.Hosts[0], s.DropLeaderMessages()
	s.rebootAllAndConfirm()
	s.confirmDisks(s.Hosts[1:]...)
	s.RunFor(ReactionTime)
	confirmed.Kill()
	second := s.AddHost(0)
	second.Start()
	undo()
	s.WaitForRole(peers.RoleActive, second)
	confirmed.Start()
	s.WaitForBlocks(4, s.Hosts...)
	if !confirmed.HasRole(peers.RoleStandby) {
		t.Errorf("the confirmed host has role %v, expected standby", confirmed.Replica().Peers.Role())
	}
}

func TestStandbyOfAConnectedInstanceRefusesAConfirmation(t *testing.T) {
	s := startScript(t, Config{})
	standby := s.startStandbys(0)[0]
	s.Hosts[3].CutPower()
	rebootHosts(s.Hosts[1:3])
	s.requireWaitFor(6*Slot, s.Hosts[1:3]...)
	if standby.ConfirmRolledBackDisk() {
		t.Error("the standby has accepted a confirmation beside its running primary")
	}
}

func TestDetectedRollbackPreventsAConfirmationAfterFurtherStarts(t *testing.T) {
	s := startScript(t, Config{})
	restored := s.Hosts[2]
	s.WaitForBlocks(2, s.Hosts...)
	backup := restored.TakeBackup()
	s.WaitForBlocks(3, s.Hosts...)
	s.Hosts[3].Kill()
	rebootHosts(s.Hosts[:2])
	restore := func() { restored.Restore(backup) }
	for index, stop := range []func(){restore, restored.Kill, restore, restored.CutPower} {
		stop()
		restored.Start()
		if s.requireWaitFor(3*Slot, restored); restored.ConfirmIntactDisk() {
			t.Fatalf("start %d after the restore has accepted the confirmation", index+1)
		}
	}
	s.Hosts[3].Start()
	s.WaitForRole(peers.RoleActive, s.Hosts...)
	s.WaitForBlocks(1, s.Hosts...)
	s.Hosts[3].CutPower()
	rebootHosts(s.Hosts[:3])
	if s.RunFor(3 * Slot); !restored.ConfirmIntactDisk() {
		t.Fatal("a node that has been registered since its restore has refused the confirmation")
	}
}

// Only the liveness monitor can fail this test, which it does if the nodes show no confirmation code.
func TestDeadlineRunsOnceTheOperatorAttemptsAConfirmation(t *testing.T) {
	s := startScript(t, Config{})
	s.allowRequiredWaits()
	s.confirmDisksAfterHalts(confirmationDelay)
	s.Hosts[3].CutPower()
	rebootHosts(s.Hosts[:3])
	s.RunFor(confirmationDelay + finalityDeadline + 2*Slot)
}

func TestMonitorReportsARequiredWait(t *testing.T) {
	s := startScript(t, Config{})
	rebootHosts(s.Hosts)
	s.RunFor(20 * Slot)
	if len(s.Violations) != 1 || s.Violations[0].Property != PropertyNoRequiredWait || s.LongestRequiredWait < 18*Slot {
		t.Errorf("violations are %v after a wait of %v, expected only a required wait of 18 slots", s.Violations,
			s.LongestRequiredWait)
	}
	s.Violations = nil
}

// The operator abandons the later blocks, which no disk has.
func TestWhollyRestoredSetResumesAfterAnAcceptedRollback(t *testing.T) {
	s := startScript(t, Config{})
	s.WaitForBlocks(2, s.Hosts...)
	restore := planRestore(s.Hosts...)
	s.WaitForBlocks(3, s.Hosts...)
	restore()
	if s.requireWaitFor(20*Slot, s.Hosts...); s.Hosts[0].ConfirmIntactDisk() {
		t.Fatal("a restored node has accepted the confirmation of an intact disk")
	}
	s.config.Exempt = BeyondExemptions
	s.WaitWithin(Slot, "confirmation", s.Hosts[0].ConfirmRolledBackDisk)
	s.requireActiveWithin(finalityTarget, s.Hosts)
}

// A relay delays the notice that a candidate sent before its confirmation. Leaders must still count it as registered.
func TestLateRelayedNoticeDoesNotHideAConfirmation(t *testing.T) {
	s := startScript(t, Config{Stakes: []uint64{30, 40, 30}})
	s.allowRequiredWaits()
	leader, confirmed := s.Hosts[1], s.Hosts[2]
	var earlierNotice []byte
	s.onSend = func(m *Message) {
		if m.Kind == wire.KindIncarnation && m.From == confirmed {
			earlierNotice = m.Payload
		}
	}
	s.Hosts[0].CutPower()
	rebootHosts(s.Hosts[2:])
	s.RunFor(4 * Slot)
	s.onSend = nil
	undo := s.DropKinds(wire.KindProposal)
	if !confirmed.ConfirmIntactDisk() {
		t.Fatalf("%v refuses the confirmation", confirmed)
	}
	s.RunFor(ReactionTime)
	origin := confirmed.Replica().Peers.SelfPeer()
	if err := leader.Replica().Context.DispatchRelayed(origin, wire.KindIncarnation, earlierNotice); err != nil {
		t.Fatal(err)
	}
	s.RunFor(Slot)
	if stake := leader.Replica().Consensus.BuildReport().Fencing.RegisteredStake; 2*stake <= s.Registry().Set.TotalStake() {
		t.Errorf("%v counts a registered stake of %d, expected over half of %d", leader, stake, s.Registry().Set.TotalStake())
	}
	undo()
}

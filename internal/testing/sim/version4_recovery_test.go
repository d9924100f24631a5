package sim

import (
	"slices"
	"testing"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/schedule"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// These tests run the recovery of protocol version 4, and can be deleted with it.
// The counterexamples are numbered as in journal/permits-and-recovery.md.

// startVersion4Script is like startScript for a network that never upgrades.
func startVersion4Script(t *testing.T, config Config) *Script {
	t.Helper()
	return startScript(t, selectVersion4(config))
}

// Counterexample 4: with one query, two validators in turn approve F and forget it.
func TestForgottenApprovalsDoNotAddUpToAPermit(t *testing.T) {
	s := startVersion4Script(t, Config{})
	view := s.Hosts[0].View()
	leader := s.FindLeader(view)
	others := s.ListOthers(leader)
	undo := s.DropKinds(wire.KindAnnouncement, wire.KindStatus)
	permitted := s.WaitForProof(view, StepPermitJ)
	s.RunFor(ReactionTime)
	heal := s.Isolate(leader)
	undo()

	for _, victim := range others[:2] {
		s.rollBackAfter(victim, func() { s.Deliver(leader, wire.KindAnnouncement, permitted, victim) })
	}
	s.WaitForProof(view, StepCertificateJ)
	s.WaitForBlocks(1, others...)
	heal()
	s.CheckConvergence()
}

// Counterexample 6: the validator may have entered w+1 on a proof that only it held.
func TestRestoredLeaderSkipsTheViewThatOnlyItEntered(t *testing.T) {
	s := startVersion4Script(t, Config{})
	view := s.Hosts[0].View() + 1
	leader := s.FindLeader(view)
	backup := leader.TakeBackup()
	resumeViews := s.Drop(func(m *Message) bool {
		return m.IsFromLeader() || (m.Kind == wire.KindTimeout && m.To != leader)
	})
	undo := s.Drop(func(m *Message) bool {
		return m.From == leader && (m.Kind == wire.KindStatus || leader.View() == view)
	})
	s.WaitWithin(stepTimeout, "proposal", func() bool { return s.FindProposal(view) != nil })
	leader.Restore(backup)
	undo()
	s.RunFor(2 * Slot)
	leader.Start()
	s.WaitForRole(peers.RoleRecovering, leader)
	resumeViews()
	s.CheckConvergence()
}

// Counterexample 7: early timeouts would open view w+2 although nobody entered w+1.
func TestRecoveringQuorumTimesOutOnlyItsCurrentView(t *testing.T) {
	s := startVersion4Script(t, Config{})
	view, undo := s.Hosts[0].View(), s.DropKinds(wire.KindTimeout)
	for _, h := range s.Hosts {
		h.Kill()
		h.Start()
	}
	s.WaitForRole(peers.RoleRecovering, s.Hosts...)
	s.RunFor(Slot)
	if current, next := s.aggregateTimeouts(view), s.aggregateTimeouts(view+1); current == nil || next != nil {
		t.Fatalf("timeout certificates exist for the current view: %t, and for the next: %t", current != nil,
			next != nil)
	}
	undo()
	s.CheckConvergence()
}

// Counterexample 8: one validator alone can see an era end, and then forget it.
func TestRestoredLeaderDoesNotProposeTwiceInAnErasFirstView(t *testing.T) {
	s := startVersion4Script(t, Config{})
	changed := *s.Registry().Set.Find(0)
	changed.Stake++
	nextRegistry := &ledger.Registry{Set: testnet.Must(s.Registry().Set.ApplyChanges([]types.Validator{changed}))}
	leader := s.Hosts[schedule.New(s.DrawSeed, nextRegistry).FindLeader(types.FirstView(1))]

	proposal := s.waitForEraEndingProposal(1)
	undo := s.DropFinalizingVotes()
	finality := s.WaitForProof(proposal.View, StepCertificateF)
	s.rollBackAfter(leader, func() {
		s.Deliver(s.ListOthers(leader)[0], wire.KindAnnouncement, finality, leader)
		s.WaitForView(types.FirstView(1), leader)
		s.RunFor(3 * Slot / 2)
	})
	undo()
	s.CheckConvergence()
}

// Counterexample 18: a floor of 2p allows a link from 2p, which surrounds a forgotten
// one from 2p+1.
func TestRecoveredValidatorRefusesASourceBelowItsFinalizedCheckpoint(t *testing.T) {
	s := startVersion4Script(t, Config{Stakes: []uint64{3333, 1, 1, 3334, 3333}, Byzantine: types.NewBitmap(0)})
	byzantine, victims, firstApprover, secondApprover := s.Hosts[0], s.Hosts[1:3:3], s.Hosts[3], s.Hosts[4]
	s.DropLeaderMessages()
	secondApprover.Kill()
	s.RunFor(Slot)
	resumeViews := s.StopAtViewLedBy(byzantine)
	inner := s.ProposeChild(byzantine, 0, append(victims, firstApprover)...)
	if s.BuildProof(inner, StepPermitJ) == nil {
		t.Fatal("no quorum approved the inner link")
	}
	resumeViews()
	for _, victim := range victims {
		s.restoreAndRecover(victim, Backup{})
	}

	// The second approver becomes active just in time, and so approves no own proposal.
	view := s.FindViewLedBy(byzantine, byzantine.View()+4)
	s.dropTimeoutsFrom(view)
	resumeViews = s.dropTimeoutsFrom(view - 2)
	s.WaitForView(view-2, byzantine)
	secondApprover.Start()
	s.WaitForRole(peers.RoleRecovering, secondApprover)
	resumeViews()
	s.WaitForRole(peers.RoleActive, secondApprover)
	outer := byzantine.SignProposal(view, RemoveLastCertificate(*byzantine.Replica().Chain.Finality()), 0)
	s.Deliver(byzantine, wire.KindProposal, outer, s.Hosts[1:]...)
	if approvers := s.signatures.signers[newSubject(domainApproval, outer.NextLink(view))]; len(approvers) > 0 {
		t.Errorf("validators %v approved the outer link", slices.Collect(approvers.All()))
	}
}

// The only reachable replier has restarted since the first query, so its reply to the second does not count.
// The two lack current state, and the query must still get far enough to offer a confirmation and to notice one.
func TestConfirmationEndsASecondQueryWithUncountedReplies(t *testing.T) {
	s := startVersion4Script(t, Config{Stakes: EqualStakes(3)})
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

// Reduced tuning spaces the repeated queries of 20 validators like the defaults do for 640: by 11 slots.
func TestConfirmationsReachWaitingQueriesAtOnce(t *testing.T) {
	s := startVersion4Script(t, Config{Stakes: EqualStakes(20), TuningDivisor: 1024})
	s.Hosts[0].CutPower()
	rebootHosts(s.Hosts[1:])
	s.RunFor(Slot)
	for _, h := range s.Hosts[1:8] {
		s.WaitWithin(Slot, "confirmation", h.ConfirmIntactDisk)
	}
	s.requireFinalityWithin(finalityTarget)
}

// 60% of the stake replies to each first query, and answers each second query with `duplicate`.
// Every such cycle skips two views without delay.
func TestStandbyRestartsRecoveryAtMostOncePerSlot(t *testing.T) {
	const restartCount = 3
	s := startVersion4Script(t, Config{
		Stakes: []uint64{30, 30, 20, 20}, Byzantine: types.NewBitmap(0, 1), Exempt: BeyondExemptions,
	})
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

// restartAndFinalize restarts h, calls allowBlocks once h is active, and reports whether h
// approves a link that surrounds approved while two more blocks are finalized.
func (s *Script) restartAndFinalize(h *Host, approved types.Link, allowBlocks func()) (hasSurrounded bool) {
	s.t.Helper()
	if !s.signatures.signers[newSubject(domainApproval, approved)].Has(h.Node) {
		s.t.Fatalf("%v has not approved %v", h, approved)
	}
	h.Kill()
	h.Start()
	s.WaitForRole(peers.RoleActive, h)
	allowBlocks()
	s.WaitForBlocks(2, h)
	return slices.ContainsFunc(s.signatures.byKey[h.Node], func(record signatureRecord) bool {
		return record.domain == domainApproval && types.FindConflict(approved, record.link) == types.SurroundVote
	})
}

// Only the victim has permit(J), and no permits conflict. The exemptions of a fork do not excuse its loss.
func TestRecoveryKeepsAnApprovalWhosePermitIsNotDisplaced(t *testing.T) {
	s := startVersion4Script(t, Config{Byzantine: types.NewBitmap(0, 1), Exempt: BeyondExemptions})
	faulty, victim := s.Hosts[0], s.Hosts[2]
	allowBlocks := s.DropLeaderMessages()
	leaveView := s.StopAtViewLedBy(faulty)
	s.RunFor(Slot)
	reconnect := s.Drop(func(m *Message) bool { return m.From == victim })
	permit := s.BuildProof(s.ProposeChild(faulty, 0, victim), StepPermitJ)
	s.Deliver(faulty, wire.KindAnnouncement, permit, victim)
	reconnect()
	leaveView()
	if s.restartAndFinalize(victim, types.NewFinalizingLink(permit.Permit.Link.Target), allowBlocks) {
		t.Errorf("%v has surrounded its own approval", victim)
	}
}

func TestRestoredQuorumOfVersion4WaitsForTheIntactValidator(t *testing.T) {
	s := startVersion4Script(t, Config{})
	restore := planRestore(s.Hosts[:3]...)
	s.WaitForBlocks(6, s.Hosts...)
	heal := s.Isolate(s.Hosts[3])
	restore()
	s.requireNoSignatureFor(20*Slot, s.Hosts[:3]...)
	heal()
	s.WaitWithin(finalityDeadline, "sync", func() bool { return s.Hosts[0].Height() == s.Height() })
	s.WaitWithin(finalityDeadline, "confirmation", s.Hosts[0].ConfirmRolledBackDisk)
	s.CheckConvergence()
}

func TestTotalRebootOfVersion4NeedsConfirmationsOfOverAThird(t *testing.T) {
	s := startVersion4Script(t, Config{})
	s.rebootAllAndConfirm()
	s.requireNoSignatureFor(10*Slot, s.Hosts...)
	s.confirmDisks(s.Hosts[1])
	s.requireFinalityWithin(finalityTarget)
}

func TestRestoredValidatorOfVersion4DoesNotRecoverInAnEndedEra(t *testing.T) {
	s := startVersion4Script(t, Config{Stakes: []uint64{3400, 3100, 3500}})
	s.restoreInAnEndedEra(300)
}

// Counterexample 3: without recovery, restores one at a time roll back a whole quorum.
func TestRollingRestoresOfVersion4KeepFinalizedBlocks(t *testing.T) {
	startVersion4Script(t, Config{Stakes: EqualStakes(5)}).restoreQuorumInTurn()
}

func TestRecoveryBeforeAnEraEndCountsTheRepliesOfJoiningValidators(t *testing.T) {
	s := startVersion4Script(t, Config{Stakes: []uint64{2000, 2400, 2400, 3200}})
	s.rebootBeforeAnActivation(1000)
	s.WaitWithin(Slot, "end of the first query", func() bool { return s.Hosts[0].HasRole(peers.RoleRecovering) })
	s.requireSteadyFinality()
}

package sim

import (
	"slices"
	"testing"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/consensus/protocol"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/schedule"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// The counterexamples are numbered as in journal/permits-and-recovery.md.
// Package mutants shows that each test fails under its simpler rule.

// Counterexample 1: waiting after a restart does not bring back a forgotten vote.
func TestRestoredValidatorDoesNotSurroundItsForgottenVote(t *testing.T) {
	s := startScript(t, Config{Stakes: EqualStakes(7), Byzantine: types.NewBitmap(0)})
	byzantine, victim := s.Hosts[0], s.Hosts[1]
	backup := victim.TakeBackup()
	s.DropFinalizingVotes()
	s.WaitForProof(s.FindViewLedBy(s.Hosts[2], victim.View()), StepCertificateF)
	s.RunFor(ReactionTime)
	s.DropLeaderMessages()

	s.restoreAndRecover(victim, backup)
	s.StopAtViewLedBy(byzantine)
	sibling := s.ProposeChild(byzantine, 0, victim)
	s.Deliver(byzantine, wire.KindAnnouncement, s.ForgePermit(sibling), victim)
	if !victim.Replica().Chain.HasExecutedBlock(sibling.Header.Hash()) {
		t.Error("the victim does not hold the sibling block, so the permit was not what it lacked")
	}
}

// Counterexample 2: recovery cannot report a vote that only a Byzantine leader saw.
func TestRecoveredValidatorDoesNotVoteTwiceInOneRound(t *testing.T) {
	s := startScript(t, Config{Stakes: EqualStakes(7), Byzantine: types.NewBitmap(0)})
	byzantine, victim := s.Hosts[0], s.Hosts[1]
	s.DropLeaderMessages()
	resumeViews := s.StopAtViewLedBy(byzantine)
	first := s.ProposeChild(byzantine, 0, victim)
	second := byzantine.SignProposal(first.View, RemoveLastCertificate(*victim.Replica().Chain.Finality()), 0)
	resumeViews()
	s.rollBackAfter(victim, func() { s.Deliver(byzantine, wire.KindAnnouncement, s.ForgePermit(first), victim) })
	s.Deliver(byzantine, wire.KindAnnouncement, s.ForgePermit(second), victim)
}

// Counterexample 3: without recovery, restores one at a time roll back a whole quorum.
func TestRollingRestoresKeepFinalizedBlocks(t *testing.T) {
	s := startScript(t, Config{})
	backup := s.Hosts[0].TakeBackup()
	s.WaitForBlocks(4, s.Hosts...)
	heal := s.Isolate(s.Hosts[3])
	for _, h := range s.Hosts[:3] {
		s.restoreAndRecover(h, backup)
	}
	s.WaitForBlocks(1, s.Hosts[:3]...)
	heal()
	s.CheckConvergence()
}

// Counterexample 4: with one query, two validators in turn approve F and forget it.
func TestForgottenApprovalsDoNotAddUpToAPermit(t *testing.T) {
	s := startScript(t, Config{})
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

// Counterexample 5: replies from empty disks at different instants are no quorum.
func TestRepliesFromSuccessiveEmptyDisksDoNotCompleteRecovery(t *testing.T) {
	s := startScript(t, Config{Stakes: EqualStakes(7)})
	victim := s.Hosts[0]
	backup := victim.TakeBackup()
	skippedView, undo := victim.View()+1, s.DropLeaderMessages()
	s.WaitForView(skippedView+1, s.Hosts...)
	undo()
	s.WaitForBlocks(2, s.Hosts...)
	votedHeight := victim.Height()

	// Only the validator with the empty disk reaches the victim, and it reaches nobody else.
	var erased *Host
	undo = s.Drop(func(m *Message) bool {
		return (m.From == victim || m.From == erased) != (m.To == victim || m.To == erased)
	})
	replyFromEmptyDisks := func() {
		for _, h := range s.Hosts[1:] {
			erased = h
			h.Restore(Backup{})
			h.Start()
			s.RunFor(Slot / 2)
			erased = nil
			s.WaitForRole(peers.RoleActive, h)
		}
	}
	victim.CutPower() // A rollback that its digest shows would keep it in its first query.
	victim.Restore(backup)
	victim.Start()
	replyFromEmptyDisks()
	s.WaitForRole(peers.RoleRecovering, victim)
	status := &protocol.Status{Finality: protocol.Proof{Justification: *victim.Replica().Chain.Finality()}, TimedOut: s.aggregateTimeouts(skippedView)}
	s.Deliver(s.Hosts[6], wire.KindStatus, status, victim)
	replyFromEmptyDisks()
	if victim.HasRole(peers.RoleActive) {
		t.Fatalf("the victim is active at height %d, and has voted at height %d", victim.Height(), votedHeight)
	}
	undo()
	s.CheckConvergence()
}

// Counterexample 6: the validator may have entered w+1 on a proof that only it held.
func TestRestoredLeaderSkipsTheViewThatOnlyItEntered(t *testing.T) {
	s := startScript(t, Config{})
	view := s.Hosts[0].View() + 1
	leader := s.FindLeader(view)
	backup := leader.TakeBackup()
	resumeViews := s.Drop(func(m *Message) bool { return m.IsFromLeader() || (m.Kind == wire.KindTimeout && m.To != leader) })
	undo := s.Drop(func(m *Message) bool { return m.From == leader && (m.Kind == wire.KindStatus || leader.View() == view) })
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
	s := startScript(t, Config{})
	view, undo := s.Hosts[0].View(), s.DropKinds(wire.KindTimeout)
	for _, h := range s.Hosts {
		h.Kill()
		h.Start()
	}
	s.WaitForRole(peers.RoleRecovering, s.Hosts...)
	s.RunFor(Slot)
	if current, next := s.aggregateTimeouts(view), s.aggregateTimeouts(view+1); current == nil || next != nil {
		t.Fatalf("timeout certificates exist for the current view: %t, and for the next: %t", current != nil, next != nil)
	}
	undo()
	s.CheckConvergence()
}

// Counterexample 8: one validator alone can see an era end, and then forget it.
func TestRestoredLeaderDoesNotProposeTwiceInAnErasFirstView(t *testing.T) {
	s := startScript(t, Config{})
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

// Counterexample 13: the largest validators, restored together, are a quorum.
func TestRestoredQuorumWaitsForTheOtherValidators(t *testing.T) {
	for name, isRebooted := range map[string]bool{"detected rollback": false, "undetected rollback": true} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t, Config{Stakes: []uint64{100, 100, 1, 1, 1}})
			largest := s.Hosts[:2]
			backups := []Backup{largest[0].TakeBackup(), largest[1].TakeBackup()}
			s.WaitForBlocks(6, s.Hosts...)
			heal := s.Isolate(largest...)
			for index, h := range largest {
				if h.Restore(backups[index]); isRebooted {
					h.CutPower()
				}
				h.Start()
			}
			s.RunFor(10 * Slot)
			if missing := largest[0].Replica().Consensus.BuildReport().MissingReplies; !slices.Equal(missing, []types.NodeID{2, 3, 4}) {
				t.Errorf("missing replies are %v, expected validators 2, 3 and 4", missing)
			}
			heal()
			s.CheckConvergence()
		})
	}
}

// Counterexample 18: a floor of 2p allows a link from 2p, which surrounds a forgotten
// one from 2p+1.
func TestRecoveredValidatorRefusesASourceBelowItsFinalizedCheckpoint(t *testing.T) {
	s := startScript(t, Config{Stakes: []uint64{3333, 1, 1, 3334, 3333}, Byzantine: types.NewBitmap(0)})
	byzantine, victims, firstApprover, secondApprover := s.Hosts[0], s.Hosts[1:3:3], s.Hosts[3], s.Hosts[4]
	s.DropLeaderMessages()
	secondApprover.Kill()
	s.RunFor(Slot)
	resumeViews := s.StopAtViewLedBy(byzantine)
	if inner := s.ProposeChild(byzantine, 0, append(victims, firstApprover)...); s.BuildProof(inner, StepPermitJ) == nil {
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

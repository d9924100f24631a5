package sim

import (
	"slices"
	"testing"

	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/wire"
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

	victim.Restore(backup)
	victim.Start()
	s.WaitForRole(peers.RoleRecovering, victim)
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
	backup := victim.TakeBackup()
	s.Deliver(byzantine, wire.KindAnnouncement, s.ForgePermit(first), victim)
	victim.CutPower()
	victim.Restore(backup)
	victim.Start()
	s.WaitForRole(peers.RoleRecovering, victim)
	s.Deliver(byzantine, wire.KindAnnouncement, s.ForgePermit(second), victim)
}

// Counterexample 3: without recovery, restores one at a time roll back a whole quorum.
func TestRollingRestoresKeepFinalizedBlocks(t *testing.T) {
	startScript(t, Config{Stakes: EqualStakes(5)}).restoreQuorumInTurn()
}

func (s *Script) restoreQuorumInTurn() {
	s.t.Helper()
	backup := s.Hosts[0].TakeBackup()
	s.WaitForBlocks(4, s.Hosts...)
	heal := s.Isolate(s.Hosts[4])
	for _, h := range s.Hosts[:4] {
		s.restoreAndRecover(h, backup)
	}
	s.WaitForBlocks(1, s.Hosts[:4]...)
	heal()
	s.CheckConvergence()
}

// Counterexample 13: the largest validators, restored together, are a quorum.
func TestRestoredQuorumWaitsForTheOtherValidators(t *testing.T) {
	for name, isRebooted := range map[string]bool{"detected rollback": false, "undetected rollback": true} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t, Config{Stakes: []uint64{100, 100, 4, 4, 4}})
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
			s.requireWaitFor(10*Slot, largest...)
			if missing := largest[0].Replica().Consensus.BuildReport().MissingReplies; !slices.Equal(missing, []types.NodeID{2, 3, 4}) {
				t.Errorf("missing replies are %v, expected validators 2, 3 and 4", missing)
			}
			heal()
			s.CheckConvergence()
		})
	}
}

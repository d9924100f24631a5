package sim

import (
	"slices"
	"testing"

	"marlowe.example/marrow/internal/replica/consensus/protocol"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// Counterexample 9: after everyone has approved F, every later link needs certificate(J).
func TestRecoveredValidatorsVoteForAPermitBelowTheirApprovalFloor(t *testing.T) {
	for name, config := range map[string]Config{"version 4": selectVersion4(Config{}), "newest version": {}} {
		t.Run(name, func(t *testing.T) { rebootAfterApprovalsOfF(t, config) })
	}
}

func rebootAfterApprovalsOfF(t *testing.T, config Config) {
	s := startScript(t, config)
	permitted := s.WaitForProof(s.Hosts[0].View(), StepPermitJ)
	undo := s.DropKinds(wire.KindShares)
	s.Deliver(s.Hosts[0], wire.KindAnnouncement, permitted, s.Hosts...)
	resumeLeaders := s.DropLeaderMessages()
	s.rebootAllAndConfirm()
	if config.MaxVersion != 0 {
		s.confirmDisks(s.Hosts[1])
		s.WaitForRole(peers.RoleActive, s.Hosts...)
	}
	undo()
	resumeLeaders()
	s.CheckConvergence()
	if !slices.Contains(s.history.hashes, permitted.Header.Hash()) {
		t.Error("the permitted block is not final")
	}
}

// Counterexample 10: restores can erase every copy of a permitted block. With incarnations, that takes
// a quorum that is restored within one era, which exceeds the safety conditions.
func TestPermitWithoutItsBlockDoesNotBlockFinality(t *testing.T) {
	s := startVersion4Script(t, Config{})
	view := s.Hosts[0].View()
	leader := s.FindLeader(view)
	witness := s.ListOthers(leader)[0]
	undo := s.Drop(func(m *Message) bool {
		return m.Kind == wire.KindAnnouncement || m.Kind == wire.KindCandidateResponse || (m.IsFromLeader() && (m.To == witness || m.From.View() > view))
	})
	s.Deliver(leader, wire.KindAnnouncement, s.WaitForProof(view, StepPermitJ), witness)
	for _, h := range append([]*Host{leader}, s.ListOthers(leader, witness)...) {
		s.restoreAndRecover(h, Backup{})
	}
	undo()
	s.CheckConvergence()
}

// Counterexample 11: an aggregator tells half the validators of a view change and crashes.
func TestTimeoutsSynchronizeValidatorsInDifferentViews(t *testing.T) {
	s := startScript(t, Config{Stakes: EqualStakes(5)})
	view := s.Hosts[0].View() + 1
	aggregator := s.FindLeader(view)
	others := s.ListOthers(aggregator)
	// Only timeouts carry proofs between the halves.
	undo := s.Drop(func(m *Message) bool {
		return m.IsFromLeader() || (m.Kind == wire.KindStatus && (m.From != aggregator || slices.Contains(others[2:], m.To)))
	})
	resumeTimeouts := s.Drop(func(m *Message) bool { return m.Kind == wire.KindTimeout && m.To != aggregator })
	s.WaitForView(view, others[:2]...)
	aggregator.Kill()
	resumeTimeouts()
	s.WaitWithin(2*Slot, "common view", func() bool { return others[2].View() >= view && others[3].View() >= view })
	undo()
	s.CheckConvergence()
}

// Counterexample 12: a Byzantine quorum links a finalized block to its sibling, which
// would finalize both with no conflicting votes.
func TestCertificateBetweenSiblingsJustifiesNothing(t *testing.T) {
	s := startScript(t, Config{Stakes: EqualStakes(6), Byzantine: types.NewBitmap(0, 1, 2, 3), Exempt: []Property{PropertyPermits}})
	leader, firstHost, secondHost := s.Hosts[0], s.Hosts[4], s.Hosts[5]
	s.DropLeaderMessages()
	s.StopAtViewLedBy(leader)
	block, sibling := s.ProposeChild(leader, 0, firstHost), s.ProposeChild(leader, 1, secondHost)
	s.Isolate(secondHost)
	finality := s.BuildProof(block, StepCertificateF)
	s.Deliver(leader, wire.KindAnnouncement, finality, firstHost)

	link := types.Link{Source: finality.LastLink().Target, Target: types.Checkpoint{Round: (block.View + 1).Round(), Hash: sibling.Header.Hash()}}
	certificates := []types.Aggregate{s.SignVotes(link, 0, 1, 2, 3), s.SignVotes(types.NewFinalizingLink(link.Target), 0, 1, 2, 3)}
	s.Deliver(leader, wire.KindAnnouncement, &protocol.Proof{Justification: types.Justification{Header: sibling.Header, Certificates: certificates}}, secondHost)
	if firstHost.Height() != block.Header.Height || secondHost.Height() == block.Header.Height {
		t.Errorf("heights are %d and %d, expected only the first host at %d", firstHost.Height(), secondHost.Height(), block.Header.Height)
	}
}

// Counterexample 14: a justified era-ending block is the only block that a quorum can
// finalize, although it omits evidence that has become overdue.
func TestJustifiedEraEndingBlockIsApprovedDespiteOverdueEvidence(t *testing.T) {
	s := startScript(t, Config{Stakes: []uint64{1000, 1000, 1000, 1000, 1}, Byzantine: types.NewBitmap(4)})
	proposal := s.waitForEraEndingProposal(1)
	undo := s.DropFinalizingVotes()
	s.WaitForProof(proposal.View, StepCertificateF)
	for _, h := range s.Hosts[:4] {
		s.ShowEvidence(h, s.SignDoubleVote(3, 4))
	}
	s.RunFor(3 * Slot)
	undo()
	s.CheckConvergence()
	s.expectEntryCounts(1, 0)
}

// Counterexample 17: one validator answers everything with `duplicate`.
func TestOneFalseReplyMakesNoInstanceAStandby(t *testing.T) {
	s := startVersion4Script(t, Config{Byzantine: types.NewBitmap(0)})
	s.Hosts[0].Behavior = ClaimDuplicate
	s.Hosts[1].Kill()
	s.Hosts[1].Start()
	if s.RunUntil(10*Slot, func() bool {
		return slices.ContainsFunc(s.Hosts, func(h *Host) bool { return h.HasRole(peers.RoleStandby) })
	}) {
		t.Fatal("a validator with one instance is on standby")
	}
	s.CheckConvergence()
}

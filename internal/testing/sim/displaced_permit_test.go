package sim

import (
	"slices"
	"testing"

	"marlowe.example/marrow/internal/replica/consensus/protocol"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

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

// Half of the stake obtains a permit for the tip's block again, around the F of its child. The child's
// finality then displaces that permit at the victim, so rule 13.4 lowers the bound of an intact disk.
func TestRecoveryDropsAnApprovalWhosePermitConflictsWithFinality(t *testing.T) {
	s := startScript(t, Config{Byzantine: types.NewBitmap(0, 1), Exempt: BeyondExemptions})
	faulty, victim, uninformed := s.Hosts[0], s.Hosts[2], s.Hosts[3]
	reconnect := s.Drop(func(m *Message) bool { return m.To == uninformed })
	s.WaitForBlocks(1, s.Hosts[:3]...)
	allowBlocks := s.DropLeaderMessages()
	deliverShares := s.DropKinds(wire.KindShares)
	tip := *faulty.Replica().Chain.Finality()
	tip.Certificates = tip.Certificates[:len(tip.Certificates)-1]
	stopAtFaultyView := func() (undo func()) {
		view := s.FindViewLedBy(faulty, faulty.View()+1)
		undo = s.dropTimeoutsFrom(view)
		s.WaitForView(view, faulty, victim)
		return undo
	}

	leaveView := stopAtFaultyView()
	s.RunFor(Slot)
	child := s.ProposeChild(faulty, 0, victim)
	for _, step := range []Step{StepPermitJ, StepPermitF} {
		s.Deliver(faulty, wire.KindAnnouncement, s.BuildProof(child, step), victim)
	}
	leaveView()
	leaveView = stopAtFaultyView()
	reconnect()
	s.WaitForView(faulty.View(), uninformed)
	repeated := faulty.SignProposal(faulty.View(), tip, 0)
	s.Deliver(faulty, wire.KindProposal, repeated, uninformed)
	permit := s.BuildProof(repeated, StepPermitJ)
	for _, proof := range []*protocol.Proof{permit, s.BuildProof(child, StepCertificateF)} {
		s.Deliver(faulty, wire.KindAnnouncement, proof, victim)
	}
	leaveView()
	deliverShares()
	if !s.restartAndFinalize(victim, types.NewFinalizingLink(permit.Permit.Link.Target), allowBlocks) {
		t.Errorf("%v has kept the bound of a displaced permit", victim)
	}
}

// Only the victim has permit(J), and no permits conflict. The exemptions of a fork do not excuse its loss.
func TestRecoveryKeepsAnApprovalWhosePermitIsNotDisplaced(t *testing.T) {
	s := startScript(t, Config{Byzantine: types.NewBitmap(0, 1), Exempt: BeyondExemptions})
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

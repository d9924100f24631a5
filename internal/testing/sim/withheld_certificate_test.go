package sim

import (
	"testing"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/consensus/protocol"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// Only the faulty leader has certificate(F) of its block's parent. A validator that ignores the
// leader's proofs does not adopt it. After an approval of that block, its watermark would exclude
// every source that a correct leader knows.
func TestWithheldCertificateDoesNotRaiseAnApprovalWatermark(t *testing.T) {
	s := startScript(t, Config{Byzantine: types.NewBitmap(0)})
	faulty, victim, correct := s.Hosts[0], s.Hosts[1], s.Hosts[1:]
	view := s.FindViewLedBy(faulty, faulty.View()+2)
	for s.FindLeader(view-1) == faulty {
		view = s.FindViewLedBy(faulty, view+1)
	}
	s.WaitForView(view-1, s.Hosts...)
	deliverVotes, deliverTimeouts := s.DropFinalizingVotes(), s.dropTimeoutsFrom(view)
	finality := s.WaitForProof(view-1, stepCount-1).Justification
	victim.Replica().Context.BlockNode(faulty.Node, types.ErrInvalidSignature)
	faulty.Behavior, faulty.process.adversary.withheldFrom = Withhold, s.drawNodes(1)
	s.WaitForView(view, victim, faulty)
	audience := types.NewBitmap(victim.Node)
	faulty.BuildBlock(view, finality, 0, audience, func(proposal *protocol.Proposal) {
		faulty.process.sendToNodes(audience, wire.KindProposal, codec.Encode(proposal))
	})
	s.RunFor(Slot)
	faulty.Kill()
	deliverTimeouts()
	s.WaitForView(view+1, correct...)
	deliverVotes()
	height := s.Height()
	s.WaitWithin(finalityDeadline, "finality", func() bool { return s.Height() > height })
}

// The victim still hears the failed leader, so it sends no timeout that a peer would answer with its proofs.
func TestProposalOfALaterViewMakesAValidatorAskForItsProof(t *testing.T) {
	s := startScript(t, Config{Stakes: EqualStakes(7)})
	view := s.Hosts[0].View()
	failed, next := s.FindLeader(view), s.FindLeader(view+1)
	if failed == next {
		t.Fatalf("%v leads views %d and %d, expected two leaders", failed, view, view+1)
	}
	victim := s.ListOthers(failed, next)[0]
	s.Drop(func(m *Message) bool {
		hasProof := m.Kind == wire.KindStatus || m.Kind == wire.KindTimeout || m.Kind == wire.KindAnnouncement
		isAnswer := m.Kind == wire.KindStatus && m.From == next && s.FindProposal(view+1) != nil
		return (m.From == failed && m.To != victim) || (m.To == victim && hasProof && !isAnswer)
	})
	s.WaitWithin(2*Slot, "proposal", func() bool { return s.FindProposal(view+1) != nil })
	s.WaitWithin(Slot/4, "view change", func() bool { return victim.View() > view })
}

package sim

import (
	"slices"
	"testing"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/consensus/protocol"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// nameCollector makes each proposal name collector, as if that host were at another site.
func (s *Script) nameCollector(collector *Host) {
	s.onSend = func(m *Message) {
		var proposal protocol.Proposal
		if m.Kind == wire.KindProposal && codec.Decode(m.Payload, &proposal) == nil {
			proposal.Collectors = []types.NodeID{collector.Node}
			proposal.Signature = s.TransportKeys[proposal.Leader].SignMessage(proposal.BuildSignedMessage(s.GenesisHash))
			m.Payload = codec.Encode(&proposal)
		}
	}
}

// Validators ignore a collector's first request for a vote that they have already sent it.
func TestLeaderGetsTheVotesThatItMissedAsACollector(t *testing.T) {
	s := startScript(t, Config{})
	view := s.Hosts[0].View() + 1
	for s.FindLeader(view) == s.FindLeader(view+1) {
		view++
	}
	nextLeader := s.FindLeader(view + 1)
	s.WaitForView(view, s.Hosts...)
	s.nameCollector(nextLeader)
	s.Drop(func(m *Message) bool {
		var shares protocol.Shares
		isShares := m.Kind == wire.KindShares && codec.Decode(m.Payload, &shares) == nil
		return isShares && nextLeader.View() == view && (shares.Vote != nil || m.To == nextLeader)
	})
	height := s.Height()
	if s.WaitForView(view+2, nextLeader); s.Height() == height {
		t.Errorf("view %d ended at height %d, expected a finalized block", view+1, height)
	}
}

// A validator that has permit(J) does not approve J, so the leader cannot build its own permit.
func TestLeaderFinalizesWithAPermitThatOnlyOneValidatorReceived(t *testing.T) {
	s := startScript(t, Config{Byzantine: types.NewBitmap(3)})
	leader, recipient, byzantine := s.Hosts[0], s.Hosts[2], s.Hosts[3]
	view := s.FindViewLedBy(leader, leader.View()+2)
	s.WaitForView(view, s.Hosts...)
	s.Drop(func(m *Message) bool {
		return (m.From == byzantine && m.Kind == wire.KindShares) || (m.To == recipient && m.Kind == wire.KindProposal)
	})
	permitted, height := s.WaitForProof(view, StepPermitJ), s.Height()
	s.Deliver(byzantine, wire.KindAnnouncement, permitted, recipient)
	s.Deliver(leader, wire.KindProposal, s.FindProposal(view), recipient)
	s.WaitWithin(Slot/3, "finality", func() bool { return s.Height() > height })
}

func TestBlockIsRequestedFromEachSignerBeforeAnyIsAskedAgain(t *testing.T) {
	s := startScript(t, Config{Stakes: EqualStakes(7)})
	leader, fetcher := s.Hosts[0], s.Hosts[1]
	view := s.FindViewLedBy(leader, leader.View()+2)
	s.WaitForView(view, s.Hosts...)
	var asked []types.NodeID
	s.Drop(func(m *Message) bool {
		if m.From == fetcher && m.Kind == wire.KindCandidateRequest {
			asked = append(asked, m.To.Node)
		}
		return m.To == fetcher || m.Kind == wire.KindShares || m.Kind == wire.KindTimeout
	})
	permitted := s.WaitForProof(view, StepPermitJ)
	signers := slices.Collect(permitted.Permit.Signers.All())
	for deadline := s.Elapsed() + 8*Slot; len(asked) < len(signers) && s.Elapsed() < deadline; s.RunFor(Slot / 4) {
		s.Deliver(s.Hosts[signers[0]], wire.KindAnnouncement, permitted, fetcher)
	}
	if !slices.Equal(slices.Sorted(slices.Values(asked)), signers) {
		t.Errorf("the requests went to validators %v, expected one to each of %v", asked, signers)
	}
}

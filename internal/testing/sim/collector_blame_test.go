package sim

import (
	"slices"
	"testing"

	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// Both proposals have the same link, so a collector gets a quorum of approvals for its copy.
func TestCollectorDoesNotAnnounceAnUnverifiedSource(t *testing.T) {
	s := startScript(t, Config{Stakes: EqualStakes(13), Byzantine: types.NewBitmap(0, 11, 12)})
	leader, collectors, voters := s.Hosts[0], s.Hosts[1:4], s.Hosts[4:]
	resumeLeader := s.Drop(func(m *Message) bool { return m.From == leader && m.IsFromLeader() })
	resumeFinality := s.DropFinalizingVotes()
	s.RunFor(4 * Slot)
	resumeViews := s.StopAtViewLedBy(leader)
	sendProposal := func(source types.Justification, recipients []*Host) {
		proposal := leader.SignProposal(leader.View(), source, 0)
		proposal.Collectors = []types.NodeID{1, 2, 3}
		proposal.Signature = s.TransportKeys[leader.Node].SignMessage(proposal.BuildSignedMessage(s.GenesisHash))
		s.Deliver(leader, wire.KindProposal, proposal, recipients...)
	}
	var valid types.Justification
	for _, proposal := range s.signatures.proposals {
		if proof := s.BuildProof(proposal, StepCertificateJ); proof != nil {
			valid = proof.Justification
		}
	}
	forged := types.Justification{Header: valid.Header, Certificates: slices.Clone(valid.Certificates)}
	forged.Certificates[0].Signature = leader.Replica().Chain.Finality().Certificates[0].Signature
	sendProposal(forged, collectors)
	sendProposal(valid, voters)
	for _, collector := range collectors {
		if voters[0].Replica().Context.IsBlocked(collector.Node) {
			t.Errorf("%v ignores the correct collector %v", voters[0], collector)
		}
	}
	resumeLeader()
	resumeViews()
	resumeFinality()
	for node := range s.config.Byzantine.All() {
		s.Hosts[node].Kill()
	}
	height := s.Height()
	s.WaitWithin(4*Slot, "finality", func() bool { return s.Height() > height })
}

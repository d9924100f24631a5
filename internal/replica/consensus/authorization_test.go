package consensus_test

import (
	"testing"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/consensus/protocol"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/testing/sim"
	"marlowe.example/marrow/types"
)

// stoppedView is a cluster of four that stays in a view of the Byzantine validator 0.
// The victim holds and has approved the proposal's block.
type stoppedView struct {
	*sim.Script
	leader, victim *sim.Host
	proposal       *protocol.Proposal
	// replyCount counts the victim's later messages with a vote or an approval.
	replyCount *int
}

func newStoppedView(t *testing.T) *stoppedView {
	t.Helper()
	// The tests sign with correct keys, which the cluster's log of signatures does not see.
	s := sim.NewScript(t, sim.Config{Byzantine: types.NewBitmap(0), Exempt: []sim.Property{sim.PropertyPermitFirst}})
	v := &stoppedView{Script: s, leader: s.Hosts[0], victim: s.Hosts[1]}
	s.DropLeaderMessages()
	s.StopAtViewLedBy(v.leader)
	s.RunFor(sim.Slot)
	v.proposal = s.ProposeChild(v.leader, 0, v.victim)
	v.replyCount = countMessages(s, v.victim, wire.KindShares)
	return v
}

func countMessages(s *sim.Script, sender *sim.Host, kind wire.Kind) *int {
	count := new(0)
	s.Drop(func(m *sim.Message) bool {
		if m.From == sender && m.Kind == kind {
			*count++
		}
		return false
	})
	return count
}

// quorumCases sign a message for a set of four equal validators.
var quorumCases = map[string]struct {
	isValid bool
	sign    func(s *sim.Script, message []byte) types.Multisignature
}{
	"valid":     {true, func(s *sim.Script, message []byte) types.Multisignature { return s.SignMessage(message, 0, 2, 3) }},
	"no_quorum": {false, func(s *sim.Script, message []byte) types.Multisignature { return s.SignMessage(message, 0, 2) }},
	"forged": {false, func(s *sim.Script, message []byte) types.Multisignature {
		return types.Multisignature{Signers: types.NewBitmap(0, 2, 3), Signature: s.SignMessage(message, 0).Signature}
	}},
}

func TestVoteNeedsAValidPermit(t *testing.T) {
	for name, test := range quorumCases {
		t.Run(name, func(t *testing.T) {
			v := newStoppedView(t)
			link := v.proposal.NextLink(v.proposal.View)
			permit := &types.Aggregate{Link: link, Multisignature: test.sign(v.Script, link.ApprovalMessage(v.GenesisHash))}
			v.Deliver(v.leader, wire.KindAnnouncement, &protocol.Proof{Justification: v.proposal.Justification, Permit: &protocol.Permit{Aggregate: *permit}}, v.victim)
			if hasVoted := *v.replyCount > 0; hasVoted != test.isValid {
				t.Errorf("the validator has voted: %t, expected %t", hasVoted, test.isValid)
			}
		})
	}
}

func TestFinalizingVoteNeedsTheJustifyingCertificate(t *testing.T) {
	v := newStoppedView(t)
	link := types.NewFinalizingLink(v.proposal.NextLink(v.proposal.View).Target)
	permit := &types.Aggregate{Link: link, Multisignature: v.SignMessage(link.ApprovalMessage(v.GenesisHash), 0, 2, 3)}
	v.Deliver(v.leader, wire.KindAnnouncement, &protocol.Proof{Justification: v.proposal.Justification, Permit: &protocol.Permit{Aggregate: *permit}}, v.victim)
	if *v.replyCount > 0 {
		t.Error("the validator voted for F without certificate(J)")
	}
}

func TestFinalityNeedsValidCertificates(t *testing.T) {
	for name, test := range quorumCases {
		t.Run(name, func(t *testing.T) {
			v := newStoppedView(t)
			proof, justifying := &protocol.Proof{Justification: v.proposal.Justification}, v.proposal.NextLink(v.proposal.View)
			for _, link := range []types.Link{justifying, types.NewFinalizingLink(justifying.Target)} {
				signature := test.sign(v.Script, link.VoteMessage(v.GenesisHash))
				proof.Certificates = append(proof.Certificates, types.Aggregate{Link: link, Multisignature: signature})
			}
			v.Deliver(v.leader, wire.KindAnnouncement, proof, v.victim)
			if isFinal := v.victim.Height() == proof.Header.Height; isFinal != test.isValid {
				t.Errorf("the block is final: %t, expected %t", isFinal, test.isValid)
			}
		})
	}
}

func TestViewChangeNeedsAValidTimeoutCertificate(t *testing.T) {
	for name, test := range quorumCases {
		t.Run(name, func(t *testing.T) {
			v := newStoppedView(t)
			view := v.proposal.View
			v.Deliver(v.leader, wire.KindStatus, &protocol.Status{
				Finality: protocol.Proof{Justification: *v.victim.Replica().Chain.Finality()},
				TimedOut: &protocol.TimeoutCertificate{View: view, Multisignature: test.sign(v.Script, view.TimeoutMessage(v.GenesisHash))},
			}, v.victim)
			if hasLeft := v.victim.View() > view; hasLeft != test.isValid {
				t.Errorf("the validator has left view %d: %t, expected %t", view, hasLeft, test.isValid)
			}
		})
	}
}

func TestOnlyTheLeadersProposalIsApproved(t *testing.T) {
	s := sim.NewScript(t, sim.Config{Stakes: sim.EqualStakes(7), Byzantine: types.NewBitmap(0, 1)})
	leader, forger, victim := s.Hosts[0], s.Hosts[1], s.Hosts[2]
	s.DropLeaderMessages()
	s.StopAtViewLedBy(leader)
	s.RunFor(sim.Slot)
	var proposal *protocol.Proposal
	leader.BuildBlock(leader.View(), *leader.Replica().Chain.Finality(), 0, types.NewBitmap(victim.Node), func(built *protocol.Proposal) {
		proposal = built
	})
	s.RunFor(sim.ReactionTime)
	replyCount := countMessages(s, victim, wire.KindShares)
	for _, claimed := range []*sim.Host{forger, leader} {
		forged := *proposal
		forged.Leader = claimed.Node
		forged.Signature = s.TransportKeys[forger.Node].SignMessage(forged.BuildSignedMessage(s.GenesisHash))
		_ = victim.Replica().Context.Dispatch(forger.Peer(), wire.KindProposal, codec.Encode(&forged))
	}
	if s.RunFor(sim.ReactionTime); *replyCount > 0 {
		t.Fatal("the validator approved a proposal that the leader has not signed")
	}
	if s.Deliver(forger, wire.KindProposal, proposal, victim); *replyCount == 0 {
		t.Error("the validator did not approve the leader's relayed proposal")
	}
}

func TestProposalMustContinueAJustifiedCheckpointInItsView(t *testing.T) {
	for name, buildPath := range map[string]func(finality types.Justification) types.Justification{
		"forged_source": sim.ForgeSource,
		"earlier_view": func(finality types.Justification) types.Justification {
			return types.Justification{Header: finality.Header}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := sim.NewScript(t, sim.Config{Byzantine: types.NewBitmap(0)})
			leader, victim := s.Hosts[0], s.Hosts[1]
			s.DropLeaderMessages()
			view := s.FindViewLedBy(leader, leader.View()+4)
			for s.FindLeader(view+1) != leader {
				view = s.FindViewLedBy(leader, view+1)
			}
			s.WaitForView(view, leader, victim)
			header := s.ProposeChild(leader, 0, victim).Header
			s.WaitForView(view+1, leader, victim)
			if !victim.Replica().Chain.HasExecutedBlock(header.Hash()) {
				t.Fatal("the victim does not hold the block")
			}
			replyCount := countMessages(s, victim, wire.KindShares)
			proposal := leader.SignProposal(leader.View(), buildPath(s.SignFinality(&header, s.Registry().Set)), 0)
			_ = victim.Replica().Context.Dispatch(leader.Peer(), wire.KindProposal, codec.Encode(proposal))
			if s.RunFor(sim.ReactionTime); *replyCount > 0 {
				t.Error("the validator approved the proposal")
			}
		})
	}
}

func signApproval(s *sim.Script, claimed, signer *sim.Host, link types.Link) *protocol.Shares {
	share := s.Signers[signer.Node].Sign(link.ApprovalMessage(s.GenesisHash))
	return &protocol.Shares{Validator: claimed.Node, Approval: &protocol.SignedLink{Link: link, Share: share}}
}

// The leader has its own approval and one more, so that a third completes the permit.
func TestLeaderCountsOnlyAuthenticShares(t *testing.T) {
	for name, isRelayed := range map[string]bool{"direct": false, "relayed": true} {
		t.Run(name, func(t *testing.T) {
			s := sim.NewScript(t, sim.Config{Byzantine: types.NewBitmap(0)})
			forger, leader, second, third := s.Hosts[0], s.Hosts[1], s.Hosts[2], s.Hosts[3]
			s.DropKinds(wire.KindShares)
			s.StopAtViewLedBy(leader)
			link := s.WaitForProof(leader.View(), sim.StepPermitJ).Permit.Link
			announcementCount := countMessages(s, leader, wire.KindAnnouncement)
			s.Deliver(second, wire.KindShares, signApproval(s, second, second, link), leader)
			forged := signApproval(s, forger, third, link)
			if isRelayed {
				forged = signApproval(s, third, forger, link)
			}
			if s.Deliver(forger, wire.KindShares, forged, leader); *announcementCount > 0 {
				t.Fatal("the leader announced a permit with two valid approvals of four")
			}
			if s.Deliver(third, wire.KindShares, signApproval(s, third, third, link), leader); *announcementCount == 0 {
				t.Error("the leader announced no permit with three valid approvals of four")
			}
		})
	}
}

func TestOnlyAQuorumOfAuthenticTimeoutsEndsAView(t *testing.T) {
	v := newStoppedView(t)
	view := v.proposal.View
	var status protocol.Status
	v.Drop(func(m *sim.Message) bool {
		return m.From == v.victim && m.Kind == wire.KindStatus && codec.Decode(m.Payload, &status) != nil
	})
	v.RunFor(sim.Slot)
	deliverTimeout := func(sender, signer *sim.Host) {
		timeout := &protocol.Timeout{Share: v.Signers[signer.Node].Sign(view.TimeoutMessage(v.GenesisHash)), Status: status}
		v.Deliver(sender, wire.KindTimeout, timeout, v.victim)
	}
	deliverTimeout(v.victim, v.victim)
	deliverTimeout(v.Hosts[2], v.Hosts[2])
	if deliverTimeout(v.leader, v.Hosts[3]); v.victim.View() != view {
		t.Fatal("two valid timeouts of four ended the view")
	}
	if deliverTimeout(v.Hosts[3], v.Hosts[3]); v.victim.View() == view {
		t.Error("three valid timeouts of four did not end the view")
	}
}

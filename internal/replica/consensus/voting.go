package consensus

import (
	"slices"

	"marlowe.example/marrow/internal/base/assert"
	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/consensus/protocol"
	"marlowe.example/marrow/internal/replica/consensus/safety"
	"marlowe.example/marrow/internal/replica/consensus/verified"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/signer"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// isUsableView reports whether the validator may propose or approve at all in the current view (rule 10).
func (e *Engine) isUsableView() bool {
	if e.version4 != nil {
		return e.Peers.Role() == peers.RoleActive && !e.version4.MustSkip(e.turn.View)
	}
	return e.Peers.Role().CanVote() && e.turn.View != types.FirstView(e.turn.View.Era())
}

// canPropose reports whether the validator leads the current view if it is drawn.
func (e *Engine) canPropose() bool {
	return e.isUsableView() && (!e.incarnation.isOmitted() || e.pacemaker.IsStalled(e.ctx.Elapsed()))
}

// canApprove reports whether the validator may approve in the current view (rule 13).
func (e *Engine) canApprove() bool {
	if !e.isUsableView() || !e.isFenced() {
		return e.isUsableView()
	}
	var terms types.PermitTerms
	if proposal := e.voter.FindProposal(e.turn.View); proposal != nil {
		terms = proposal.Terms()
	}
	fence := e.buildApprovalFence(terms)
	return fence != nil && e.signerState.MayApprove(fence)
}

// buildApprovalFence returns the fence of an approval under terms in the current view, or nil like buildFence.
func (e *Engine) buildApprovalFence(terms types.PermitTerms) *signer.Fence {
	fence := e.buildFence()
	if fence != nil {
		fence.Terms, fence.Listed = terms, e.findListedID(terms, e.signerState.ID)
	}
	return fence
}

// findListedID returns id if the current view's proposal has terms and lists it, and otherwise zero.
func (e *Engine) findListedID(terms types.PermitTerms, id types.IncarnationID) types.IncarnationID {
	if proposal := e.voter.FindProposal(e.turn.View); proposal != nil && proposal.Terms() == terms && slices.Contains(proposal.Content().Candidates, id) {
		return id
	}
	return types.IncarnationID{}
}

func (e *Engine) buildVoterInput() safety.Input {
	return safety.Input{
		View: e.turn.View, Leader: e.turn.Leader, HighestRound: e.status.GetHighestRound(),
		CanVote: e.Peers.Role().CanVote(), CanApprove: e.canApprove(), AwaitsPartner: e.awaitsPartner,
	}
}

// proposedBlocks implements safety.Blocks.
type proposedBlocks struct{ *slotClock }

func (b proposedBlocks) HasExecutedBlock(hash types.Hash) bool { return b.Chain.HasExecutedBlock(hash) }

func (b proposedBlocks) CheckIDs(hash types.Hash) (isRepeated, isKnown bool) {
	return b.Chain.CheckIDs(hash)
}

func (b proposedBlocks) HasDueEvidence(hash types.Hash) bool {
	block, result := b.Chain.FindUnfinalized(hash)
	return block == nil || b.Enforcer.AllowBlock(block, result, b.turn.Leader)
}

func (e *Engine) handleProposal(sender wire.Peer, payload []byte) error {
	message := new(protocol.Proposal)
	if err := codec.Decode(payload, message); err != nil {
		return err
	}
	if !e.turn.IsExpected(message.View, message.Leader) {
		return nil
	}
	proposal, err := e.newVerifier().VerifyProposal(message)
	if err == nil {
		e.checkSenderInstance(sender, func() { e.acceptProposal(sender, proposal) })
	}
	return err
}

func (e *Engine) acceptProposal(sender wire.Peer, proposal *verified.Proposal) {
	message := proposal.Content()
	if !e.turn.IsExpected(message.View, message.Leader) {
		return
	}
	collectors := e.collection.listCollectors(message)
	e.trigger.RunSoon()
	if isFirst := e.voter.HandleProposal(e.buildVoterInput(), sender, proposal, collectors); !isFirst {
		return
	}
	e.pacemaker.RecordProposal(e.ctx.Elapsed(), message.View)
	e.subscriptions.requestViewProof(sender, message.View)
	e.leader.lastProposedView = max(e.leader.lastProposedView, message.View)
	if len(message.Certificates) == 0 {
		e.Pipeline.Seal(sender, message.View, message.Seal)
		e.collection.collectIfNamed(message)
		return
	}
	source := &pendingProof{proof: &protocol.Proof{Justification: message.Justification}}
	e.pending.addMessage(&pendingMessage{sender: sender, content: message, isRequest: true}, source)
}

// finishProposal continues with the proposal of a justified block. It is collected
// only now, because a recipient would block this node for a forged certificate.
func (e *Engine) finishProposal(resolved *pendingMessage, proposal *protocol.Proposal) {
	if resolved.isAdopted {
		e.voter.HandleSource(proposal.View, resolved.proof)
		e.collection.collectIfNamed(proposal)
	}
}

func (e *Engine) handleAnnouncement(sender wire.Peer, proof *protocol.Proof) {
	if proof.Permit != nil && e.voter.DropAnsweredRequest(sender, proof.Permit.Link) {
		proof.Permit = nil
	}
	e.pending.addAnnouncement(sender, proof)
}

// finishPermit answers a request for a vote.
func (e *Engine) finishPermit(resolved *pendingMessage, permitted *protocol.Proof) {
	sender, link := resolved.sender, permitted.Permit.Link
	if !resolved.isRequest || safety.IsSuperseded(link, e.status.GetHighestRound()) {
		e.sendStatus(sender)
		return
	}
	if !resolved.isAdopted {
		return
	}
	isFromCollector := sender.Node == e.turn.Leader
	if proposal := e.voter.FindProposal(e.turn.View); proposal != nil && link.View() == e.turn.View {
		isFromCollector = isFromCollector || slices.Contains(proposal.Content().Collectors, sender.Node)
	}
	actions := e.voter.HandlePermit(e.buildVoterInput(), sender, resolved.proof)
	// Any peer can reveal an earlier view's permit, which must not extend this view.
	if actions.Sign != nil && (link.View() == e.turn.View || isFromCollector) {
		e.pacemaker.RecordPermit(e.ctx.Elapsed(), e.turn.View)
	}
	if actions.IsApprovalSkipped && sender.Node != e.turn.Leader {
		e.ctx.After(e.ctx.Tuning().Views.RoundDelay, func() { e.sendPermitToLeader(link) })
	}
	e.performVoterActions(actions)
}

// sendPermitToLeader acts if the current view's link still has no certificate. A faulty
// collector may have withheld its permit from the leader, which lacks the own approval.
func (e *Engine) sendPermitToLeader(link types.Link) {
	leader, isReachable := e.Peers.Routes.FindReachable(e.turn.Leader)
	if isReachable && link.View() == e.turn.View && e.status.GetSourceRound() < link.Target.Round {
		e.sendStatus(leader)
	}
}

func (e *Engine) performVoterActions(actions safety.Actions) {
	if actions.Sign != nil {
		e.signBallot(*actions.Sign)
	}
	if actions.PartnerApproval != nil {
		e.requestPartnerApproval(*actions.PartnerApproval)
	}
	if actions.Reply != nil {
		e.sendReply(actions.Reply)
	}
	if actions.Refusal != "" {
		e.refuseView(e.turn.View, actions.Refusal)
	}
}

// assertSignable checks again what claim 1 rests on, independently of the voter.
func (e *Engine) assertSignable(ballot safety.Request) {
	highestRound := e.status.GetHighestRound()
	if link := ballot.Vote; link != (types.Link{}) {
		assert.That(e.Peers.Role().CanVote(), "vote for %v in role %d", link, e.Peers.Role())
		assert.That(highestRound >= link.View().Round(), "vote for %v, whose permit would not be stored", link)
		assert.That(!link.IsFinalizing() || e.status.GetSourceRound() >= link.Source.Round, "vote for %v from an unjustified source", link)
	}
	if link := ballot.Approval; link != (types.Link{}) {
		assert.That(e.canApprove() && link.View() == e.turn.View, "approval of %v in view %d", link, e.turn.View)
		assert.That(link.View().Era() == e.tip.Set.Era(), "approval of %v under the registry of era %d", link, e.tip.Set.Era())
		assert.That(!e.awaitsPartner(link, ballot.Terms), "approval of %v without the other host of the pair", link)
		assert.That(e.Chain.HasExecutedBlock(link.Target.Hash), "approval of %v without its block", link)
		assert.That(!link.IsFinalizing() || highestRound >= link.Source.Round, "approval of %v without permit(J)", link)
	}
}

func (e *Engine) signBallot(ballot safety.Request) {
	e.assertSignable(ballot)
	request := signer.Request{Vote: ballot.Vote, Approval: ballot.Approval, Fence: e.buildApprovalFence(ballot.Terms)}
	if e.version4 != nil {
		request.ApprovalFloor = e.version4.GetApprovalFloor()
	}
	voter := e.voter
	e.durable.storeAndSign(request, func(response signer.Response, _ *protocol.Status) {
		if e.version4 != nil {
			e.version4.CheckContinuity()
		}
		if e.voter != voter {
			return // Another instance may have taken over since the decision to sign.
		}
		signatures := safety.Signatures{Vote: response.Vote, Approval: response.Approval, IsCandidate: response.IsCandidate}
		e.performVoterActions(e.voter.HandleSignatures(e.buildVoterInput(), ballot, signatures))
		if response.Vote == nil {
			return
		}
		shares := protocol.Shares{Validator: e.Peers.SelfPeer().Node, Vote: &protocol.SignedLink{Link: ballot.Vote, Share: *response.Vote}}
		if vote, isValid := shares.CompressVote(e.ctx.Scheme); isValid {
			e.Enforcer.ObserveVerified(vote)
		}
	})
}

func (e *Engine) sendReply(reply *safety.Reply) {
	self := e.Peers.SelfPeer()
	shares := &protocol.Shares{
		Validator: self.Node, Vote: reply.Vote, Approval: reply.Approval,
		Terms: reply.Terms, IsCandidate: reply.IsCandidate,
	}
	payload := codec.Encode(shares)
	for _, recipient := range reply.Recipients {
		if recipient == self {
			e.collection.addShares(shares)
		} else if shares.Vote != nil || shares.Approval != nil {
			e.Peers.Send(recipient, wire.KindShares, payload)
		}
		if reply.IsRefused {
			e.sendStatus(recipient)
		}
	}
}

func (e *Engine) handleShares(sender wire.Peer, shares *protocol.Shares) {
	if e.ctx.IsBlocked(sender.Node) {
		return
	}
	e.collection.observeVote(sender, shares)
	if sender.Node == shares.Validator {
		e.checkSenderInstance(sender, func() { e.collection.addShares(shares) })
	}
}

package consensus

import (
	"errors"
	"slices"

	"marlowe.example/marrow/internal/codec"
	"marlowe.example/marrow/internal/crypto/bls"
	"marlowe.example/marrow/internal/peers"
	"marlowe.example/marrow/internal/signer"
	"marlowe.example/marrow/internal/wire"
	"marlowe.example/marrow/types"
)

// maxBallotRecipients bounds the relays that wait for one reply.
const maxBallotRecipients = 8

// heldProposal is the first proposal that the leader of a view has signed.
type heldProposal struct {
	*Proposal
	link types.Link
	// senders have not been answered yet.
	senders []wire.Peer
	// isSourceVerified is true for a new block, whose own votes justify its source.
	isSourceVerified bool
}

// ballot is what one reply signs. A zero link is absent.
type ballot struct {
	vote, approval types.Link
}

// signedBallot makes repeated requests for a ballot cost one signature.
type signedBallot struct {
	view       types.View
	isSigned   bool
	isRefused  bool
	payload    []byte
	recipients []wire.Peer
}

// canApprove reports whether the validator may propose and approve in the
// current view (rules 10 and 13).
func (e *Engine) canApprove() bool { return e.Peers.Role() == peers.RoleActive && !e.mustSkipView() }

func (e *Engine) mustSkipView() bool {
	view := e.current.View
	return view <= e.recovery.lastSkippedView || view == types.FirstView(view.Era())
}

func (e *Engine) handleProposal(sender wire.Peer, payload []byte) error {
	proposal := new(Proposal)
	if err := codec.Decode(payload, proposal); err != nil {
		return err
	}
	if !e.current.IsNear(proposal.View) {
		return nil
	}
	link := proposal.NextLink(proposal.View)
	if !e.current.VerifyLeaderSignature(proposal.View, proposal.BuildSignedMessage(e.ctx.GenesisHash), proposal.Signature) {
		return errors.New("proposal is not signed by the leader of its view")
	}
	if err := proposal.CheckNextLink(link); err != nil || link.View() != proposal.View {
		return errors.Join(errors.New("proposal does not justify its block in its view"), err)
	}
	e.admit(sender, 0, func() {
		held := e.proposals[proposal.View]
		if held == nil && e.current.IsNear(proposal.View) {
			held = e.holdProposal(sender, proposal, link, payload)
		}
		if held != nil && held.link == link {
			held.senders = e.addRecipient(held.senders, sender)
			e.update()
		}
	})
	return nil
}

func (e *Engine) holdProposal(sender wire.Peer, proposal *Proposal, link types.Link, payload []byte) *heldProposal {
	held := &heldProposal{Proposal: proposal, link: link}
	e.proposals[proposal.View] = held
	e.recordProgress(proposal.View)
	// The relay waits for the source's verification, because its recipient would
	// blame this node for a forged certificate.
	finishVerification := func(isVerified bool) {
		if held.isSourceVerified = isVerified; isVerified {
			e.relayLeaderMessage(sender, proposal.View, wire.KindProposal, payload)
		}
	}
	if len(proposal.Certificates) == 0 {
		e.Pipeline.Seal(proposal.View, proposal.SegmentCount)
		finishVerification(true)
	} else {
		e.adopt(&adoption{peer: sender, proof: &Proof{Justification: proposal.Justification}, isRequest: true, done: finishVerification})
	}
	return held
}

// addRecipient always has room for the leader, so that peers cannot displace it by
// repeating its request first.
func (e *Engine) addRecipient(recipients []wire.Peer, peer wire.Peer) []wire.Peer {
	if len(recipients) >= maxBallotRecipients && peer.Node != e.current.Leader || slices.Contains(recipients, peer) {
		return recipients
	}
	return append(recipients, peer)
}

// advanceProposal approves J under rule 2. A held block has been verified and
// executed as a valid child of its parent.
func (e *Engine) advanceProposal() {
	held := e.proposals[e.current.View]
	if held == nil || len(held.senders) == 0 || !e.canApprove() || !held.isSourceVerified || !e.Chain.IsHeld(held.link.Target.Hash) {
		return
	}
	// A quorum has already accepted the slot of a justified block.
	if len(held.Certificates) == 0 && !e.hasSlotEnded(&held.Header) {
		return
	}
	senders := held.senders
	held.senders = nil
	if e.getHighestRound() >= held.link.Target.Round {
		return // The permit exists already.
	}
	if block, result := e.Chain.FindUnfinalized(held.link.Target.Hash); block != nil && len(held.Certificates) == 0 && !e.Enforcer.AllowBlock(block, result, e.current.Leader) {
		e.timeOut("the block omits evidence")
		return
	}
	for _, sender := range senders {
		e.castBallot(sender, ballot{approval: held.link})
	}
}

func (e *Engine) handleAnnouncement(sender wire.Peer, payload []byte) error {
	proof := new(Proof)
	if err := codec.Decode(payload, proof); err != nil {
		return err
	}
	isRequest := proof.Permit != nil && !e.isSuperseded(proof.Permit.Link)
	e.adopt(&adoption{peer: sender, proof: proof, isRequest: isRequest, done: func(isAdopted bool) {
		switch {
		case proof.Permit == nil:
		case !isRequest || e.isSuperseded(proof.Permit.Link):
			e.sendStatus(sender)
		case isAdopted:
			e.relayLeaderMessage(sender, e.current.View, wire.KindAnnouncement, payload)
			e.vote(sender, proof.Permit.Link)
		}
	}})
	return nil
}

// isSuperseded reports whether a later view than the permitted link's has a permit.
func (e *Engine) isSuperseded(permitted types.Link) bool {
	return permitted.View() < types.View(e.getHighestRound()/2)
}

// vote applies rules 3 and 4. The permit for link is verified, its block is
// held, and for F the path in the same proof ends with certificate(J).
func (e *Engine) vote(collector wire.Peer, link types.Link) {
	if !e.Peers.Role().CanVote() {
		return
	}
	reply := ballot{vote: link}
	if !link.IsFinalizing() && link.View() == e.current.View && e.canApprove() {
		reply.approval = types.NewFinalizingLink(link.Target)
	}
	// Any peer can reveal an earlier view's permit, which must not extend this view.
	if e.ballots[reply] == nil && (link.View() == e.current.View || collector.Node == e.current.Leader) {
		e.recordProgress(e.current.View)
	}
	e.castBallot(collector, reply)
}

func (e *Engine) castBallot(recipient wire.Peer, reply ballot) {
	signed := e.ballots[reply]
	if signed == nil {
		signed = &signedBallot{view: e.current.View}
		e.ballots[reply] = signed
		e.storeAndSign(signer.Request{Vote: reply.vote, Approval: reply.approval}, func(response signer.Response, _ *Status) {
			e.completeBallot(signed, reply, response)
		})
	}
	signed.recipients = e.addRecipient(signed.recipients, recipient)
	e.sendBallot(signed)
}

func (e *Engine) completeBallot(signed *signedBallot, reply ballot, response signer.Response) {
	self, _ := e.Peers.Self()
	attach := func(link types.Link, share *bls.Share) *SignedLink {
		if share == nil {
			signed.isRefused = signed.isRefused || link != types.Link{}
			return nil
		}
		return &SignedLink{Link: link, Share: *share}
	}
	shares := &Shares{Validator: self, Vote: attach(reply.vote, response.Vote), Approval: attach(reply.approval, response.Approval)}
	if signed.isSigned = true; shares.Vote != nil || shares.Approval != nil {
		signed.payload = codec.Encode(shares)
	}
	e.sendBallot(signed)
	if vote, isValid := e.compressVote(shares); isValid {
		e.Enforcer.ObserveVerified(vote)
	}
	if signed.isRefused && reply.vote == (types.Link{}) && signed.view == e.current.View {
		e.timeOut("the proposal's source is below the approval watermark")
	}
}

func (e *Engine) sendBallot(signed *signedBallot) {
	if !signed.isSigned {
		return
	}
	for _, recipient := range signed.recipients {
		if signed.payload != nil {
			e.Peers.Send(recipient, wire.KindShares, signed.payload)
		}
		if signed.isRefused {
			e.sendStatus(recipient)
		}
	}
	signed.recipients = nil
}

// compressVote returns the vote in shares in the form that the slasher takes.
func (e *Engine) compressVote(shares *Shares) (types.Aggregate, bool) {
	if shares.Vote == nil {
		return types.Aggregate{}, false
	}
	signature, err := e.ctx.Scheme.Aggregate([]bls.Share{shares.Vote.Share})
	signers := types.Multisignature{Signers: types.NewBitmap(shares.Validator), Signature: signature}
	return types.Aggregate{Link: shares.Vote.Link, Multisignature: signers}, err == nil
}

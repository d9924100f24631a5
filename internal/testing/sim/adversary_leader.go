package sim

import (
	"slices"
	"time"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/blockstream/broadcast"
	"marlowe.example/marrow/internal/replica/chain"
	"marlowe.example/marrow/internal/replica/consensus/protocol"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/testing/forgery"
	"marlowe.example/marrow/types"
)

// maxProofDelay bounds how long the adversary waits for signatures, and keeps a proof.
const maxProofDelay = 10 * Slot

// BuildBlock makes a Byzantine host build an empty child of parent, which it must
// hold, and stream it to audience as the leader of view. Each variant gives another
// block. done gets the signed proposal, which has not been sent.
func (h *Host) BuildBlock(view types.View, parent types.Justification, variant int, audience types.Bitmap, done func(*protocol.Proposal)) {
	c, p := h.cluster, h.process
	// No link conflicts with 0 -> 1 except by having the same target round.
	harmlessVote := c.SignVotes(types.Link{Target: types.Checkpoint{Round: 1}}, h.Node)
	prologue := &chain.Prologue{
		View: view, Slot: max(parent.Header.Slot+1, c.Genesis.LastEndedSlot(p.Now())), Parent: parent,
		StrayVotes: slices.Repeat([]types.Aggregate{harmlessVote}, variant),
	}
	builder, err := p.replica.Chain.Begin(prologue, func(header *types.Header, err error) {
		if err == nil {
			done(h.streamBlock(audience, header, prologue))
		}
	})
	if err == nil {
		builder.Finish()
	}
}

func (h *Host) newFaultyLeader(view types.View) forgery.Leader {
	turn := h.process.turn
	turn.View, turn.Leader = view, h.Node
	return forgery.Leader{Env: h.process, Replica: h.Replica(), TransportKey: h.cluster.TransportKeys[h.Node], Turn: turn}
}

func (h *Host) streamBlock(audience types.Bitmap, header *types.Header, prologue *chain.Prologue, batches ...[]byte) *protocol.Proposal {
	adversary := h.process.adversary
	adversary.streamAudience = &audience
	defer func() { adversary.streamAudience = nil }()
	return h.newFaultyLeader(prologue.View).StreamBlock(header, prologue, batches...)
}

// BuildForgedBlock is like BuildBlock for a child of the tip with an unauthorized transfer.
func (h *Host) BuildForgedBlock(view types.View, audience types.Bitmap, done func(*protocol.Proposal)) {
	h.newFaultyLeader(view).BuildForgedBlock(func(header *types.Header, prologue *chain.Prologue, batch []byte) {
		h.cluster.recordEvent("forged_block", view)
		h.cluster.forgedHashes = append(h.cluster.forgedHashes, header.Hash())
		done(h.streamBlock(audience, header, prologue, batch))
	})
}

// SignProposal returns the host's proposal of justification's block in view.
func (h *Host) SignProposal(view types.View, justification types.Justification, segmentCount uint32) *protocol.Proposal {
	proposal := &protocol.Proposal{View: view, Leader: h.Node, Justification: justification, Seal: broadcast.Seal{SegmentCount: segmentCount}}
	h.signProposal(proposal)
	return proposal
}

func (h *Host) signProposal(proposal *protocol.Proposal) {
	proposal.Signature = h.cluster.TransportKeys[h.Node].SignMessage(proposal.BuildSignedMessage(h.cluster.GenesisHash))
}

// ForgePermit returns a permit(J) that names all validators, and that only the
// Byzantine keys have signed.
func (c *Cluster) ForgePermit(proposal *protocol.Proposal) *protocol.Proof {
	link := proposal.NextLink(proposal.View)
	signature := c.SignMessage(link.ApprovalMessage(c.GenesisHash), slices.Collect(c.config.Byzantine.All())...)
	for _, validator := range c.Registry().Set.Validators() {
		signature.Signers.Add(validator.Index)
	}
	permit := &protocol.Permit{Aggregate: types.Aggregate{Link: link, Multisignature: signature}}
	return &protocol.Proof{Justification: proposal.Justification, Permit: permit}
}

// RemoveLastCertificate returns the proof of the previous checkpoint on the same block.
func RemoveLastCertificate(justification types.Justification) types.Justification {
	justification.Certificates = slices.Clip(justification.Certificates[:len(justification.Certificates)-1])
	return justification
}

// ForgeSource returns a path that justifies finality's block with a wrong signature.
func ForgeSource(finality types.Justification) types.Justification {
	forged := finality.Certificates[0]
	forged.Signature = finality.Certificates[1].Signature
	return types.Justification{Header: finality.Header, Certificates: []types.Aggregate{forged}}
}

func (a *adversary) handleTurn() {
	view := a.turn.View
	if view == a.handledView {
		return
	}
	a.handledView = view
	a.scheduleRules()
	if a.hasBehavior(ForgeNotices) {
		a.sendToNodes(a.cluster.drawNodes(0.7), wire.KindIncarnation, a.buildNotice())
	}
	if a.turn.Leader == a.peer.Node && a.hasBehavior(leaderBehaviors) {
		a.leadView(view)
	}
	if a.hasBehavior(CompleteProofs) {
		a.completeTimeouts(view)
		if proposal := a.cluster.FindProposal(view - 1); proposal != nil && proposal.Header.Height > a.replica.Chain.Finality().Header.Height {
			a.announceSteps(proposal, a.cluster.drawNodes(0.7), true)
		}
	}
}

func (a *adversary) leadView(view types.View) {
	c, source := a.cluster, *a.replica.Chain.Finality()
	c.recordEvent("byzantine_view", view)
	audiences := []types.Bitmap{c.drawNodes(1)}
	if a.hasBehavior(Equivocate) {
		half := c.drawNodes(0.5)
		audiences = []types.Bitmap{half, audiences[0].Subtract(half)}
	}
	isOldSource := a.hasBehavior(ProposeOldSource) && source.IsFinal() && c.drawBool(0.7)
	if isOldSource {
		source = RemoveLastCertificate(source)
	}
	for variant, audience := range audiences {
		propose := func(proposal *protocol.Proposal) {
			if a.hasBehavior(VaryPermits) && c.hasIncarnations(view) {
				a.varyTerms(proposal)
				a.host.signProposal(proposal)
				a.After(c.drawDuration(Slot/2), func() { a.sendPartialPermit(proposal) })
			}
			a.sendToNodes(audience, wire.KindProposal, codec.Encode(proposal))
			a.announceSteps(proposal, audience, a.hasBehavior(DelayProofs))
			if a.hasBehavior(ForgePermits) {
				a.sendForgedPermit(proposal)
			}
		}
		switch {
		case isOldSource && c.drawBool(0.3):
			propose(a.host.SignProposal(view, source, 0))
		case a.hasBehavior(ForgePermits) && source.IsFinal() && c.drawBool(0.3):
			a.sendToNodes(audience, wire.KindProposal, codec.Encode(a.host.SignProposal(view, ForgeSource(source), 0)))
		case !a.isStopped && a.hasBehavior(ForgeTransfers) && c.drawBool(0.5):
			a.host.BuildForgedBlock(view, audience, propose)
		case !a.isStopped:
			a.host.BuildBlock(view, source, variant, audience, propose)
		}
	}
}

// sendForgedPermit draws per connection, so that the hosts of a pair get different ones.
func (a *adversary) sendForgedPermit(proposal *protocol.Proposal) {
	for _, local := range a.endpoints {
		if a.cluster.drawBool(0.5) {
			local.sendMessage(wire.KindAnnouncement, codec.Encode(a.cluster.ForgePermit(proposal)))
		}
	}
}

// pollUntil calls attempt at growing intervals until it succeeds or maxProofDelay ends.
func (a *adversary) pollUntil(attempt func() bool) {
	startedAt := a.Elapsed()
	var poll func()
	poll = func() {
		if age := a.Elapsed() - startedAt; !attempt() && age < maxProofDelay {
			a.After(Slot/100+age/8, poll)
		}
	}
	poll()
}

// announceSteps announces each step of proposal once its signatures exist.
func (a *adversary) announceSteps(proposal *protocol.Proposal, audience types.Bitmap, mayDelay bool) {
	for step := range stepCount {
		a.pollUntil(func() bool {
			proof := a.cluster.BuildProof(proposal, step)
			if proof != nil {
				a.releaseProof(audience, mayDelay && a.cluster.drawBool(0.4), wire.KindAnnouncement, codec.Encode(proof))
			}
			return proof != nil
		})
	}
}

func (a *adversary) completeTimeouts(view types.View) {
	a.pollUntil(func() bool {
		timeouts := a.cluster.aggregateTimeouts(view)
		if timeouts != nil {
			status := &protocol.Status{TimedOut: timeouts}
			status.Finality.Header = a.cluster.Genesis.Header()
			a.releaseProof(a.cluster.drawNodes(1), true, wire.KindStatus, codec.Encode(status))
		}
		return timeouts != nil || a.turn.View > view
	})
}

// releaseProof sends payload to audience, or if isDelayed to a part of it at first.
func (a *adversary) releaseProof(audience types.Bitmap, isDelayed bool, kind wire.Kind, payload []byte) {
	var delay time.Duration
	if isDelayed {
		a.sendToNodes(audience.Intersect(a.cluster.drawNodes(0.3)), kind, payload)
		delay = a.cluster.drawDuration(maxProofDelay)
	}
	a.After(delay, func() { a.sendToNodes(audience, kind, payload) })
}

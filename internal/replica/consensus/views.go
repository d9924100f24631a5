package consensus

import (
	"errors"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/blockstream/pipeline"
	"marlowe.example/marrow/internal/replica/chain"
	"marlowe.example/marrow/internal/replica/consensus/pacemaker"
	"marlowe.example/marrow/internal/replica/consensus/protocol"
	"marlowe.example/marrow/internal/replica/consensus/safety"
	"marlowe.example/marrow/internal/replica/signer"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// HandleProgress reports a new part of the block of view.
func (e *Engine) HandleProgress(view types.View) { e.pacemaker.RecordProgress(e.ctx.Elapsed(), view) }

// HandleStreamFailure reports that the leader of view does not deliver an acceptable block.
func (e *Engine) HandleStreamFailure(view types.View, err error) {
	reason := pacemaker.ReasonRefused
	if errors.Is(err, pipeline.ErrSlowLeader) {
		reason = pacemaker.ReasonOmitsBatches
	}
	e.pacemaker.ReportLeader(view, reason, err.Error())
	e.trigger.RunSoon()
}

// HandlePrologue reports the unverified start of a leader's block.
func (e *Engine) HandlePrologue(sender wire.Peer, prologue *chain.Prologue) {
	// The leader signed the prologue, so it answers for the proof, not the relay.
	leader := e.turn.FindLeader(prologue.View)
	origin, isReachable := e.Peers.Routes.FindReachable(leader)
	if sender.Node == leader {
		origin = sender
	} else if !isReachable {
		return
	}
	e.pending.addAnnouncement(origin, &protocol.Proof{Justification: prologue.Parent})
	lastNearSlot := e.ctx.Genesis.LastEndedSlot(e.ctx.Now().Add(2 * e.ctx.Slot))
	if prologue.Slot > max(prologue.Parent.Header.Slot+1, lastNearSlot) {
		e.refuseView(prologue.View, "the leader's slot is far ahead of the local clock")
	}
}

func (e *Engine) refuseView(view types.View, detail string) {
	e.pacemaker.ReportLeader(view, pacemaker.ReasonRefused, detail)
	e.trigger.RunSoon()
}

func (e *Engine) advancePacemaker() {
	view := e.turn.View
	if !e.Peers.Role().CanVote() {
		return
	}
	mustSkip := view == types.FirstView(view.Era()) || (e.version4 != nil && (e.version4.MustSkip(view) || e.version4.IsViewBlocked()))
	proposal := e.voter.FindProposal(view)
	actions := e.pacemaker.Advance(pacemaker.Input{
		Now: e.ctx.Elapsed(), MustSkip: mustSkip, MayLackPermit: e.incarnation.mayLackPermit(),
		IsProposalOutdated: proposal != nil && safety.IsOutdated(proposal.Link(), e.status.GetHighestRound()),
		IsProposalExecuted: proposal != nil && e.Chain.HasExecutedBlock(proposal.Link().Target.Hash),
		CertificateCount:   e.countPendingCertificates(),
		NeedsSlowSigner:    proposal != nil && e.needsSlowSigner(proposal.Content()),
		Lag:                e.ctx.GetLag(),
		DiskDelay:          e.durable.getSlowDelay(),
	})
	e.trigger.RunBy(actions.AdvanceBy)
	e.Peers.Probes.Probe(actions.Probes...)
	if actions.Sign {
		e.ctx.Logger.Debug("timed out", "view", view, "leader", e.turn.Leader, "reason", e.pacemaker.DescribeTimeout())
		e.durable.storeAndSign(signer.Request{Timeout: view}, func(response signer.Response, _ *protocol.Status) {
			e.pacemaker.HandleSignature(view, response.Timeout)
			e.trigger.RunSoon()
		})
	}
	if actions.Share != nil {
		e.sendTimeout(&actions)
	}
}

// followsTimeouts reports whether the previous view has ended with a timeout certificate.
func (c *core) followsTimeouts() bool {
	timedOut := c.status.Content().TimedOut
	return timedOut != nil && timedOut.View+1 == c.turn.View
}

// sendHeldPermit runs on entering a view. Faulty validators may have shown the permit only to this
// validator, after its timeout. It would then refuse the leader's source (rule 8).
func (e *Engine) sendHeldPermit() {
	if leader, isReachable := e.Peers.Routes.FindReachable(e.turn.Leader); isReachable && e.followsTimeouts() && e.status.Content().Permitted != nil {
		e.sendStatus(leader)
	}
}

// countPendingCertificates returns 0 if the highest justified block is final.
func (e *Engine) countPendingCertificates() int {
	if source := e.status.GetSource(); !source.IsFinal() {
		return len(source.Certificates)
	}
	return 0
}

func (e *Engine) sendTimeout(actions *pacemaker.Actions) {
	timeout := &protocol.Timeout{Share: *actions.Share, Status: *e.status.Content()}
	payload := codec.Encode(timeout)
	e.announceFailedView(payload)
	for _, node := range actions.Recipients {
		if e.Peers.IsSelf(node) {
			e.countTimeout(node, timeout)
		} else {
			e.Peers.SendTo(node, wire.KindTimeout, payload)
		}
	}
}

func (e *Engine) handleTimeout(sender wire.Peer, timeout *protocol.Timeout) {
	e.checkSenderInstance(sender, func() {
		view := timeout.Status.GetView()
		if view > e.turn.View {
			e.pending.addStatus(sender, &timeout.Status, timeout)
			return
		}
		e.pending.addStatus(sender, &timeout.Status, nil)
		if e.countTimeout(sender.Node, timeout); view < e.turn.View && !e.collection.isAnnouncingView() {
			e.sendStatus(sender)
		}
	})
}

func (e *Engine) countTimeout(node types.NodeID, timeout *protocol.Timeout) {
	view := timeout.Status.GetView()
	if view != e.turn.View || !e.Peers.Role().CanVote() || e.ctx.IsBlocked(node) {
		return
	}
	if node == e.turn.Leader && e.slowSigners.isAwaited {
		e.slowSigners.hasLeaderTimedOut = true
		e.trigger.RunSoon()
	}
	e.collection.addTimeout(node, &timeout.Share)
}

package consensus

import (
	"slices"
	"time"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/consensus/protocol"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/signer"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// partnerExchange is the state, in one view, of the approvals that both hosts of a pair store (rule 14).
// The partner stores a link first, so a signature exists only once both watermarks have it.
type partnerExchange struct {
	// requested has a zero link unless the voter waits for the partner. The query is repeated at repeatAt.
	requested protocol.PartnerApproval
	repeatAt  time.Duration
	// received are the approvals that the partner has stored.
	received []protocol.PartnerApproval
}

// awaitsPartner implements safety.Input.AwaitsPartner.
func (e *Engine) awaitsPartner(link types.Link, terms types.PermitTerms) bool {
	return terms.Kind == types.PermitMassRestart && e.incarnation.pair.needsPartner() &&
		!slices.Contains(e.exchange.received, protocol.PartnerApproval{Link: link, Terms: terms})
}

// requestPartnerApproval takes the approval that the voter waits for.
func (e *Engine) requestPartnerApproval(approval protocol.PartnerApproval) {
	if approval != e.exchange.requested {
		e.exchange.requested, e.exchange.repeatAt, e.hasAwaitedPartner = approval, 0, true
	}
	partner, isConnected := e.incarnation.pair.findPartner()
	if !isConnected || e.ctx.Elapsed() < e.exchange.repeatAt || e.status.GetHighestRound() < approval.Link.Source.Round {
		return
	}
	e.exchange.repeatAt = e.ctx.Elapsed() + e.ctx.Tuning().Views.RoundDelay
	e.ctx.Send(partner.Peer, wire.KindPartnerQuery, codec.Encode(&protocol.PartnerQuery{
		PartnerApproval: approval, Listed: e.findListedID(approval.Terms, partner.Notice.ID), Status: *e.status.Content(),
	}))
}

// isPartnerSlow makes the process report being slow, so that a mass restart that needs it gets longer limits. A
// missing answer does not count, because the partner may refuse the view, which must then end in time.
// A standby repeats nothing, or the two hosts would keep repeating each other.
func (e *Engine) isPartnerSlow() bool {
	partner, _ := e.incarnation.pair.findPartner()
	return e.Peers.Role().CanVote() && e.hasAwaitedPartner && partner.IsSlow
}

func (e *Engine) handlePartnerApproval(sender wire.Peer, approval *protocol.PartnerApproval) {
	if e.Peers.IsSelf(sender.Node) && *approval == e.exchange.requested {
		e.exchange.requested, e.exchange.received = protocol.PartnerApproval{}, append(e.exchange.received, *approval)
		e.trigger.RunSoon()
	}
}

// handlePartnerQuery first adopts the sender's proofs. The watermark excludes lower sources, so this host
// must hold the proof and the block of the link's source if it takes over.
func (e *Engine) handlePartnerQuery(sender wire.Peer, query *protocol.PartnerQuery) {
	if !e.Peers.IsSelf(sender.Node) || e.Peers.Role() == peers.RoleHalted {
		return
	}
	if link := query.Link; !link.IsFinalizing() && !e.Chain.HasExecutedBlock(link.Target.Hash) {
		// No leader streams to a standby, and the approval of F will need the block.
		e.FetchBlock(link.Target.Hash, func() []wire.Peer { return []wire.Peer{sender} })
	}
	e.pending.addStatus(sender, &query.Status, adoptionCallback(func(bool) { e.storePartnerApproval(sender, query) }))
}

// storePartnerApproval applies rules 1 and 13 to the link of query, and answers without a signature.
func (e *Engine) storePartnerApproval(sender wire.Peer, query *protocol.PartnerQuery) {
	fence, link := e.buildFence(), query.Link
	lacksFinalBlocks := e.IsBehindCheckpoint() || e.durable.getStoredHeight() > 0 || e.getProvenHeight() > 0
	switch {
	case fence == nil || lacksFinalBlocks || e.isStoringForPartner:
	case link.View() != e.turn.View || e.status.GetHighestRound() < link.Source.Round:
		e.sendStatus(sender)
	default:
		fence.Terms, fence.Listed, e.isStoringForPartner = query.Terms, query.Listed, true
		request := signer.Request{Approval: link, WithholdsApproval: true, Fence: fence}
		e.durable.storeAndSign(request, func(response signer.Response, _ *protocol.Status) {
			if e.isStoringForPartner = false; response.IsApproved {
				e.ctx.Send(sender, wire.KindPartnerApproval, codec.Encode(&query.PartnerApproval))
			} else {
				e.sendStatus(sender)
			}
		})
	}
}

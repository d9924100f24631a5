package sim

import (
	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/consensus/fencing"
	"marlowe.example/marrow/internal/replica/consensus/protocol"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func (a *adversary) drawPermitKind() types.PermitKind {
	return drawElement(a.random, types.PermitOrdinary, types.PermitMajority, types.PermitMassRestart)
}

// drawIncarnation returns zero, a new ID, the own entry, or the entry or the present incarnation of any key.
func (a *adversary) drawIncarnation() types.IncarnationID {
	c, created := a.cluster, types.IncarnationID(encodeFields(a.random.Uint64(), a.random.Uint64()))
	entries := c.incarnations.entries[c.Registry().Set.Era()]
	return drawElement(a.random, types.IncarnationID{}, created, created, entries[a.peer.Node], entries[a.peer.Node],
		entries[a.drawNode()], drawElement(a.random, c.Hosts...).incarnation)
}

// buildNotice draws every field. Its registration is validly signed, and can be old, early or for another key.
func (a *adversary) buildNotice() []byte {
	c, notice := a.cluster, new(fencing.Notice)
	notice.ID, notice.IsMarkedStandby, notice.IsImpaired = a.drawIncarnation(), c.drawBool(0.2), c.drawBool(0.2)
	for range drawElement(a.random, 0, 0, 1, 4) {
		notice.ConfirmedEntries = append(notice.ConfirmedEntries, a.drawIncarnation())
	}
	requested := types.Incarnation{
		ID: drawElement(a.random, notice.ID, a.drawIncarnation()), IsPersistent: c.drawBool(0.5),
	}
	validator := c.Registry().FindValidator(a.peer.Node)
	if validator != nil && !requested.ID.IsZero() && c.drawBool(0.7) {
		node := drawElement(a.random, a.peer.Node, a.peer.Node, a.drawNode())
		height := drawElement(a.random, c.Height(), c.Height(), a.random.Uint64N(c.Height()+3))
		transaction := types.Transaction{
			Member:    testnet.FormatMemberName(int(node) % len(c.MemberKeys)),
			Expiry:    c.Genesis.SlotEnd(c.Registry().Slot + 8),
			Operation: types.NewIncarnationRegistration(node, requested, height),
		}
		notice.Registration = testnet.Must(transaction.Sign(c.GenesisHash, c.TransportKeys[a.peer.Node]))
	}
	return codec.Encode(notice)
}

// buildPartnerApproval names a link of the present view, from the tip to a block that does not exist.
func (a *adversary) buildPartnerApproval() *protocol.PartnerApproval {
	link := a.replica.Chain.Finality().NextLink(a.turn.View)
	link.Target.Hash[0]++
	return &protocol.PartnerApproval{Link: link, Terms: types.PermitTerms{Kind: types.PermitMassRestart}}
}

// varyTerms draws the kind and the candidate list of proposal, which must then be signed again.
func (a *adversary) varyTerms(proposal *protocol.Proposal) {
	c := a.cluster
	if proposal.Kind, proposal.Candidates = a.drawPermitKind(), nil; proposal.Kind == types.PermitOrdinary {
		return
	}
	for _, h := range c.Hosts {
		if c.drawBool(0.9) {
			proposal.Candidates = append(proposal.Candidates, h.incarnation)
		}
		if c.drawBool(0.2) {
			proposal.Candidates = append(proposal.Candidates, a.drawIncarnation())
		}
	}
}

// SignTerms returns a copy of the host's proposal with kind, that lists the present incarnations of candidates.
func (h *Host) SignTerms(proposal *protocol.Proposal, kind types.PermitKind, candidates ...*Host) *protocol.Proposal {
	changed := *proposal
	changed.Kind, changed.Candidates = kind, nil
	for _, candidate := range candidates {
		changed.Candidates = append(changed.Candidates, candidate.process.getIdentity().ID)
	}
	h.signProposal(&changed)
	return &changed
}

// sendPartialPermit announces the real approvals of proposal as a permit, whatever their stake. It can also
// claim the other kind with a list, or that the candidates are registered.
func (a *adversary) sendPartialPermit(proposal *protocol.Proposal) {
	c, link := a.cluster, proposal.NextLink(proposal.View)
	permit := c.aggregateApprovals(a.turn.Set, link, proposal.ComputeTerms())
	if permit == nil {
		return
	}
	switch {
	case permit.Candidates == nil || c.drawBool(0.6):
	case c.drawBool(0.5):
		permit.Multisignature, *permit.Candidates = *permit.Candidates, permit.Multisignature
	default:
		permit.Terms.Kind = drawElement(a.random, types.PermitMajority, types.PermitMassRestart)
	}
	proof := &protocol.Proof{Justification: proposal.Justification, Permit: permit}
	a.sendToNodes(c.drawNodes(0.7), wire.KindAnnouncement, codec.Encode(proof))
}

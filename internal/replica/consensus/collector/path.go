package collector

import (
	"slices"

	"marlowe.example/marrow/internal/replica/consensus/protocol"
	"marlowe.example/marrow/types"
)

// path has the tallies that take one block from a proposal to finality. Validators
// answer the first collector that asks, so these can reach their quorums in any order.
type path struct {
	source types.Justification
	// Only justifyingVotes is set for the permit of an earlier view.
	justifyingApprovals, justifyingVotes *tally
	finalizingApprovals, finalizingVotes *tally

	isFinal    bool
	finalVotes protocol.LateVotes
}

// CollectView opens the tallies of all steps of proposal.
func (c *Collector) CollectView(proposal *protocol.Proposal, thresholds types.PermitThresholds) {
	p := &path{source: proposal.Justification}
	openTally := func(subject protocol.Subject) *tally {
		c.tallies = append(c.tallies, &tally{subject: subject, view: proposal.View, thresholds: thresholds, path: p})
		return c.tallies[len(c.tallies)-1]
	}
	justifying, terms := proposal.NextLink(proposal.View), proposal.ComputeTerms()
	finalizing := types.NewFinalizingLink(justifying.Target)
	p.justifyingApprovals = openTally(protocol.Subject{Approval: justifying, Terms: terms})
	p.justifyingVotes = openTally(protocol.Subject{Vote: justifying})
	p.finalizingApprovals = openTally(protocol.Subject{Approval: finalizing, Terms: terms})
	p.finalizingVotes = openTally(protocol.Subject{Vote: finalizing})
}

// CollectVotes opens a tally in view for an earlier view's permit(J). It closes the
// previous tally of that link.
func (c *Collector) CollectVotes(permitted *protocol.Proof, view types.View, set *types.ValidatorSet) []*Job {
	p, subject := &path{source: permitted.Justification}, protocol.Subject{Vote: permitted.Permit.Link}
	jobs := c.closeTallies(func(t *tally) bool { return t.subject == subject })
	p.justifyingVotes = &tally{subject: subject, view: view, thresholds: types.PermitThresholds{Set: set}, path: p}
	c.tallies = append(c.tallies, p.justifyingVotes)
	return jobs
}

// ListApprovers returns the validators that have answered the proposal in the view of
// link, whose votes are being collected. It is read-only.
func (c *Collector) ListApprovers(link types.Link) types.Bitmap {
	if t := c.findTally(protocol.Subject{Vote: link}); t != nil && t.path.justifyingApprovals != nil {
		return t.path.justifyingApprovals.contributors
	}
	return nil
}

// IsPermitted reports whether votes for link are collected under a known permit. Only
// those reach the slasher through Result.
func (c *Collector) IsPermitted(link types.Link) bool {
	t := c.findTally(protocol.Subject{Vote: link})
	return t != nil && t.isPermitted()
}

// HasQuorum reports whether the open tally of the votes for link is complete.
func (c *Collector) HasQuorum(link types.Link) bool {
	return c.findTally(protocol.Subject{Vote: link}).hasQuorum()
}

func (t *tally) isPermitted() bool {
	switch {
	case !t.subject.IsVote():
		return false
	case t == t.path.justifyingVotes:
		return t.hasQuorum() || t.path.justifyingApprovals == nil || t.path.justifyingApprovals.hasQuorum()
	default:
		return t.hasQuorum() || t.path.finalizingApprovals.hasQuorum()
	}
}

func (t *tally) hasQuorum() bool { return t != nil && t.quorum != nil }

// listNewProofs returns the steps of which completed was the last missing part.
func (p *path) listNewProofs(completed *tally) (proofs []*protocol.Proof) {
	for _, parts := range [][]*tally{
		{p.justifyingApprovals},
		{p.justifyingVotes},
		{p.justifyingVotes, p.finalizingApprovals},
		{p.justifyingVotes, p.finalizingVotes},
	} {
		if !slices.Contains(parts, completed) || slices.ContainsFunc(parts, func(t *tally) bool { return !t.hasQuorum() }) {
			continue
		}
		proof := &protocol.Proof{Justification: p.source}
		for _, t := range parts {
			if t.subject.IsVote() {
				proof.Certificates = append(slices.Clip(proof.Certificates), t.quorum.Aggregate)
			} else {
				proof.Permit = t.quorum
			}
		}
		proofs, p.isFinal = append(proofs, proof), p.isFinal || proof.IsFinal()
	}
	return proofs
}

// addClosedVotes returns Result.Votes and Result.FinalVotes. They include the signers of
// the own certificates, because the next block may have another collector's.
func (p *path) addClosedVotes(closed *tally, signature types.Multisignature) (*types.Aggregate, protocol.LateVotes) {
	if len(signature.Signers) == 0 {
		return nil, nil
	}
	votes := types.Aggregate{Link: closed.subject.Vote, Multisignature: signature}
	if p.finalVotes = append(p.finalVotes, votes); p.isFinal && closed == p.finalizingVotes {
		return &votes, p.finalVotes
	}
	return &votes, nil
}

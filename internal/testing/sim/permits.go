package sim

import (
	"slices"

	"marlowe.example/marrow/internal/replica/consensus/protocol"
	"marlowe.example/marrow/types"
)

// massRestartPercent is that of every simulated network that does not disable mass restarts.
const massRestartPercent = 95

// meetsThresholds is the table of rule 13, written apart from the replica's. signers include registered.
func (c *Cluster) meetsThresholds(
	set *types.ValidatorSet, kind types.PermitKind, registered, signers types.Bitmap,
) bool {
	total, registeredStake, stake := set.TotalStake(), set.SumStake(registered), set.SumStake(signers)
	switch kind {
	case types.PermitOrdinary:
		return 3*registeredStake >= 2*total
	case types.PermitMajority:
		return 3*stake >= 2*total && 2*registeredStake > total
	default:
		return (!c.config.DisablesMassRestart && 100*stake >= massRestartPercent*total && registeredStake > 0) ||
			c.meetsThresholds(set, types.PermitMajority, registered, signers)
	}
}

func newApprovalSubject(link types.Link, terms types.PermitTerms, isCandidate bool) subject {
	return subject{domain: domainApproval, view: link.View(), link: link, terms: terms, isCandidate: isCandidate}
}

// listApprovers returns the keys that have approved link under terms. The Byzantine ones count as registered.
func (c *Cluster) listApprovers(link types.Link, terms types.PermitTerms) (registered, candidates types.Bitmap) {
	registered = c.signatures.signers[newApprovalSubject(link, terms, false)].Union(c.config.Byzantine)
	return registered, c.signatures.signers[newApprovalSubject(link, terms, true)].Subtract(registered)
}

// findPermittingSet returns the set under which the approvals of link under terms are a permit, or nil.
func (c *Cluster) findPermittingSet(link types.Link, terms types.PermitTerms) *types.ValidatorSet {
	registered, candidates := c.listApprovers(link, terms)
	// After a fork, each branch can have its own set for one era.
	for _, set := range c.history.sets[link.View().Era()] {
		if c.meetsThresholds(set, terms.Kind, registered, registered.Union(candidates)) {
			return set
		}
	}
	return nil
}

// recordPermit reports whether link has a permit, after a further approval under terms.
func (c *Cluster) recordPermit(link types.Link, terms types.PermitTerms) bool {
	log := &c.signatures
	if slices.Contains(log.permitted, link) {
		return true
	}
	if c.findPermittingSet(link, terms) == nil {
		return false
	}
	for _, earlier := range log.permitted {
		if conflict := types.FindConflict(earlier, link); conflict != types.NoConflict {
			c.reportViolation(PropertyPermits, "%v and %v have permits (%s)", earlier, link, conflict)
		}
	}
	c.Counters[[...]string{"permit_ordinary", "permit_majority", "permit_mass_restart"}[terms.Kind]]++
	log.permitted = append(log.permitted, link)
	return true
}

// aggregatePermit returns the permit of the recorded approvals, or nil.
func (c *Cluster) aggregatePermit(link types.Link, terms types.PermitTerms) *protocol.Permit {
	if set := c.findPermittingSet(link, terms); set != nil {
		return c.aggregateApprovals(set, link, terms)
	}
	return nil
}

// aggregateApprovals returns the recorded approvals of the members of set, whether or not they are a permit.
// It returns nil if none is registered.
func (c *Cluster) aggregateApprovals(
	set *types.ValidatorSet, link types.Link, terms types.PermitTerms,
) *protocol.Permit {
	aggregate := func(signers types.Bitmap, isCandidate bool) *types.Multisignature {
		members := slices.Collect(signers.Intersect(set.Indexes()).All())
		if len(members) == 0 {
			return nil
		}
		return new(c.SignMessage(terms.BuildApprovalMessage(c.GenesisHash, link, isCandidate), members...))
	}
	registered, candidates := c.listApprovers(link, terms)
	signature := aggregate(registered, false)
	if signature == nil {
		return nil
	}
	return &protocol.Permit{
		Aggregate: types.Aggregate{Link: link, Multisignature: *signature}, Terms: terms,
		Candidates: aggregate(candidates, true),
	}
}

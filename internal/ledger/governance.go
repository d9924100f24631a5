package ledger

import (
	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/types"
)

// startGovernance fills the fields that Rules.HasGovernance adds to members, at
// genesis or in the first block with those rules.
func (r *Registry) startGovernance(genesis *types.Genesis) {
	r.beginEdit()
	for index := range r.Members {
		r.Members[index].IsSponsored = true
	}
	for _, founder := range genesis.ListMembers() {
		r.editRestrictions(founder.Name, func(restrictions *types.Restrictions) { *restrictions = founder.Restrictions })
	}
	for _, validator := range genesis.Validators {
		r.FindMember(validator.Member).ApprovedStake += validator.Deposit
	}
}

func (r *Registry) editRestrictions(name string, edit func(*types.Restrictions)) {
	member := r.editMember(name)
	edit(&member.Restrictions)
	member.updateIsRestricted()
}

func (m *Member) updateIsRestricted() { m.isRestricted = m.IsSuspended || len(m.KeyLimits) > 0 }

// codeGovernance is the layout of what Rules.HasGovernance adds to the registry record.
func (r *registryRecord) codeGovernance(c *codec.Coder) {
	rules := r.Version.Rules()
	r.Parameters.Code(c)
	r.upgradeVersion.Code(c)
	c.Uint64(&r.proposalCount)
	maxProposals := (types.MaxMembers+1)*rules.MaxOpenProposals + rules.MaxClosedProposals
	codec.SliceFunc(c, &r.Proposals, maxProposals, func(proposal *ProposalRecord) { proposal.code(c, rules) })
	for index := range r.Members {
		member := &r.Members[index]
		member.Code(c)
		c.Uint64(&member.ApprovedStake)
		c.Uint8(&member.approvedThirds)
		codec.Slice(c, &member.usedApprovals, rules.MaxUsedApprovals)
		if rules.HasApprovedIDs {
			member.approvedIDs.code(c)
		}
		if rules.MaxRemovedKeys > 0 {
			codec.SliceFunc(c, &member.removedKeys, getMaxSpendingKeys(rules), func(key *types.PublicKey) {
				c.Fixed(key[:])
			})
		}
	}
	for index := range r.Validators {
		validator := &r.Validators[index]
		validator.SignaledVersion.Code(c)
		validator.Successor.Code(c)
		codeIntegers(c, &validator.signalHeight, &validator.ReleaseHeight)
	}
}

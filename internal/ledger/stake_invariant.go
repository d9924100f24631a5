package ledger

import (
	"slices"

	"marlowe.example/marrow/types"
)

// The stake invariant: unapproved stake never gives a stakeholder a third, or two thirds, of
// the stake that it would not have without it. It is void while no approved stake is active,
// because the validator set may not be emptied.

// maxMinimalReductions bounds the rounds that withdraw only a stakeholder's excess. Each raises the
// others' shares. That converges geometrically, unless the reduced stakeholders have all the stake:
// then each round removes a few units, until one of them has only approved stake.
const maxMinimalReductions = 128

// stakeholder is stake that one key may control.
type stakeholder struct {
	approvedStake, unapprovedStake uint64
	// member is empty for a group of sponsored members.
	member string
	// isPool is set for the sponsoredPool.
	isPool bool
}

func (h *stakeholder) includesMember(member *Member) bool {
	return h.member == member.Name || (h.member == "" && member.IsSponsored)
}

// listStakeholders returns those with unapproved stake among the sponsoredPool, all sponsored members
// together, and each member. It counts addedStake for depositor, which may be nil.
func (r *Registry) listStakeholders(depositor *Member, addedStake uint64) []stakeholder {
	pool, sponsored, members := stakeholder{isPool: true}, stakeholder{}, []stakeholder(nil)
	for index := range r.Members {
		member := &r.Members[index]
		_, stake := r.sumMemberDeposits(member)
		if depositor != nil && depositor.Name == member.Name {
			stake += addedStake
		}
		approved := min(stake, member.ApprovedStake)
		if stake > approved {
			members = append(members, stakeholder{approved, stake - approved, member.Name, false})
		}
		if member.IsSponsored {
			sponsored.approvedStake += approved
			sponsored.unapprovedStake += stake - approved
		}
		if member.Name == types.TreasuryMember {
			pool.approvedStake = approved
		}
	}
	if pool.unapprovedStake = sponsored.unapprovedStake; pool.unapprovedStake == 0 {
		return members
	}
	return append([]stakeholder{pool, sponsored}, members...)
}

// computeExcessStake returns the unapproved stake that holder must withdraw: 0 if it keeps the invariant.
func (r *Registry) computeExcessStake(holder *stakeholder, totalStake uint64) uint64 {
	stake := holder.approvedStake + holder.unapprovedStake
	otherStake := totalStake - stake
	allowedThirds := r.countThirds(holder.approvedStake, otherStake+holder.approvedStake)
	// Half of otherStake would be a third, and twice otherStake two thirds.
	allowedStake := (otherStake - 1) / 2
	switch share := r.Rules().MaxSponsoredShare; {
	case r.countThirds(stake, totalStake) <= allowedThirds:
		return 0
	case allowedThirds == 1:
		allowedStake = 2*otherStake - 1
	case holder.isPool:
		allowedStake, _ = multiplyRatio(otherStake, share.Part, share.Whole-share.Part)
	}
	return min(stake-allowedStake, holder.unapprovedStake)
}

// breaksStakeInvariant reports whether addedStake would be in excess for a stakeholder that includes member.
func (r *Registry) breaksStakeInvariant(member *Member, addedStake uint64) bool {
	return slices.ContainsFunc(r.listStakeholders(member, addedStake), func(holder stakeholder) bool {
		return holder.includesMember(member) && r.computeExcessStake(&holder, r.activeStake+addedStake) > 0
	})
}

// adoptStakeInvariant starts the first block with Rules.HasStakeInvariant. It approves the stake that
// the invariant would withdraw, because a withdrawal could leave a third to validators that are offline.
// That gives no new power: a holder of over a third could refuse to finalize this block.
func (r *Registry) adoptStakeInvariant() {
	needsApproval := func(holder stakeholder) bool {
		return holder.unapprovedStake == r.activeStake || r.computeExcessStake(&holder, r.activeStake) > 0
	}
	for {
		holders := r.listStakeholders(nil, 0)
		index := slices.IndexFunc(holders, needsApproval)
		if index < 0 {
			return
		}
		for _, member := range r.Members {
			_, stake := r.sumMemberDeposits(&member)
			if stake > member.ApprovedStake && holders[index].includesMember(&member) {
				r.approveStake(member.Name, stake)
			}
		}
	}
}

// restoreStakeInvariant ends a block. It withdraws unapproved stake until the invariant holds.
func (r *Registry) restoreStakeInvariant() {
	isApproved := func(v Validator) bool { return v.getStake() > 0 && r.FindMember(v.Member).ApprovedStake > 0 }
	if !slices.ContainsFunc(r.Validators, isApproved) {
		return
	}
	hasExcess := func(holder stakeholder) bool { return r.computeExcessStake(&holder, r.activeStake) > 0 }
	for round := 0; ; round++ {
		holders := r.listStakeholders(nil, 0)
		index := slices.IndexFunc(holders, hasExcess)
		if index < 0 {
			return
		}
		amount := holders[index].unapprovedStake
		if round < maxMinimalReductions {
			amount = r.computeExcessStake(&holders[index], r.activeStake)
		}
		r.withdrawUnapprovedStake(amount, holders[index].includesMember)
	}
}

package ledger

import (
	"slices"

	"marlowe.example/marrow/types"
)

// The stake invariant: unapproved stake never gives a stakeholder a third, or two thirds, of
// the stake that it would not have without it. While no approved stake is active nothing is
// withdrawn, because the validator set may not be emptied.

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

// hasExcessStake reports whether any stakeholder would break the invariant after addedStake of depositor.
func (r *Registry) hasExcessStake(depositor *Member, addedStake uint64) bool {
	return slices.ContainsFunc(r.listStakeholders(depositor, addedStake), func(holder stakeholder) bool {
		return r.computeExcessStake(&holder, r.activeStake+addedStake) > 0
	})
}

// adoptStakeInvariant approves the stake that the invariant would withdraw. It starts the first block with
// Rules.HasStakeInvariant, because a withdrawal could leave a third to validators that are offline.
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

// approveRemainingStake reports whether no approved stake is active. Under Rules.ApprovesRemainingStake it
// then approves what the invariant would withdraw, because the smallest approved deposit could displace all of it.
func (r *Registry) approveRemainingStake() bool {
	isApproved := func(v Validator) bool { return v.getStake() > 0 && r.FindMember(v.Member).ApprovedStake > 0 }
	if slices.ContainsFunc(r.Validators, isApproved) {
		return false
	}
	if r.Rules().ApprovesRemainingStake {
		r.adoptStakeInvariant()
	}
	return true
}

// findMinDeposit returns the lowest of MinDeposit and the deposits of genesis. A successor can have deposits below a raised minimum.
func findMinDeposit(genesis *types.Genesis) uint64 {
	minDeposit := genesis.MinDeposit
	for index := range genesis.Validators {
		minDeposit = min(minDeposit, genesis.Validators[index].Deposit)
	}
	return minDeposit
}

// restoreStakeInvariant ends a block. It withdraws unapproved stake until the invariant holds.
// Where a raised Parameters.MinDeposit allows no withdrawal, genesisMinDeposit applies: the raise leaves
// smaller deposits active, and removing their approved stake could give another stakeholder two thirds.
func (r *Registry) restoreStakeInvariant(genesisMinDeposit uint64) {
	hasExcess := func(holder stakeholder) bool { return r.computeExcessStake(&holder, r.activeStake) > 0 }
	for round := 0; !r.approveRemainingStake(); round++ {
		holders := r.listStakeholders(nil, 0)
		index := slices.IndexFunc(holders, hasExcess)
		if index < 0 {
			return
		}
		amount, previousStake := holders[index].unapprovedStake, r.activeStake
		if round < maxMinimalReductions {
			amount = r.computeExcessStake(&holders[index], r.activeStake)
		}
		r.withdrawUnapprovedStake(amount, r.Parameters.MinDeposit, holders[index].includesMember)
		if r.activeStake == previousStake && genesisMinDeposit < r.Parameters.MinDeposit {
			r.withdrawUnapprovedStake(amount, genesisMinDeposit, holders[index].includesMember)
		}
		if r.activeStake == previousStake {
			r.removeMinimalValidator(holders[index].includesMember)
		}
	}
}

// removeMinimalValidator withdraws the newest whole deposit of a selected member with unapproved stake,
// when the minimum deposit allows no smaller withdrawal. The last validator's stake is approved instead.
func (r *Registry) removeMinimalValidator(isSelected func(*Member) bool) {
	for _, validator := range slices.Backward(r.Validators) {
		member := r.FindMember(validator.Member)
		if _, stake := r.sumMemberDeposits(member); validator.getStake() == 0 || stake <= member.ApprovedStake || !isSelected(member) {
			continue
		}
		if validator.Bonded == r.activeStake {
			r.approveStake(member.Name, validator.Bonded)
		} else {
			r.startUnbonding(validator.Index, validator.Bonded)
		}
		return
	}
}

// copyForPreview returns a registry whose edits do not change r.
func (r *Registry) copyForPreview() *Registry {
	preview := *r
	preview.Revision = r.Height - 1
	preview.beginEdit()
	return &preview
}

// countThirdsAfterDeposit returns the countThirds of member after addedStake and the withdrawals that it forces.
func (r *Registry) countThirdsAfterDeposit(member *Member, addedStake, genesisMinDeposit uint64) uint8 {
	preview := r.copyForPreview()
	preview.approveRemainingStake()
	preview.addValidator(Validator{Member: member.Name, Status: StatusActive, Bonded: addedStake})
	preview.restoreStakeInvariant(genesisMinDeposit)
	_, stake := preview.sumMemberDeposits(preview.FindMember(member.Name))
	return r.countThirds(stake, preview.activeStake)
}

// displacesRemainingStake reports whether the exit of the validators with indexes would force out a third of
// the remaining stake. One small deposit with an approval could otherwise turn a removal into a takeover.
func (r *Registry) displacesRemainingStake(indexes []types.NodeID, genesisMinDeposit uint64) bool {
	preview := r.copyForPreview()
	preview.removeValidators(indexes)
	remainingStake := preview.activeStake
	preview.restoreStakeInvariant(genesisMinDeposit)
	return reachesFraction(remainingStake-preview.activeStake, remainingStake, oneThird)
}

package ledger

import (
	"math"
	"slices"

	"marlowe.example/marrow/types"
)

var oneThird, twoThirds = types.Fraction{Part: 1, Whole: 3}, types.Fraction{Part: 2, Whole: 3}

func reachesFraction(part, whole uint64, share types.Fraction) bool {
	return types.Fraction{Part: part, Whole: whole}.Compare(share) >= 0
}

func exceedsFraction(part, whole uint64, share types.Fraction) bool {
	return types.Fraction{Part: part, Whole: whole}.Compare(share) > 0
}

// countThirds returns 2 if stake can finalize alone, 1 if it can halt or fork the
// network alone, and otherwise 0.
func (r *Registry) countThirds(stake, totalStake uint64) uint8 {
	switch {
	case reachesFraction(stake, totalStake, twoThirds):
		return 2
	case exceedsFraction(stake, totalStake, oneThird), r.Rules().ConcentrationIncludesThird && reachesFraction(stake, totalStake, oneThird):
		return 1
	}
	return 0
}

// concentratesStake reports whether addedStake needs an approval that member lacks.
func (r *Registry) concentratesStake(member *Member, addedStake uint64, addsValidator bool, genesisMinDeposit uint64) bool {
	if r.activeStake == 0 {
		// Penalties have left no stake, so any validator with a deposit may replace the set.
		return false
	}
	_, stake := r.sumMemberDeposits(member)
	isApproved, allowedThirds := stake+addedStake <= member.ApprovedStake, r.countThirds(stake, r.activeStake)
	if isApproved {
		allowedThirds = max(allowedThirds, member.approvedThirds)
	}
	if r.countThirds(stake+addedStake, r.activeStake+addedStake) > allowedThirds {
		return true
	}
	if !isApproved && r.Rules().HasStakeInvariant && r.breaksStakeInvariant(member, addedStake) {
		return true
	}
	if r.Rules().AnticipatesForcedWithdrawals && r.hasExcessStake(member, addedStake) && r.countThirdsAfterDeposit(member, addedStake, genesisMinDeposit) > allowedThirds {
		return true
	}
	if isApproved || !member.IsSponsored {
		return false
	}
	pool, rules := r.measureSponsoredPool(), r.Rules()
	pool.stake += member.getPooledStake(stake+addedStake) - member.getPooledStake(stake)
	if exceedsFraction(pool.stake, r.activeStake+addedStake, rules.MaxSponsoredShare) || r.addsThirdToApprovals(pool) {
		return true
	}
	// Recovery counts validators too (rule 12), so their number is bounded like their stake.
	return addsValidator && pool.validatorCount >= rules.ExemptSponsoredValidators &&
		exceedsFraction(pool.validatorCount+1, pool.activeCount+1, rules.MaxSponsoredValidatorShare)
}

// sponsoredPool is what the cooperative's key may control: the treasury's stake, and
// the unapproved stake of the members that it has admitted.
type sponsoredPool struct {
	stake uint64
	// approvedStake is what the admitted members may hold besides, deposited or not.
	// independentStake is the stake of the members that are not sponsored.
	approvedStake, independentStake uint64
	// validatorCount counts the active validators of the members with a part of stake,
	// and activeCount all active validators.
	validatorCount, activeCount uint64
}

// addsThirdToApprovals reports whether pool.stake gives all sponsored members together
// a third, or two, that their approvals alone do not. One key may hold them all.
func (r *Registry) addsThirdToApprovals(pool sponsoredPool) bool {
	approved := min(pool.approvedStake, math.MaxUint64-pool.independentStake-pool.stake)
	return r.countThirds(approved+pool.stake, pool.independentStake+approved+pool.stake) > r.countThirds(approved, pool.independentStake+approved)
}

// getPooledStake returns the part of stake that is in the sponsoredPool.
func (m *Member) getPooledStake(stake uint64) uint64 {
	switch {
	case !m.IsSponsored:
		return 0
	case m.Name == types.TreasuryMember:
		return stake
	}
	return stake - min(stake, m.ApprovedStake)
}

func (r *Registry) measureSponsoredPool() (pool sponsoredPool) {
	for index := range r.Members {
		member := &r.Members[index]
		_, stake := r.sumMemberDeposits(member)
		var activeCount uint64
		for _, validator := range member.validators {
			if r.Validators[validator].Status == StatusActive {
				activeCount++
			}
		}
		pool.activeCount += activeCount
		if !member.IsSponsored {
			pool.independentStake += stake
		} else if member.Name != types.TreasuryMember {
			pool.approvedStake += min(member.ApprovedStake, math.MaxUint64-pool.approvedStake)
		}
		if unapproved := member.getPooledStake(stake); unapproved > 0 {
			pool.stake, pool.validatorCount = pool.stake+unapproved, pool.validatorCount+activeCount
		}
	}
	return pool
}

// isLastStake reports whether a withdrawal of amount would leave no stake, or take
// the last stake outside the sponsoredPool.
func (r *Registry) isLastStake(validator *Validator, amount uint64) bool {
	member := r.FindMember(validator.Member)
	if _, stake := r.sumMemberDeposits(member); validator.Status != StatusActive || amount < stake {
		return false
	}
	approved := amount - member.getPooledStake(amount)
	return amount == r.activeStake || (approved > 0 && approved == r.activeStake-r.measureSponsoredPool().stake)
}

// withdrawUnapprovedStake unbonds amount from the selected members' newest validators. Under
// Rules.KeepsMinDeposit it unbonds more or less, where a validator would keep less than minDeposit.
func (r *Registry) withdrawUnapprovedStake(amount, minDeposit uint64, isSelected func(*Member) bool) {
	for _, validator := range slices.Backward(r.Validators) {
		member := r.FindMember(validator.Member)
		_, stake := r.sumMemberDeposits(member)
		unapproved, bonded := stake-min(stake, member.ApprovedStake), validator.getStake()
		part := min(amount, bonded, unapproved)
		if r.Rules().KeepsMinDeposit && part > 0 && bonded-part < minDeposit {
			if part = bonded; bonded > unapproved {
				part -= min(bonded, minDeposit)
			}
		}
		if part > 0 && isSelected(member) {
			r.startUnbonding(validator.Index, part)
			amount -= min(amount, part)
		}
	}
}

// approveStake lets the member hold amount, with the power that this gives it now.
func (r *Registry) approveStake(name string, amount uint64) {
	member := r.editMember(name)
	_, stake := r.sumMemberDeposits(member)
	otherStake := r.activeStake - stake
	member.ApprovedStake = min(amount, math.MaxUint64-otherStake)
	member.approvedThirds = r.countThirds(member.ApprovedStake, otherStake+member.ApprovedStake)
}

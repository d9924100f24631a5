package ledger

// This file has the forced withdrawals of blocks without Rules.HasStakeInvariant, which are only replayed.

// limitUnapprovedStake keeps a key from waiting just below a third until others leave.
// Each of the two reductions raises the share that the other one limits.
func (r *Registry) limitUnapprovedStake(parent *Registry) {
	for previousStake := uint64(0); r.activeStake != previousStake; {
		previousStake = r.activeStake
		r.limitSponsoredPool(parent)
		r.limitLargestMember(parent)
	}
}

// limitSponsoredPool reduces the pool to Rules.MaxSponsoredShare if the exits and
// penalties since parent have raised it to a third.
func (r *Registry) limitSponsoredPool(parent *Registry) {
	poolStake, share := r.measureSponsoredPool().stake, r.Rules().MaxSponsoredShare
	if poolStake < r.activeStake && r.countThirds(poolStake, r.activeStake) > r.countThirds(parent.measureSponsoredPool().stake, parent.activeStake) {
		allowedStake, _ := multiplyRatio(r.activeStake-poolStake, share.Part, share.Whole-share.Part)
		r.withdrawUnapprovedStake(poolStake-allowedStake, 0, func(member *Member) bool { return member.IsSponsored })
	}
}

// limitLargestMember reduces its unapproved stake if the exits and penalties since
// parent have given it another third. It stays at least as large as the second
// member: with very few members, no reduction would leave all below a third.
func (r *Registry) limitLargestMember(parent *Registry) {
	largest, stake, secondStake := &r.Members[0], uint64(0), uint64(0)
	for index := range r.Members {
		if _, candidate := r.sumMemberDeposits(&r.Members[index]); candidate > stake {
			largest, stake, secondStake = &r.Members[index], candidate, stake
		} else {
			secondStake = max(secondStake, candidate)
		}
	}
	otherStake, minStake := r.activeStake-stake, min(stake, max(largest.ApprovedStake, secondStake))
	allowedThirds := r.countThirds(minStake, otherStake+minStake)
	if before := parent.FindMember(largest.Name); before != nil {
		_, parentStake := parent.sumMemberDeposits(before)
		allowedThirds = max(allowedThirds, r.countThirds(parentStake, parent.activeStake))
	}
	if r.countThirds(stake, r.activeStake) <= allowedThirds {
		return
	}
	// Half of otherStake would be a third, and twice otherStake two thirds.
	allowedStake := (otherStake - 1) / 2
	if allowedThirds == 1 {
		allowedStake = 2*otherStake - 1
	}
	r.withdrawUnapprovedStake(stake-allowedStake, 0, func(member *Member) bool { return member.Name == largest.Name })
}

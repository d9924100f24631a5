package recovery

import "marlowe.example/marrow/types"

// eraRule has the parameters of rule V2 in one era.
type eraRule struct {
	set *types.ValidatorSet
	// needsCurrentMajority replaces the third of rule V2 by half (rule V4).
	needsCurrentMajority bool
}

// newEraRule returns the zero value for a nil set.
func newEraRule(in Input, set *types.ValidatorSet) eraRule {
	return eraRule{set, set != nil && in.Pairs.Has(in.Self) && set.ReachesThird(set.SumStake(in.Pairs))}
}

// isComplete applies rule V2 to the given repliers. Repliers that lack the finalizing certificate of
// an era's last block say nothing about the next era, unless they also satisfy the rule under its set.
func (q *query) isComplete(repliers types.Bitmap) bool {
	return q.isCompleteInEra(repliers) && (q.nextEra.set == nil || q.copyForNextEra().isCompleteInEra(repliers))
}

// copyForNextEra returns a read-only copy of q that evaluates its replies under the next era's set.
func (q *query) copyForNextEra() *query {
	next := *q
	next.eraRule, next.nextEra = q.nextEra, eraRule{}
	return &next
}

// selectDecidingEra returns q, or its copy for the next era once that alone decides whether q is complete.
func (q *query) selectDecidingEra() *query {
	if q.nextEra.set != nil && q.isCompleteInEra(q.counted) {
		return q.copyForNextEra()
	}
	return q
}

// isCompleteInEra applies rule V2 under q.set. No number of repliers can replace
// current state: those that were restored, and intact ones that lag, reply alike.
func (q *query) isCompleteInEra(repliers types.Bitmap) bool {
	set := q.set
	return set.IsQuorum(set.SumStake(repliers)) && q.hasCurrentStake(repliers)
}

// hasCurrentStake reports whether the repliers with current state overlap every quorum.
func (q *query) hasCurrentStake(repliers types.Bitmap) bool {
	stake := q.set.SumStake(q.current.Intersect(repliers))
	if q.needsCurrentMajority {
		return stake > q.set.TotalStake()/2
	}
	return q.set.ExceedsThird(stake)
}

// recordInput runs before each decision.
func (q *query) recordInput(in Input) {
	q.nextEra = newEraRule(in, in.NextSet)
	if q.set.ReachesThird(q.set.SumStake(q.pairReporters)) { // Less stake could be Byzantine.
		q.needsCurrentMajority, q.nextEra.needsCurrentMajority = true, true
	}
	hasOtherReplier := q.counted.Intersect(q.set.Indexes()).Subtract(types.NewBitmap(in.Self)).Count() > 0
	if in.IsValidator && in.IsCurrent && (!in.NeedsOtherReplier || hasOtherReplier) {
		q.current.Add(in.Self)
	} else if q.current.Has(in.Self) {
		q.current = q.current.Subtract(types.NewBitmap(in.Self))
	}
	if !q.isProvenHeightFixed || in.ProvenHeight < q.provenHeight {
		q.provenHeight = in.ProvenHeight
		q.isProvenHeightFixed = q.hasCurrentStake(q.counted) && q.isComplete(q.counted)
	}
}

// hasCurrentStakeInEachEra reports whether the query lacks at most the replies of a quorum.
func (q *query) hasCurrentStakeInEachEra() bool {
	return q.hasCurrentStake(q.counted) && q.selectDecidingEra().hasCurrentStake(q.counted)
}

// canEnd reports whether the query is complete, and the process lacks no block that it knows to be final.
func (q *query) canEnd(in Input) bool {
	return q.isComplete(q.counted) && in.Status.GetHeight() >= max(in.StoredHeight, q.provenHeight)
}

package history

import (
	"math"
	"math/bits"
	"slices"

	"marlowe.example/marrow/internal/storage/history/table"
)

// idLevel is the role of an ID run. New IDs are in resident runs. IDs that never expire then move
// to shards, which divide the keys and have at most one upper and one lower run each. So a key is
// in at most two runs without a filter in memory. See journal/id-index-two-reads.md.
type idLevel uint8

const (
	// levelResident has a filter in memory.
	levelResident idLevel = iota
	// levelTiered is a large run of consecutive heights, which can expire with its blocks.
	levelTiered
	levelUpper
	levelLower
)

const (
	// A family keeps filters in memory for at least 1/idsPerResidentID of its IDs. That bounds the
	// writes per ID to about sqrt(2*idsPerResidentID).
	idsPerResidentID = 8192
	// A shard is split once it has more than 1/minShardCount of the IDs, and limits.shardIDs.
	minShardCount = 128
)

func (r *run) isShard() bool { return r.level >= levelUpper }

// isDraining reports whether a merge has moved some of the run's keys to another run.
func (r *run) isDraining() bool { return r.firstKey > r.hashedIDs.Prefix.FirstKey }

func (r *run) getLastKey() uint64 { return r.hashedIDs.Prefix.Keys().Last }

// estimateIDs returns the expected number of the records of runs that have prefix, which they must contain.
func estimateIDs(prefix table.Prefix, runs ...*run) (idCount uint64) {
	for _, r := range runs {
		idCount += r.hashedIDs.RecordCount >> (max(prefix.Bits, r.hashedIDs.Prefix.Bits) - r.hashedIDs.Prefix.Bits)
	}
	return idCount
}

// getResidentLimit returns the number of IDs outside the shards of runs at which they are moved there.
func (l *limits) getResidentLimit(runs []*run) uint64 {
	return max(l.residentIDs, countIDs(runs)/idsPerResidentID)
}

// planShardMerge returns the next step of a pass, or nil. A pass moves some runs into the shards, one
// shard per step, in key order. It needs free space for one shard, and continues after a restart.
func (l *limits) planShardMerge(runs []*run) *mergePlan {
	if slices.ContainsFunc(runs, isMerging) {
		return nil
	}
	incoming := slices.DeleteFunc(slices.Clone(runs), (*run).isShard)
	if draining := filterRuns(incoming, (*run).isDraining); len(draining) > 0 {
		// A change between tiers and shards can leave several interrupted passes.
		incoming = filterRuns(draining, func(r *run) bool { return r.firstKey == draining[0].firstKey })
	} else if countIDs(incoming) < l.getResidentLimit(runs) {
		return nil
	}
	upper, lower, prefix := findShard(runs, incoming[0].firstKey)
	plan := &mergePlan{inputs: slices.Concat(incoming, upper), prefix: prefix, level: levelUpper}
	incomingCount, upperCount := estimateIDs(prefix, incoming...), estimateIDs(prefix, upper...)
	if len(lower) > 0 && !needsLowerMerge(lower[0], prefix, incomingCount, upperCount) {
		return plan
	}
	plan.inputs, plan.level = append(plan.inputs, lower...), levelLower
	for maxIDs := max(l.shardIDs, countIDs(runs)/minShardCount); estimateIDs(plan.prefix, plan.inputs...) > maxIDs; {
		plan.prefix.Bits++
	}
	return plan
}

// findShard returns the runs of the shard that has firstKey, and the largest prefix from that key on
// that meets no other shard. Damage and pruning can have removed any run.
func findShard(runs []*run, firstKey uint64) (upper, lower []*run, _ table.Prefix) {
	lastKey := uint64(math.MaxUint64)
	for _, r := range filterRuns(runs, (*run).isShard) {
		switch {
		case r.firstKey > firstKey:
			lastKey = min(lastKey, r.firstKey-1)
		case r.getLastKey() < firstKey:
		case r.level == levelLower:
			lower, lastKey = append(lower, r), min(lastKey, r.getLastKey())
		case r.firstKey == firstKey:
			upper, lastKey = append(upper, r), min(lastKey, r.getLastKey())
		}
	}
	prefix := table.Prefix{FirstKey: firstKey, Bits: uint8(64 - bits.TrailingZeros64(firstKey))}
	for prefix.Keys().Last > lastKey {
		prefix.Bits++
	}
	return upper, lower, prefix
}

// needsLowerMerge minimizes the sum of the writes of both levels: the upper run grows to the geometric
// mean of one pass and twice the lower run. A factor from the random file ID spreads these large
// merges over the passes.
func needsLowerMerge(lower *run, prefix table.Prefix, incomingCount, upperCount uint64) bool {
	if lower.firstKey != prefix.FirstKey {
		return false // A run can lose only its first keys.
	}
	factor := 0.7 + 0.6*float64(lower.fileID)/math.MaxUint64
	maxUpperCount := factor * math.Sqrt(2*float64(estimateIDs(prefix, lower))*float64(incomingCount))
	return lower.isDraining() || float64(upperCount+incomingCount) > maxUpperCount
}

func filterRuns(runs []*run, isKept func(*run) bool) []*run {
	return slices.DeleteFunc(slices.Clone(runs), func(r *run) bool { return !isKept(r) })
}

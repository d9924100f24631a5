package history

import (
	"math"
	"slices"

	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/internal/storage/history/table"
)

const (
	// A merge joins one run for each runsPerInput of the limit, but 2 to maxFanIn runs.
	runsPerInput = 3
	maxFanIn     = 8
	// newerWindowMargin prefers the oldest of similar choices, so that no small runs are
	// left between large ones.
	newerWindowMargin = 1.2
)

// mergePolicy merges lazily: only while there are more runs than a limit that is
// logarithmic in their size. Every node pays for each merge, but only one for a read.
type mergePolicy struct {
	// The limit is minRunLimit up to a total of basePages, and then rises by
	// runsPerDoubling with each doubling of the total.
	minRunLimit     int
	basePages       uint64
	runsPerDoubling float64
}

func sumPages(runs []*run) (totalPages, maxPages uint64) {
	for _, r := range runs {
		totalPages, maxPages = totalPages+r.pageCount, max(maxPages, r.pageCount)
	}
	return totalPages, maxPages
}

// selectInputs returns the adjacent runs of the most even sizes that canMerge accepts, or nil.
// Any two of runs must fit into a file.
func (p *mergePolicy) selectInputs(runs []*run, canMerge func([]*run) bool) (inputs []*run) {
	totalPages, _ := sumPages(runs)
	runLimit := p.minRunLimit + int(p.runsPerDoubling*math.Log2(max(1, float64(totalPages)/float64(p.basePages))))
	fanIn := min(max(2, runLimit/runsPerInput), maxFanIn)
	// The inputs of a merge in progress count as its one output.
	mergeCount := (len(runs) - len(slices.DeleteFunc(slices.Clone(runs), isMerging))) / fanIn
	if len(runs)-mergeCount*(fanIn-1) <= runLimit {
		return nil
	}
	bestGrowth := 0.0
	for end := fanIn; end <= len(runs); end++ {
		window := runs[end-fanIn : end]
		windowPages, maxPages := sumPages(window)
		for windowPages > table.MaxFilePages {
			window = window[:len(window)-1]
			windowPages, maxPages = sumPages(window)
		}
		growth := float64(windowPages) / float64(maxPages)
		if growth > newerWindowMargin*bestGrowth && canMerge(window) {
			inputs, bestGrowth = window, growth
		}
	}
	return slices.Clone(inputs)
}

func isMerging(r *run) bool { return r.isMerging }

func isContiguous(runs []*run) bool { return len(listHeights(runs)) == 1 }

// mergePlan describes one merge. For ID runs, the output has level and the inputs' keys with prefix.
type mergePlan struct {
	inputs []*run
	prefix table.Prefix
	level  idLevel
}

func newMergePlan(inputs []*run, level idLevel) *mergePlan {
	if len(inputs) == 0 {
		return nil
	}
	return &mergePlan{inputs: inputs, level: level}
}

// mayExpire reports whether pruning will drop runs of the family.
func (x *environment) mayExpire(kind family) bool {
	return x.options.Retention > 0 && x.isPrunedFamily(kind)
}

// hasShards reports whether the family's large ID runs are divided by key, rather than by height.
func (x *environment) hasShards(kind family) bool { return kind.isHashed() && !x.mayExpire(kind) }

// planMerge returns the family's next merge, or nil. It requires mutex.
func (x *merger) planMerge(kind family) *mergePlan {
	limits, runs := &x.options.limits, x.manifest.runs[kind]
	if kind == familyArchived {
		return newMergePlan(selectAlignedInputs(runs, x.source.GroupSize(), limits.archiveFanIn), 0)
	}
	if x.hasShards(kind) {
		if plan := limits.planShardMerge(runs); plan != nil {
			return plan
		}
	}
	runs = filterRuns(runs, func(r *run) bool { return !x.isFinal(kind, r) })
	isIdle := func(window []*run) bool { return !slices.ContainsFunc(window, isMerging) }
	if !kind.isHashed() {
		canMerge := func(window []*run) bool { return isIdle(window) && isContiguous(window) }
		return newMergePlan(limits.segmentPolicy.selectInputs(runs, canMerge), 0)
	}
	resident := filterRuns(runs, func(r *run) bool { return r.level == levelResident && !r.isMerging })
	if !x.hasShards(kind) && countIDs(resident) >= limits.residentIDs {
		return newMergePlan(resident, levelTiered)
	}
	if inputs := limits.residentPolicy.selectInputs(resident, isIdle); inputs != nil || x.hasShards(kind) {
		return newMergePlan(inputs, levelResident)
	}
	tiered := filterRuns(runs, func(r *run) bool { return r.level == levelTiered })
	return newMergePlan(limits.tieredPolicy.selectInputs(tiered, isIdle), levelTiered)
}

// isFinal reports whether r must not be merged with runs of other heights. It requires mutex.
func (x *merger) isFinal(kind family, r *run) bool {
	if r.isShard() || r.isDraining() || r.pageCount > table.MaxFilePages/2 {
		return true
	}
	if kind == familyMemberEntries && x.exceedsEntryRunLimit(r) {
		return true
	}
	// A run that pruning has reached must not gain newer heights, or it is never dropped.
	if x.isPrunedFamily(kind) && r.heights.First <= x.coverage.PrunedHeight {
		return true
	}
	// A run stays until its last block is pruned. So no merge spans over a quarter of the retained blocks.
	maxBlockCount := (x.coverage.Height - min(x.coverage.PrunedHeight, x.coverage.Height)) / 4
	switch {
	case !x.mayExpire(kind):
		return false
	case kind.isHashed():
		return r.level == levelTiered && r.heights.Count() > maxBlockCount/2
	default:
		return r.heights.Count() > maxBlockCount/maxFanIn
	}
}

func countIDs(runs []*run) (idCount uint64) {
	for _, r := range runs {
		idCount += r.hashedIDs.RecordCount
	}
	return idCount
}

// selectAlignedInputs returns the runs that fill the smallest aligned range of
// groupSize times a power of fanIn heights, or nil. The ranges depend on nothing else,
// so the nodes that share an archive write the same objects.
func selectAlignedInputs(runs []*run, groupSize, fanIn uint64) []*run {
	for span := groupSize * fanIn; len(runs) > 0 && span <= runs[len(runs)-1].heights.Last+1; span *= fanIn {
		var end int
		for start := 0; start < len(runs); start = end {
			aligned := alignHeights(runs[start].heights.First, span)
			for end = start + 1; end < len(runs) && aligned.Contains(runs[end].heights.Last); {
				end++
			}
			if inputs := runs[start:end]; len(inputs) > 1 && listHeights(inputs).Covers(aligned) && !slices.ContainsFunc(inputs, isMerging) {
				return slices.Clone(inputs)
			}
		}
	}
	return nil
}

// alignHeights returns the aligned range of span heights that contains height, without genesis.
func alignHeights(height, span uint64) interval.Range {
	first := height - height%span
	return interval.New(max(first, 1), first+span-1)
}

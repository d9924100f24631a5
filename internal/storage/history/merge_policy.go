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

// selectMergeInputs returns the runs of a family to merge next, or nil. It requires mutex.
func (x *Index) selectMergeInputs(kind family) []*run {
	limits := &x.options.limits
	if kind == familyArchived {
		return selectAlignedInputs(x.manifest.runs[kind], x.source.GroupSize(), limits.archiveFanIn)
	}
	runs := slices.DeleteFunc(slices.Clone(x.manifest.runs[kind]), func(r *run) bool {
		// A run that pruning has reached must not gain newer heights, or it is never dropped.
		isExpiring := x.isPrunedFamily(kind) && r.heights.First <= x.coverage.PrunedHeight
		return isExpiring || r.pageCount > table.MaxFilePages/2
	})
	if kind.isHashed() {
		small := slices.DeleteFunc(slices.Clone(runs), func(r *run) bool { return r.isMerging || !limits.isSmall(r) })
		if len(small) >= limits.smallRuns || countIDs(small) >= limits.smallRunIDs {
			return small
		}
		runs = slices.DeleteFunc(runs, limits.isSmall)
	}
	return limits.getPolicy(kind).selectInputs(runs, func(window []*run) bool {
		return !slices.ContainsFunc(window, isMerging) && (kind.isHashed() || isContiguous(window))
	})
}

func (l *limits) getPolicy(kind family) *mergePolicy {
	if !kind.isHashed() {
		return &l.segmentPolicy
	}
	return &l.idPolicy
}

func (l *limits) isSmall(r *run) bool { return r.hashedIDs.RecordCount < l.smallRunIDs }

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

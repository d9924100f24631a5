package history

import "marlowe.example/marrow/internal/storage/history/table"

const (
	// The own member's entries of pruned blocks may take 1/entryBudgetDivisor of the disk. The archive nodes have
	// the older ones.
	entryBudgetDivisor = 4
	// A run of them has at most 1/minEntryRunCount of that, which bounds both a merge and what is dropped at once.
	minEntryRunCount = 8
)

// dropOldestEntries keeps the runs of familyMemberEntries within their budget, unless the file system has no size.
func (x *catalog) dropOldestEntries() {
	usage, err := x.fs.GetDiskUsage(x.directory)
	if err != nil || usage.TotalBytes == 0 {
		return
	}
	budgetPages := usage.TotalBytes / entryBudgetDivisor / table.PageBytes
	x.entryBudgetPages.Store(budgetPages)
	findExcessRun := func() *run {
		runs := x.manifest.runs[familyMemberEntries]
		if totalPages, _ := sumPages(runs); totalPages > budgetPages && !runs[0].isMerging {
			return runs[0]
		}
		return nil
	}
	x.mutex.RLock()
	hasExcess := findExcessRun() != nil
	x.mutex.RUnlock()
	if hasExcess {
		x.editManifest(func() {
			for oldest := findExcessRun(); oldest != nil; oldest = findExcessRun() {
				x.dropRunAndHeights(familyMemberEntries, oldest)
			}
		})
	}
}

// exceedsEntryRunLimit reports whether a merge of runs like r could exceed the size limit of an entry run.
func (x *catalog) exceedsEntryRunLimit(r *run) bool {
	budgetPages := x.entryBudgetPages.Load()
	return budgetPages > 0 && r.pageCount > budgetPages/(minEntryRunCount*maxFanIn)
}

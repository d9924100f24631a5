package history

import (
	"slices"
	"time"

	"marlowe.example/marrow/internal/storage/history/table"
)

const (
	// scrubPagesPerBlock reads 4 MiB after each block, or 170 GiB a day with 2 s slots.
	scrubPagesPerBlock = 4 << 20 / table.PageBytes
	// tableScrubInterval is the least time between the starts of two passes.
	tableScrubInterval = 24 * time.Hour
)

// tableScrubber is the task that reads the local tables after each start and then daily,
// so that damage is repaired although no client reads it.
type tableScrubber struct {
	*catalog
	// unchecked are the runs that this pass has left, and nextPage is the position in the first.
	unchecked []*run
	nextPage  uint64
	// stepHeight is the finalized height at the last step.
	stepHeight, nextPassSlot uint64
}

func (s *tableScrubber) runStep() (hasProgress bool, _ error) {
	coverage := s.PeekCoverage()
	if coverage.Height == s.stepHeight {
		return false, nil
	}
	if s.stepHeight = coverage.Height; len(s.unchecked) == 0 && coverage.Slot >= s.nextPassSlot {
		s.mutex.RLock()
		s.unchecked = slices.Concat(s.manifest.runs[:familyArchived]...)
		s.mutex.RUnlock()
		s.probeLastPages()
		s.nextPassSlot = coverage.Slot + uint64(tableScrubInterval/s.genesis.SlotDuration())
	}
	for remainingPages := uint64(scrubPagesPerBlock); remainingPages > 0 && len(s.unchecked) > 0; {
		r := s.unchecked[0]
		pages := table.Extent{FirstPage: s.nextPage, PageCount: min(remainingPages, r.pageCount-s.nextPage)}
		isListed, err := s.verifyPages(r, pages)
		s.nextPage, remainingPages = s.nextPage+pages.PageCount, remainingPages-pages.PageCount
		if s.nextPage == r.pageCount || !isListed || err != nil {
			s.unchecked, s.nextPage = s.unchecked[1:], 0
		}
		if err != nil {
			return false, err
		}
	}
	return false, nil
}

// probeLastPages finds truncated files at the start of a pass, which can take days.
// verifyPages logs each run that it discards, and the pass meets any other error again.
func (s *tableScrubber) probeLastPages() {
	for _, r := range s.unchecked {
		if r.pageCount > 0 {
			_, _ = s.verifyPages(r, table.Extent{FirstPage: r.pageCount - 1, PageCount: 1})
		}
	}
}

// verifyPages skips a run that a merge or pruning has dropped.
func (s *tableScrubber) verifyPages(r *run, pages table.Extent) (isListed bool, _ error) {
	s.mutex.RLock()
	isListed = slices.ContainsFunc(s.manifest.runs[:], func(runs []*run) bool { return slices.Contains(runs, r) })
	if isListed {
		defer releaseRuns(r.retain())
	}
	s.mutex.RUnlock()
	if !isListed {
		return false, nil
	}
	r.file.PrefetchPages(pages)
	return true, s.checkDamage(r.file.VerifyPages(pages, s.yield), r)
}

package cli

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"marlowe.example/marrow/client"
	payfile "marlowe.example/marrow/internal/payment/table"
	"marlowe.example/marrow/types"
)

// gapBatchAliases bounds the aliases that are in memory together.
const gapBatchAliases = 1 << 17

// rowAlias is an alias of the row at index.
type rowAlias struct {
	payfile.Alias
	index int
}

// checkGaps adds to causes the unpaid rows that may repeat a transfer whose entry the search has not read.
func (s *entrySearch) checkGaps(ctx context.Context) (err error) {
	var undecidedIndexes []int
	if s.run.connection.config.Genesis.Predecessor != nil {
		if undecidedIndexes, err = s.checkInheritedIDs(ctx); err == nil {
			err = s.checkInheritedExports(ctx)
		}
	}
	if err == nil && len(s.gaps) > 0 {
		undecidedIndexes, err = s.run.listUnpaidIndexes(), s.checkExportTimes(ctx)
	}
	if err != nil {
		return err
	}
	return s.checkCommonForms(ctx, undecidedIndexes)
}

// checkCommonForms refuses the rows at indexes for which a common form of the ID is used.
func (s *entrySearch) checkCommonForms(ctx context.Context, indexes []int) error {
	var batch []rowAlias
	for _, index := range indexes {
		s.addCause(index, s.run.CheckIDWithinGap(index))
		for _, alias := range s.run.ListGapAliases(index) {
			batch = append(batch, rowAlias{alias, index})
		}
		if len(batch) >= gapBatchAliases {
			if err := s.lookUpGapAliases(ctx, batch); err != nil {
				return err
			}
			batch = batch[:0]
		}
	}
	return s.lookUpGapAliases(ctx, batch)
}

func (s *entrySearch) addCause(index int, cause error) {
	if cause != nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.causes[index] = cmp.Or(s.causes[index], cause)
	}
}

func (s *entrySearch) lookUpGapAliases(ctx context.Context, aliases []rowAlias) error {
	r, ids := s.run, listAliasIDs(aliases)
	var mutex sync.Mutex
	err := r.lookUpIDs(ctx, ids, func(position int, lookup *client.Lookup) error {
		if alias := aliases[position]; isIDUsed(lookup) {
			mutex.Lock()
			defer mutex.Unlock()
			_, cause := r.MatchAlias(alias.index, alias.Alias, lookup.Receipt, payfile.PaidDetails{})
			s.addCause(alias.index, cause)
		}
		return nil
	})
	if client.GetCode(err) != client.CodePruned {
		return err
	}
	prunedIDs, bisectionErr := r.findPrunedIDs(ctx, slices.Sorted(slices.Values(ids)))
	for _, alias := range aliases {
		if _, isPruned := slices.BinarySearch(prunedIDs, alias.ID); isPruned {
			s.addCause(alias.index, r.NewPrunedAliasError(alias.index, alias.Alias))
		}
	}
	if len(prunedIDs) == 0 { // Another node may have answered, with receipts that are not compared.
		return cmp.Or(bisectionErr, err)
	}
	return bisectionErr
}

// checkExportTimes refuses each payment that another export may have settled in a gap of the member or of its payee.
func (s *entrySearch) checkExportTimes(ctx context.Context) error {
	indexesByAccount := map[types.Account][]int{{}: s.run.listUnpaidIndexes()} // The query of the member has no Account.
	for _, index := range s.run.listUnpaidIndexes() {
		payee := s.run.Transfers[index].To
		indexesByAccount[payee] = append(indexesByAccount[payee], index)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentLookups)
	for _, gap := range s.gaps {
		group.Go(func() error { return s.checkExportTimesInGap(ctx, gap, indexesByAccount[gap.Account]) })
	}
	return group.Wait()
}

// checkExportTimesInGap refuses each payment at indexes that another export may have settled in the entries that gap has failed to read.
func (s *entrySearch) checkExportTimesInGap(ctx context.Context, gap client.EntryQuery, indexes []int) error {
	r, indexesByTime := s.run, map[time.Time][]int{}
	for _, index := range indexes {
		if exportTime := r.GetExportTime(index, r.connection.status.Finalized.BlockTime); !exportTime.IsZero() {
			indexesByTime[exportTime] = append(indexesByTime[exportTime], index)
		}
	}
	for _, gap.From = range slices.SortedFunc(maps.Keys(indexesByTime), time.Time.Compare) {
		_, err := r.connection.ListEntriesBackward(ctx, gap)
		r.connection.resetTimeout()
		if code := client.GetCode(err); code != client.CodePruned && code != client.CodeHistoryIncomplete {
			return err
		}
		for _, index := range indexesByTime[gap.From] {
			s.addCause(index, fmt.Errorf("id %q may have been paid under another UETR or TxId, and the node lacks entries "+
				"since %s: pass a --node that has an archive, or whose retention covers that time", r.Transfers[index].ID, formatTime(gap.From)))
		}
	}
	return nil
}

func (s *entrySearch) checkInheritedExports(ctx context.Context) error {
	r := s.run
	indexes, err := r.findMarkedIndexes(ctx, func(index int) []string { return r.ListExportMarkers(index, r.connection.config.Genesis.Time) })
	for _, index := range indexes {
		s.addCause(index, r.NewInheritedPaymentError(index))
	}
	return err
}

// checkInheritedIDs refuses the rows that a predecessor may have settled under another form of their ID.
// It returns the rows for which the markers do not show that.
func (s *entrySearch) checkInheritedIDs(ctx context.Context) (undecidedIndexes []int, _ error) {
	r, isInherited := s.run, map[string]bool{}
	err := r.visitInheritedMarkers(ctx, func(index int) (markers []string) {
		for _, marker := range r.ListIDMarkers(index) {
			markers = append(markers, marker.AnyLayout, marker.SameLayout)
		}
		return markers
	}, func(marker string, indexes []int) {
		isInherited[marker], undecidedIndexes = true, append(undecidedIndexes, indexes...)
	})
	if err != nil {
		return nil, err
	}
	slices.Sort(undecidedIndexes)
	undecidedIndexes = slices.DeleteFunc(slices.Compact(undecidedIndexes), func(index int) bool {
		for _, marker := range r.ListIDMarkers(index) {
			if isInherited[marker.AnyLayout] && !isInherited[marker.SameLayout] {
				s.addCause(index, r.NewInheritedPaymentError(index))
			}
		}
		return s.causes[index] != nil
	})
	hasAllMarkers, err := r.hasAllMarkers(ctx)
	if hasAllMarkers {
		return undecidedIndexes, nil
	}
	return r.listUnpaidIndexes(), err
}

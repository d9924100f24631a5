package history

import (
	"errors"
	"slices"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/internal/storage/history/table"
)

// idImporter copies the IDs of all members from lists.
type idImporter struct {
	*indexer
	lists       *idListStore
	remoteState *remoteState
	// pendingImport and importWindow belong to the caller of ImportIDPage.
	pendingImport idImport
	importWindow  importWindow
	importFailure lastFailure
}

// idImport has the fetched lists from firstHeight on that are not flushed yet.
type idImport struct {
	firstHeight uint64
	complete    idLists
	partial     idList
}

// listMissingIDLists returns the pruned heights whose lists the disk must have, and lacks. It requires mutex.
func (x *idListStore) listMissingIDLists() interval.Set {
	if x.isPrunedFamily(familyIDLists) {
		return nil
	}
	return listHeights(x.manifest.runs[familyIDLists]).ListGaps(interval.New(1, x.coverage.PrunedHeight))
}

// selectImportHeights returns the lowest heights whose IDs are unknown, or else that lack their lists, up
// to the end of their group, if the store will not get their bodies. Otherwise it returns false.
// It omits the heights that importWindow has skipped.
func (x *idImporter) selectImportHeights() (interval.Range, bool) {
	if x.getRole().HasArchiveNodes && !x.keepsAllIDs() {
		return interval.Range{}, false
	}
	// A working archive supplies its own heights, and an archive node fetches the blocks that it has pruned.
	var supplied interval.Range
	if x.options.Archive != nil && x.getArchiveFailure() == nil {
		supplied = x.lists.selectArchiveHeights()
	} else if x.needsUnpruning() && x.remoteState.unpruneFailure.get() == nil {
		supplied = interval.New(1, x.source.PrunedHeight())
	}
	x.mutex.RLock()
	heights := interval.New(1, x.coverage.MissingIDHeight)
	gaps := x.listIDHeights().Add(x.archived...).ListGaps(heights).Add(x.listUnkeptIDs(heights)...).Remove(supplied)
	listGaps := x.lists.listMissingIDLists()
	// The lists are read from the blocks that the archive is known to have.
	for _, unindexed := range x.archived.ListGaps(supplied) {
		listGaps = listGaps.Remove(unindexed)
	}
	x.mutex.RUnlock()
	gaps, listGaps = x.importWindow.removeSkipped(gaps), x.importWindow.removeSkipped(listGaps)
	if len(gaps) == 0 || !x.lacksBody(gaps[0].First) {
		gaps = listGaps
	} else if x.importWindow.passCount > 0 {
		gaps = gaps.Add(listGaps...)
	}
	if len(gaps) == 0 {
		return interval.Range{}, false
	}
	return gaps[0].Intersect(alignHeights(gaps[0].First, x.source.GroupSize())), true
}

// lacksBody reports whether the block at height is pruned or has only its header. Backfill
// stores a header alone only if no peer has sent the body.
func (x *environment) lacksBody(height uint64) bool {
	if height <= x.source.PrunedHeight() {
		return true
	}
	_, err := x.source.ReadHeader(height)
	return err == nil && !x.isStored(height)
}

func (x *catalog) setMediaError(r *run, failure *table.ReadError) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	r.mediaError = failure
}

// listUnreadableIDLists requires mutex.
func (x *idListStore) listUnreadableIDLists() []*run {
	return slices.DeleteFunc(slices.Clone(x.manifest.runs[familyIDLists]), func(r *run) bool { return r.mediaError == nil })
}

// discardUnreadableIDLists discards one run of lists whose media error persists, once peers serve its heights.
func (x *idImporter) discardUnreadableIDLists(fetchPage func(IDPageRequest) ([]byte, error)) error {
	x.mutex.RLock()
	unreadable := x.lists.listUnreadableIDLists()
	if len(unreadable) == 0 {
		x.mutex.RUnlock()
		return nil
	}
	r, failure := unreadable[0].retain(), unreadable[0].mediaError
	x.mutex.RUnlock()
	defer releaseRuns(r)
	if r.file.ProbePage(failure.PageNumber) == nil {
		x.setMediaError(r, nil)
		return nil
	}
	if _, err := fetchPage(IDPageRequest{Position{Height: r.heights.First}, r.heights.Last}); err != nil {
		return err
	}
	x.discardRun(r, failure)
	return nil
}

// ImportIDPage adds one page of the IDs of unavailable blocks, from the own lists or else from
// fetchPage, which must return a trusted result of ReadIDPage. Calls must not be concurrent.
func (x *idImporter) ImportIDPage(fetchPage func(IDPageRequest) ([]byte, error)) (hasProgress bool, err error) {
	defer func() { x.importFailure.set(err) }()
	fetchPage = x.preferArchiveNodes(fetchPage)
	discardErr := x.discardUnreadableIDLists(fetchPage)
	heights, isDue := x.selectImportHeights()
	state, window := &x.pendingImport, &x.importWindow
	if !isDue && window.skippedHeight > 0 {
		window.startNextPass()
		heights, isDue = x.selectImportHeights()
	}
	if !isDue || state.firstHeight != heights.First || !heights.Contains(state.firstHeight+uint64(len(state.complete))) {
		if *state = (idImport{firstHeight: heights.First}); !isDue {
			*window = importWindow{}
			return false, discardErr
		}
	}
	request := window.limitRequest(IDPageRequest{Position{heights.First + uint64(len(state.complete)), uint32(len(state.partial))}, heights.Last})
	encoded, err := x.lists.ReadIDPage(request)
	if err != nil {
		encoded, err = fetchPage(request)
	}
	if err == nil {
		err = state.addPage(encoded)
	}
	var needsFlush bool
	if err == nil {
		window.recordSuccess()
		isComplete := !heights.Contains(heights.First + uint64(len(state.complete)))
		needsFlush = isComplete || state.complete.countIDs() >= x.options.limits.segmentItems
	} else {
		needsFlush = window.recordFailure(request) && len(state.complete) > 0
	}
	if needsFlush {
		err = errors.Join(err, x.flushImport(state))
		*state = idImport{}
	}
	return err == nil, err
}

// allIDsQuery asks for the result of ReadIDPage.
type allIDsQuery struct{ IDPageRequest }

func (q *allIDsQuery) getKind() queryKind         { return queryAllIDs }
func (q *allIDsQuery) getHeights() interval.Range { return interval.New(q.Start.Height, q.LastHeight) }

func (q *allIDsQuery) answer(x *Index) (codec.Value, error) {
	page, err := x.ReadIDPage(q.IDPageRequest)
	return (*encodedValue)(&page), err
}

type encodedValue []byte

func (v *encodedValue) Code(c *codec.Coder) { c.Rest((*[]byte)(v)) }

// preferArchiveNodes returns a function that calls fetchPage only if no majority of the archive nodes names the page.
func (x *idImporter) preferArchiveNodes(fetchPage func(IDPageRequest) ([]byte, error)) func(IDPageRequest) ([]byte, error) {
	return func(request IDPageRequest) ([]byte, error) {
		var page encodedValue
		if x.getRole().HasArchiveNodes && x.fetchAgreed(&allIDsQuery{request}, &page) == nil {
			return page, nil
		}
		return fetchPage(request)
	}
}

func (s *idImport) addPage(encoded []byte) error {
	var page idLists
	if err := codec.Decode(encoded, &page); err != nil || len(page) == 0 {
		return errors.Join(errors.New("page of IDs is malformed"), err)
	}
	isFull := page.countIDs() == idsPerPage
	page[0], s.partial = slices.Concat(s.partial, page[0]), nil
	if isFull {
		page, s.partial = page[:len(page)-1], page[len(page)-1]
	}
	s.complete = append(s.complete, page...)
	return nil
}

func (x *idImporter) flushImport(state *idImport) error {
	if err := x.lists.writeIDLists(state.firstHeight, state.complete); err != nil {
		return err
	}
	heights := interval.New(state.firstHeight, state.firstHeight+uint64(len(state.complete))-1)
	x.mutex.RLock()
	hasIDs := x.manifest.idHeights.Covers(heights)
	x.mutex.RUnlock()
	if hasIDs {
		return nil
	}
	var ids table.Memory
	for offset, list := range state.complete {
		for index := range list {
			if list[index].IsZero() {
				continue
			}
			position := Position{state.firstHeight + uint64(offset), uint32(index)}
			ids.Insert([]table.Record{{Key: x.manifest.hasher.hashID(&list[index]), Value: position.pack()}})
		}
	}
	return x.flushIDs(&ids, heights)
}

package history

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/internal/storage/history/table"
	"marlowe.example/marrow/types"
)

// A run of familyMemberEntries is a segment. Its layouts tree has a row for each page of entries, with the
// height and index of the first, and the extent of the compressed page. Its postings have an account's
// number as the key, and an entry's packed position.
const (
	entriesPerPage = 32
	// keptEntryBytes approximates the memory of an entry without its details.
	keptEntryBytes = 256
)

var getPageEncoder = sync.OnceValue(func() *zstd.Encoder {
	// Only an invalid option fails. The table has its own checksums.
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
		zstd.WithEncoderCRC(false), zstd.WithWindowSize(64<<10))
	return encoder
})

func getEntryPosition(entry *types.Entry) Position { return Position{entry.Height, entry.Index} }

// memberEntries keeps the entries and notices of the node's own member when their blocks are pruned.
type memberEntries struct{ index *entryQueries }

// saveGroup stores the entries of the stored blocks of group. It returns false until those are indexed.
func (m memberEntries) saveGroup(group interval.Range) (isSaved bool, _ error) {
	x := m.index
	member := x.followMember()
	missing, _ := x.source.ListMissing()
	x.mutex.RLock()
	gaps := listHeights(x.manifest.runs[familyMemberEntries]).Add(missing...).ListGaps(group)
	isIndexed := !slices.ContainsFunc(gaps, func(gap interval.Range) bool { return !x.indexed.Covers(gap) })
	x.mutex.RUnlock()
	if member == "" || !isIndexed {
		return member == "", nil
	}
	for _, gap := range gaps {
		if err := m.saveHeights(member, gap); err != nil {
			return false, err
		}
	}
	return true, nil
}

func (m memberEntries) saveHeights(member string, heights interval.Range) error {
	x, yield := m.index, m.index.newPacedYield()
	var entries []types.Entry
	sizeBytes := 0
	query := scanQuery{Selection: Selection{Accounts: types.SelectMember(member), IncludesNotices: true}, direction: table.Forward, heights: heights}
	for entry, err := range x.newLocalScan(query) {
		if err == nil && len(entries)%entriesPerPage == 0 {
			err = yield()
		}
		if err == nil && sizeBytes >= x.options.limits.recentBytes && entry.Height > entries[len(entries)-1].Height {
			err = m.writeRun(member, entries, interval.New(heights.First, entry.Height-1))
			entries, sizeBytes, heights.First = entries[:0], 0, entry.Height
		}
		if err != nil {
			return err
		}
		entries, sizeBytes = append(entries, entry), sizeBytes+keptEntryBytes+len(entry.Details)
	}
	return m.writeRun(member, entries, heights)
}

// writeRun records that entries are all of member in heights, unless that is no longer the own member.
func (m memberEntries) writeRun(member string, entries []types.Entry, heights interval.Range) error {
	x := m.index
	written, err := x.writeRun(heights, x.yield, func(writer *table.Writer, segment *run) error {
		pages := writer.NewTreeWriter()
		for page := range slices.Chunk(entries, entriesPerPage) {
			extent := writer.WriteBytes(getPageEncoder().EncodeAll(codec.Encode(&entryPage{entries: page}), nil))
			pages.Append(table.Row{Key: page[0].Height, Position: uint64(page[0].Index), Value: extent.Pack()})
		}
		segment.layouts, segment.postings = pages.Finish(), writeEntryPostings(writer, member, entries)
		return nil
	})
	if err != nil {
		return err
	}
	unlisted := []*run{written}
	x.editManifest(func() {
		if x.manifest.member == member {
			x.insertRun(familyMemberEntries, written)
			unlisted = nil
		}
	})
	x.removeUnlisted(unlisted...)
	return nil
}

func writeEntryPostings(writer *table.Writer, member string, entries []types.Entry) table.Tree {
	var rows []table.Row
	for index := range entries {
		entry := &entries[index]
		for _, account := range slices.Compact([]types.Account{entry.From, entry.To}) {
			if account.Member == member {
				position, change := getEntryPosition(entry).pack(), ApplyEntry(0, account, entry)
				rows = append(rows, table.Row{Key: uint64(account.Number), Position: position, Value: change})
			}
		}
	}
	slices.SortFunc(rows, func(a, b table.Row) int {
		return cmp.Or(cmp.Compare(a.Key, b.Key), cmp.Compare(a.Position, b.Position))
	})
	postings := writer.NewTreeWriter()
	for _, row := range rows {
		postings.Append(row)
	}
	return postings.Finish()
}

// readRun calls read with the run that has the entries of member at height. It returns the run's
// heights, or false if there is none or read fails. The archive nodes have the same entries.
func (m memberEntries) readRun(member string, height uint64, read func(segmentPartition) error) (interval.Range, bool) {
	x, isPruned := m.index, height <= m.index.source.PrunedHeight()
	var found *run
	x.mutex.RLock()
	for _, r := range x.manifest.runs[familyMemberEntries] {
		if isPruned && x.manifest.isOwnMember(member) && r.heights.Contains(height) {
			found = r.retain()
		}
	}
	x.mutex.RUnlock()
	if found == nil {
		return interval.Range{}, false
	}
	defer releaseRuns(found)
	return found.heights, x.checkDamage(read(segmentPartition{found, found.file.Reader}), found) == nil
}

// readPage returns the first entries of query, and the heights that have no others unless the page is full.
func (m memberEntries) readPage(query scanQuery, maxEntryCount int) (page entryPage, _ interval.Range, isFound bool) {
	detailsBytes := 0
	heights, isFound := m.scanRun(query, func(entry *types.Entry) bool {
		page.entries, detailsBytes = append(page.entries, *entry), detailsBytes+len(entry.Details)
		page.isFull = len(page.entries) == maxEntryCount || detailsBytes >= targetReplyBytes
		return !page.isFull
	})
	return page, heights.Intersect(query.heights), isFound
}

// scanRun is readRun for the start of query. It passes the entries to visit while that returns true.
func (m memberEntries) scanRun(query scanQuery, visit func(*types.Entry) bool) (interval.Range, bool) {
	return m.readRun(query.Accounts.Member, getStart(query.heights, query.direction), func(p segmentPartition) error {
		reader := keptEntryReader{segmentPartition: p, query: query, pages: p.reader.NewTreeCursor(p.layouts)}
		for entry := range reader.scanEntries() {
			if query.matches(&entry) && !visit(&entry) {
				break
			}
		}
		return cmp.Or(reader.err, reader.pages.Err())
	})
}

// rewindBalances changes amounts from the balances after the block at lastHeight to those before at. lastHeight
// is at most maxHeight, and is 0 if the node lacks the entries at that position.
func (m memberEntries) rewindBalances(
	first types.Account, at Position, maxHeight uint64, amounts []uint64,
) (lastHeight uint64) {
	var changes []uint64
	_, isFound := m.readRun(first.Member, at.Height, func(p segmentPartition) error {
		lastHeight, changes = min(p.heights.Last, maxHeight), make([]uint64, len(amounts))
		positions := interval.New(packBound(at), Position{Height: lastHeight + 1}.pack()-1)
		return p.addChanges(uint64(first.Number), positions, changes)
	})
	if !isFound {
		return 0
	}
	for index, change := range changes {
		amounts[index] -= change
	}
	return lastHeight
}

// packBound is Position.pack for an index that can exceed those of entries.
func packBound(bound Position) uint64 {
	return Position{bound.Height, min(bound.Index, 1<<itemIndexBits-1)}.pack()
}

// keptEntryReader scans one run.
type keptEntryReader struct {
	segmentPartition
	query scanQuery
	pages *table.TreeCursor
	// page is the one in pageExtent.
	page       entryPage
	pageExtent uint64
	err        error
}

// getPositions returns the packed positions of the query.
func (r *keptEntryReader) getPositions() interval.Range {
	q := &r.query
	positions := interval.New(Position{Height: q.heights.First}.pack(), Position{Height: q.heights.Last + 1}.pack()-1)
	switch {
	case q.direction == table.Forward && q.bound.Height >= q.heights.First:
		positions.First = packBound(q.bound)
	case q.direction == table.Backward && q.bound.Height <= q.heights.Last:
		positions.Last = packBound(q.bound) - 1
	}
	return positions
}

func (r *keptEntryReader) scanEntries() iter.Seq[types.Entry] {
	if r.query.Accounts.IsWildcard {
		return r.scanPages
	}
	return r.scanPostings
}

func (r *keptEntryReader) scanPages(yield func(types.Entry) bool) {
	positions, direction := r.getPositions(), r.query.direction
	start := getStart(positions, direction)
	hasRow := r.seekPage(unpackPosition(start)) || (direction == table.Forward && r.pages.Seek(0, 0))
	for ; hasRow && r.loadPage(); hasRow = r.pages.Step(direction) {
		entries := slices.All(r.page.entries)
		if direction == table.Backward {
			entries = slices.Backward(r.page.entries)
		}
		for _, entry := range entries {
			position := getEntryPosition(&entry).pack()
			if cmp.Compare(position, start)*int(direction) >= 0 && (!positions.Contains(position) || !yield(entry)) {
				return
			}
		}
	}
}

func (r *keptEntryReader) scanPostings(yield func(types.Entry) bool) {
	postings, key := r.reader.NewTreeCursor(r.postings), uint64(r.query.Accounts.Number)
	defer func() { r.err = cmp.Or(r.err, postings.Err()) }()
	for row := range postings.ScanKey(key, r.getPositions(), r.query.direction) {
		position := unpackPosition(row.Position)
		var index int
		isFound := r.seekPage(position) && r.loadPage()
		if isFound {
			index, isFound = slices.BinarySearchFunc(r.page.entries, position, func(entry types.Entry, target Position) int {
				return getEntryPosition(&entry).Compare(target)
			})
		}
		if !isFound {
			r.err = cmp.Or(r.err, r.pages.Err(), fmt.Errorf("no page has the entry at %v", position))
		}
		if !isFound || !yield(r.page.entries[index]) {
			return
		}
	}
}

// seekPage moves to the last page that starts at or before position.
func (r *keptEntryReader) seekPage(position Position) bool {
	r.pages.Seek(position.Height, uint64(position.Index)+1)
	return r.pages.Step(table.Backward)
}

func (r *keptEntryReader) loadPage() bool {
	if extent := r.pages.Row().Value; extent != r.pageExtent {
		compressed, readErr := r.reader.ReadBytes(table.UnpackExtent(extent))
		encoded, err := zstd.DecodeTo(nil, compressed)
		r.page, r.pageExtent = entryPage{}, extent
		r.err = errors.Join(readErr, err, codec.Decode(encoded, &r.page))
	}
	return r.err == nil
}

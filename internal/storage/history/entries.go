package history

import (
	"errors"
	"iter"
	"math"
	"slices"

	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/internal/storage/history/table"
	"marlowe.example/marrow/internal/storage/packedbatch"
	"marlowe.example/marrow/types"
)

var errScanStopped = errors.New("the consumer stopped the scan")

// ScanSelected yields, in order, the entries that debit or credit an account of
// selector, from the entry position from through lastHeight, or through the finalized
// height if that is lower. It ends after an error, and never skips a missing block.
// While the consumer runs, it holds at most one batch, and no lock.
func (x *Index) ScanSelected(selector types.AccountSelector, from Position, lastHeight uint64) iter.Seq2[types.Entry, error] {
	return x.newScan(scanQuery{selector: selector, direction: table.Forward, bound: from, heights: interval.New(from.Height, lastHeight)})
}

// ScanEntriesBackward yields, newest first, the entries of selector that precede
// the position before, down to firstHeight.
func (x *Index) ScanEntriesBackward(selector types.AccountSelector, before Position, firstHeight uint64) iter.Seq2[types.Entry, error] {
	return x.newScan(scanQuery{selector: selector, direction: table.Backward, bound: before, heights: interval.New(firstHeight, before.Height)})
}

// ScanPenalties is ScanSelected for the penalties through the finalized height.
func (x *Index) ScanPenalties(from Position) iter.Seq2[types.Entry, error] {
	return x.newScan(scanQuery{selectsPenalties: true, direction: table.Forward, bound: from, heights: interval.New(from.Height, math.MaxUint64)})
}

type scanQuery struct {
	selector         types.AccountSelector
	selectsPenalties bool
	direction        table.Direction
	// A forward scan starts at bound, and a backward scan before it.
	bound   Position
	heights interval.Range
}

func (x *Index) newLocalScan(query scanQuery) iter.Seq2[types.Entry, error] {
	return func(yield func(types.Entry, error) bool) {
		scanner := entryScanner{query, entryReader{blockReader: blockReader{index: x}, selector: query.selector}, yield}
		defer scanner.reader.releaseBuffers()
		heights := query.heights.Intersect(interval.New(1, x.includeHeight(query.heights.Last).Height))
		var err error
		switch {
		case query.selectsPenalties:
			err = x.visitPostings(penaltyKey, heights, query.direction, scanner.visitPosting)
		case query.selector.Member == "":
			err = visitNumbers(heights, query.direction, scanner.visitBlock)
		default:
			err = x.visitPostings(x.getMembers().findSelectorKey(query.selector), heights, query.direction, scanner.visitPosting)
		}
		if err != nil && !errors.Is(err, errScanStopped) {
			yield(types.Entry{}, err)
		}
	}
}

// visitNumbers passes each of numbers to visit in direction, until that fails.
func visitNumbers(numbers interval.Range, direction table.Direction, visit func(uint64) error) (err error) {
	for number := getStart(numbers, direction); numbers.Contains(number) && err == nil; number += uint64(direction) {
		err = visit(number)
	}
	return err
}

type entryScanner struct {
	scanQuery
	reader entryReader
	yield  func(types.Entry, error) bool
}

func (s *entryScanner) visitBlock(height uint64) error {
	if err := s.reader.seekBlock(height); err != nil {
		return err
	}
	return visitNumbers(interval.New(packChunk(height, 0), packChunk(height, s.reader.layout.countChunks()-1)), s.direction, s.visitChunk)
}

func (s *entryScanner) visitPosting(posting table.Row) error {
	if !s.selector.IsWildcard {
		return s.visitChunk(posting.Position)
	}
	return visitNumbers(interval.New(0, chunksPerBitmap-1), s.direction, func(bit uint64) error {
		if posting.Value>>bit&1 == 0 {
			return nil
		}
		return s.visitChunk(posting.Position + bit)
	})
}

func (s *entryScanner) visitChunk(position uint64) error {
	height, chunk := unpackChunk(position)
	if err := s.reader.seekBlock(height); err != nil {
		return err
	}
	if height == s.bound.Height && (chunk-s.reader.layout.findChunk(s.bound.Index))*int(s.direction) < 0 {
		return nil
	}
	entries, err := s.reader.readChunk(height, chunk)
	if s.direction == table.Backward {
		slices.Reverse(entries)
	}
	for _, entry := range entries {
		isBeforeBound := Position{entry.Height, entry.Index}.Compare(s.bound) < 0
		if isBeforeBound == (s.direction == table.Backward) && !s.yield(entry, nil) {
			return errScanStopped
		}
	}
	return err
}

// entryReader reads the entries of selector.
type entryReader struct {
	blockReader
	selector types.AccountSelector
	selected []types.BlockItem
	entries  []types.Entry
}

// readChunk returns the selected entries of a chunk of the current block, which is at
// height. They are valid until the next call.
func (r *entryReader) readChunk(height uint64, chunk int) ([]types.Entry, error) {
	// A slow consumer must not keep a whole block in memory.
	defer func() { r.recent = nil }()
	if r.entries = r.entries[:0]; chunk > 0 && chunk < r.layout.countChunks()-1 {
		return r.readBatchEntries(height, chunk-1)
	}
	for _, entry := range r.layout.results.ListProtocolEntries(height, r.layout.countItems()) {
		if (entry.Kind == types.EntryPenalty) == (chunk == 0) {
			r.appendIfSelected(&entry)
		}
	}
	return r.entries, nil
}

func (r *entryReader) readBatchEntries(height uint64, batchIndex int) (_ []types.Entry, err error) {
	r.recent = r.index.published.findRecent(height)
	if r.selected, err = r.readItems(r.selected, batchIndex, &packedbatch.Filter{Accounts: r.selector}); err != nil {
		return nil, err
	}
	for index := range r.selected {
		item := &r.selected[index]
		if err := r.loadOutcome(item); err != nil {
			return nil, err
		}
		if entry, hasEntry := r.layout.results.BuildItemEntry(height, item); hasEntry {
			r.appendIfSelected(&entry)
		}
	}
	return r.entries, nil
}

func (r *entryReader) appendIfSelected(entry *types.Entry) {
	if r.selector.Matches(entry.From) || r.selector.Matches(entry.To) {
		r.entries = append(r.entries, *entry)
	}
}

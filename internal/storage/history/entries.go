package history

import (
	"errors"
	"iter"
	"math"

	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/internal/storage/history/table"
	"marlowe.example/marrow/internal/storage/packedbatch"
	"marlowe.example/marrow/types"
)

var errScanStopped = errors.New("the consumer stopped the scan")

// entryQueries scans entries and computes balances, from the index, the own member's kept entries or the archive nodes.
type entryQueries struct{ *blockQueries }

// Selection says what a scan yields.
type Selection struct {
	// Accounts selects the entries that debit or credit one of them, and the notices from or to one.
	Accounts        types.AccountSelector
	IncludesNotices bool
	// OmitsItemFields lets the entry of a later outcome lack the fields that only the payment's first block has.
	OmitsItemFields bool
}

func (s *Selection) matches(entry *types.Entry) bool {
	return (s.IncludesNotices || entry.Kind != types.EntryNotice) && (s.Accounts.Matches(entry.From) || s.Accounts.Matches(entry.To))
}

// ScanForward yields, in order, the entries of selection from the entry position from through lastHeight, or
// through the finalized height if that is lower. It ends after an error, and never skips a missing block.
// While the consumer runs, it holds the entries of one batch or one group of openings and maxPendingEntries more, and no file or lock.
func (x *entryQueries) ScanForward(selection Selection, from Position, lastHeight uint64) iter.Seq2[types.Entry, error] {
	return x.newScan(scanQuery{Selection: selection, direction: table.Forward, bound: from, heights: interval.New(from.Height, lastHeight)})
}

// ScanSelected is ScanForward for the complete entries of selector.
func (x *entryQueries) ScanSelected(selector types.AccountSelector, from Position, lastHeight uint64) iter.Seq2[types.Entry, error] {
	return x.ScanForward(Selection{Accounts: selector}, from, lastHeight)
}

// ScanBackward yields, newest first, the entries of selection that precede the position before, down to firstHeight.
func (x *entryQueries) ScanBackward(selection Selection, before Position, firstHeight uint64) iter.Seq2[types.Entry, error] {
	return x.newScan(scanQuery{Selection: selection, direction: table.Backward, bound: before, heights: interval.New(firstHeight, before.Height)})
}

// ScanPenalties is ScanSelected for the penalties through the finalized height.
func (x *entryQueries) ScanPenalties(from Position) iter.Seq2[types.Entry, error] {
	return x.newScan(scanQuery{selectsPenalties: true, direction: table.Forward, bound: from, heights: interval.New(from.Height, math.MaxUint64)})
}

type scanQuery struct {
	Selection
	selectsPenalties bool
	direction        table.Direction
	// A forward scan starts at bound, and a backward scan before it.
	bound   Position
	heights interval.Range
}

// entryReader reads the entries of a Selection.
type entryReader struct {
	blockReader
	queries *entryQueries
	Selection
	selected []types.BlockItem
	entries  []types.Entry
	// payments, unless empty, has for each of entries the payment whose opening has its missing item fields.
	payments []*types.OpenPayment
}

// newEntryReader requires a call of releaseBuffers.
func (x *entryQueries) newEntryReader(selection Selection) entryReader {
	return entryReader{blockReader: blockReader{index: x.blockQueries, keepsFilesOpen: true}, queries: x, Selection: selection}
}

// readChunk returns the selected entries of a chunk of the current block, which is at
// height. They are valid until the next call.
func (r *entryReader) readChunk(height uint64, chunk int) ([]types.Entry, error) {
	// A slow consumer must not keep a whole block in memory.
	defer func() { r.recent = nil }()
	if r.entries, r.payments = r.entries[:0], r.payments[:0]; chunk > 0 && chunk <= len(r.layout.batchEnds) {
		return r.readBatchEntries(height, chunk-1)
	} else if chunk > 0 && chunk < r.layout.countChunks()-1 {
		return r.readLaterEntries(height, chunk-1-len(r.layout.batchEnds))
	}
	for _, entry := range r.layout.results.ListProtocolEntries(height, r.layout.countLeaves()) {
		if (entry.Kind == types.EntryPenalty) == (chunk == 0) {
			r.appendIfSelected(&entry)
		}
	}
	return r.entries, nil
}

func (r *entryReader) readBatchEntries(height uint64, batchIndex int) (_ []types.Entry, err error) {
	r.recent = r.index.published.findRecent(height)
	if r.selected, err = r.readItems(r.selected, batchIndex, &packedbatch.Filter{Accounts: r.Accounts}); err != nil {
		return nil, err
	}
	for index := range r.selected {
		item := &r.selected[index]
		if err := r.loadOutcome(item); err != nil {
			return nil, err
		}
		if !r.IncludesNotices && item.Kind.HasNotice(item.Outcome) {
			continue
		}
		if entry, hasEntry := r.layout.results.BuildItemEvent(height, item); hasEntry {
			r.appendIfSelected(&entry)
		}
	}
	return r.entries, nil
}

func (r *entryReader) readLaterEntries(height uint64, pageIndex int) ([]types.Entry, error) {
	page, firstIndex, err := r.readLaterPage(pageIndex)
	for offset := range page {
		later := &page[offset]
		if (r.IncludesNotices || later.Outcome == types.OutcomeSettled) && (r.Accounts.Matches(later.From) || r.Accounts.Matches(later.To)) {
			entry, _ := r.layout.results.BuildLaterEntry(height, firstIndex+offset, later, nil)
			if r.entries = append(r.entries, entry); !r.OmitsItemFields {
				r.payments = append(r.payments, &later.OpenPayment)
			}
		}
	}
	return r.entries, err
}

func (r *entryReader) appendIfSelected(entry *types.Entry) {
	if r.matches(entry) {
		r.entries = append(r.entries, *entry)
	}
}

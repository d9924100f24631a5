package history

import (
	"fmt"
	"iter"
	"slices"

	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/internal/storage/history/table"
	"marlowe.example/marrow/types"
)

// The opening of a payment is the notice of its item. It has the ID, the memo and the details, which the state and the
// later outcome lack.

// maxOpeningDetailsBytes lets a page of later outcomes with 1 KiB of details each share one pass over their blocks.
const maxOpeningDetailsBytes = 256 << 10

func getFirstPosition(payment *types.OpenPayment) Position {
	return Position{payment.FirstHeight, payment.FirstIndex}
}

// ScanOpenings yields the opening of each of payments in order, and ends after an error.
// While the consumer runs, it holds about maxOpeningDetailsBytes of details, and no file.
func (x *entryQueries) ScanOpenings(payments []*types.OpenPayment) iter.Seq2[types.Entry, error] {
	return func(yield func(types.Entry, error) bool) {
		for remaining, maxCount := payments, outcomesPerLaterPage; len(remaining) > 0; {
			openings, err := x.readFirstOpenings(remaining[:min(maxCount, len(remaining))])
			if err != nil {
				yield(types.Entry{}, err)
				return
			}
			for _, opening := range openings {
				if !yield(opening, nil) {
					return
				}
			}
			// maxCount bounds the openings that the next group reads and discards.
			remaining, maxCount = remaining[len(openings):], min(2*len(openings), outcomesPerLaterPage)
		}
	}
}

// readFirstOpenings returns the openings of payments through the one at which their details reach maxOpeningDetailsBytes.
// It reads in the order of the blocks, and discards the last openings whenever the earlier ones reach that limit.
func (x *entryQueries) readFirstOpenings(payments []*types.OpenPayment) ([]types.Entry, error) {
	openings, reader := make([]types.Entry, len(payments)), blockReader{index: x.blockQueries, keepsFilesOpen: true}
	defer reader.releaseBuffers()
	prunedHeight, detailsBytes := x.source.PrunedHeight(), 0
	for _, index := range sortIndexes(len(payments), func(index int) Position { return getFirstPosition(payments[index]) }) {
		if index >= len(openings) {
			continue
		}
		var isKept bool
		var err error
		if payment := payments[index]; payment.FirstHeight <= prunedHeight {
			openings[index], isKept = memberEntries{x}.findOpening(payment)
		}
		if !isKept {
			openings[index], err = reader.readOpening(payments[index])
		}
		if err != nil {
			return nil, err
		}
		detailsBytes += len(openings[index].Details)
		for last := len(openings) - 1; detailsBytes-len(openings[last].Details) >= maxOpeningDetailsBytes; last-- {
			detailsBytes -= len(openings[last].Details)
			openings = slices.Delete(openings, last, last+1)
		}
	}
	return openings, nil
}

// readOpening fetches a block that only the archive nodes have as a whole, because a leaf proves no details.
func (r *blockReader) readOpening(payment *types.OpenPayment) (types.Entry, error) {
	item, err := r.readItemWithoutOutcome(getFirstPosition(payment))
	if err != nil {
		return types.Entry{}, err
	}
	if !payment.HasItem(&item.RawItem) {
		err := fmt.Errorf("item %d is not that of the open payment %x", payment.FirstIndex, payment.Digest)
		return types.Entry{}, r.index.explainFailure(payment.FirstHeight, err)
	}
	item.Outcome = payment.Kind.GetOpenOutcome()
	opening, _ := r.layout.results.BuildItemEvent(payment.FirstHeight, &item)
	return opening, nil
}

// findOpening returns false unless the own member is a side of payment, and its pruned block's entries are kept.
func (m memberEntries) findOpening(payment *types.OpenPayment) (opening types.Entry, isFound bool) {
	// The entry index is the item's index plus the block's penalties, so the scan nearly always ends at once.
	query := scanQuery{direction: table.Forward, bound: getFirstPosition(payment), heights: interval.New(payment.FirstHeight, payment.FirstHeight)}
	for _, member := range []string{payment.From.Member, payment.To.Member} {
		query.Selection = Selection{Accounts: types.SelectMember(member), IncludesNotices: true}
		if _, isRead := m.scanRun(query, func(entry *types.Entry) bool {
			opening, isFound = *entry, entry.Outcome.IsOpen() && types.NewIDDigest(entry.From.Member, entry.ID) == payment.Digest
			return !isFound
		}); isRead {
			return opening, isFound
		}
	}
	return opening, false
}

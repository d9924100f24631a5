package history

import (
	"fmt"
	"slices"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/types"
)

// The later outcomes of a block continue the indexes of its items, and their IDs are the derived digests. The block
// store has them only in one record with the other results, so the index keeps a copy in pages.
const (
	outcomesPerLaterPage = 256
	maxLaterPages        = types.MaxLaterOutcomesPerBlock / outcomesPerLaterPage
	// laterOutcomeWeight is the memory of a later outcome in a memtable, in multiples of that of an item.
	laterOutcomeWeight = 3
)

type laterPage []types.LaterOutcome

func (p *laterPage) Code(c *codec.Coder) {
	codec.Slice(c, (*[]types.LaterOutcome)(p), outcomesPerLaterPage)
}

func (b *blockIndex) getLaterPage(pageIndex int) laterPage {
	return b.later[pageIndex*outcomesPerLaterPage : min((pageIndex+1)*outcomesPerLaterPage, len(b.later))]
}

// readLaterPage returns a page of the current block, which is read-only, and the leaf index of its first outcome.
func (r *blockReader) readLaterPage(pageIndex int) (_ laterPage, firstIndex int, err error) {
	height, firstIndex := r.layout.header.Height, r.layout.countItems()+pageIndex*outcomesPerLaterPage
	if r.laterPage == nil || r.laterPageIndex != pageIndex {
		err = r.index.readBlockPartition(height, func(p partition) error {
			page, err := p.readLaterPage(height, pageIndex)
			if expectedCount := min(outcomesPerLaterPage, r.layout.countLeaves()-firstIndex); err == nil && len(page) != expectedCount {
				err = fmt.Errorf("page %d has %d later outcomes, expected %d", pageIndex, len(page), expectedCount)
			}
			if err == nil {
				r.laterPage, r.laterPageIndex = page, pageIndex
			}
			return err
		})
	}
	if err != nil {
		return nil, 0, err
	}
	return r.laterPage, firstIndex, nil
}

// readLater returns the later outcome at leafIndex in the current block. It is read-only.
func (r *blockReader) readLater(leafIndex int) (*types.LaterOutcome, error) {
	page, firstIndex, err := r.readLaterPage((leafIndex - r.layout.countItems()) / outcomesPerLaterPage)
	if err != nil {
		return nil, err
	}
	return &page[leafIndex-firstIndex], nil
}

// appendLaterIDs appends the IDs of those of outcomes that member pays. first is the position of the first of outcomes.
func appendLaterIDs(ids []memberID, outcomes []types.LaterOutcome, first Position, member string) []memberID {
	for offset := range outcomes {
		if later := &outcomes[offset]; later.From.Member == member {
			ids = append(ids, memberID{later.Digest.DeriveLaterDigest(), Position{first.Height, first.Index + uint32(offset)}})
		}
	}
	return ids
}

// appendLaterDigests appends one digest for each later outcome of block.
func appendLaterDigests(digests []types.IDDigest, block *types.Block) []types.IDDigest {
	digests = slices.Grow(digests, len(block.Results.Later))
	for offset := range block.Results.Later {
		digests = append(digests, block.Results.Later[offset].Digest.DeriveLaterDigest())
	}
	return digests
}

// visitLaterPages passes each page of the current block to visit, with the position of its first outcome.
func (r *blockReader) visitLaterPages(visit func(laterPage, Position)) error {
	for pageIndex := range r.layout.countLaterPages() {
		page, firstIndex, err := r.readLaterPage(pageIndex)
		if err != nil {
			return err
		}
		visit(page, Position{r.layout.header.Height, uint32(firstIndex)})
	}
	return nil
}

// ListLaterOutcomes returns the positions, for ReadOutcomes, of the first maxCount later outcomes of payer's
// payments from the position from on, in its block.
func (x *blockQueries) ListLaterOutcomes(from Position, payer string, maxCount int) (positions []Position, _ error) {
	reader := blockReader{index: x}
	if err := reader.seekBlock(from.Height); err != nil {
		return nil, err
	}
	for index := max(int(from.Index), reader.layout.countItems()); index < reader.layout.countLeaves() && len(positions) < maxCount; index++ {
		later, err := reader.readLater(index)
		if err != nil {
			return nil, err
		}
		if later.From.Member == payer {
			positions = append(positions, Position{from.Height, uint32(index)})
		}
	}
	return positions, nil
}

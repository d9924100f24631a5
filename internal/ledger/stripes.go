package ledger

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"marlowe.example/marrow/internal/format/stateproof"
	"marlowe.example/marrow/internal/ledger/batchsha"
	"marlowe.example/marrow/types"
)

// adjustment is a difference between the table and the balances to be hashed.
type adjustment struct {
	index uint32
	delta uint64
}

// appendAdjustments appends the records of deltas that are in stripe, each
// multiplied by sign, which is 1 or -1.
func appendAdjustments(adjustments []adjustment, deltas deltaList, stripe uint32, sign int64) []adjustment {
	for position := range deltas.countRecords() {
		if index, delta := deltas.getRecord(position); index/balancesPerPage%stripeCount == stripe {
			adjustments = append(adjustments, adjustment{index, delta * uint64(sign)})
		}
	}
	return adjustments
}

// stripePage is a page that may be nonzero once its adjustments are applied.
type stripePage struct {
	index       uint32
	adjustments []adjustment
	hash        types.Hash
}

// hashStripe hashes the nonzero pages of stripe as if adjustments were applied. It also returns the preimage.
func (t *balanceTable) hashStripe(stripe uint32, adjustments []adjustment) (types.Hash, []byte) {
	pages := t.listStripePages(stripe, adjustments)
	var unhashed []*stripePage
	for position := range pages {
		p := &pages[position]
		if array, offset := t.locatePage(p.index); len(p.adjustments) == 0 && array.flags[offset].isHashed {
			p.hash = array.hashes[offset]
		} else {
			unhashed = append(unhashed, p)
		}
	}
	for group := range slices.Chunk(unhashed, batchsha.LaneCount) {
		t.hashPages(group)
	}
	message := make([]byte, 0, len(pages)*stateproof.StripeRecordBytes)
	for _, p := range pages {
		if p.hash != zeroPageHash {
			message = append(binary.BigEndian.AppendUint32(message, p.index), p.hash[:]...)
		}
	}
	return sha256.Sum256(message), message
}

func (t *balanceTable) listStripePages(stripe uint32, adjustments []adjustment) []stripePage {
	slices.SortFunc(adjustments, func(left, right adjustment) int { return cmp.Compare(left.index, right.index) })
	firstCount, _ := slices.BinarySearchFunc(adjustments, uint32(stateproof.FirstCountIndex), func(a adjustment, index uint32) int { return cmp.Compare(a.index, index) })
	pages := t.appendStripePages(nil, stripe, len(t.pages), adjustments[:firstCount])
	return t.appendStripePages(pages, firstCountPage+stripe, firstCountPage+len(t.entryCounts.pages), adjustments[firstCount:])
}

// appendStripePages appends the pages of the stripe of firstPage that precede endPage or have one of the ascending adjustments.
func (t *balanceTable) appendStripePages(pages []stripePage, firstPage uint32, endPage int, adjustments []adjustment) []stripePage {
	for pageIndex := firstPage; int(pageIndex) < endPage || len(adjustments) > 0; pageIndex += stripeCount {
		count := 0
		for count < len(adjustments) && adjustments[count].index/balancesPerPage == pageIndex {
			count++
		}
		if count > 0 || t.getPage(pageIndex) != &zeroPage {
			pages = append(pages, stripePage{index: pageIndex, adjustments: adjustments[:count]})
		}
		adjustments = adjustments[count:]
	}
	return pages
}

// hashPages sets the hash of each page in group, and caches those without adjustments.
func (t *balanceTable) hashPages(group []*stripePage) {
	for _, p := range group {
		t.hasher.Add(func(buffer []byte) []byte {
			extended := append(buffer, t.getPage(p.index)[:]...)
			for _, change := range p.adjustments {
				(*page)(extended[len(buffer):]).addDelta(change.index, change.delta)
			}
			return extended
		})
	}
	for position, hash := range t.hasher.AppendDigests(make([][32]byte, 0, batchsha.LaneCount)) {
		p := group[position]
		if p.hash = hash; len(p.adjustments) == 0 {
			array, offset := t.locatePage(p.index)
			array.hashes[offset], array.flags[offset].isHashed = hash, true
		}
	}
}

package ledger

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"marlowe.example/marrow/internal/base/parallel"
	"marlowe.example/marrow/internal/format/stateproof"
	"marlowe.example/marrow/internal/ledger/batchsha"
	"marlowe.example/marrow/types"
)

// pagesPerTask is the number of pages that one core hashes at a time.
const pagesPerTask = 512

// pageHashers has *batchsha.Hasher values.
var pageHashers = sync.Pool{New: func() any { return new(batchsha.Hasher) }}

// appendStripeDeltas appends the records of deltas that are in stripe.
func appendStripeDeltas(selected, deltas deltaList, stripe uint32) deltaList {
	for start := 0; start < len(deltas); start += deltaBytes {
		if binary.BigEndian.Uint32(deltas[start:])/balancesPerPage%stripeCount == stripe {
			selected = append(selected, deltas[start:][:deltaBytes]...)
		}
	}
	return selected
}

// stripePage is a page that may be nonzero once its adjustments are applied.
type stripePage struct {
	index uint32
	// Each of adjustments is the index of a value, and then the position of its record, in 32 bits each.
	adjustments []uint64
	hash        types.Hash
}

// hashStripe returns the indexes and hashes of the nonzero pages of stripe, as if deltas, which are all in
// that stripe, were applied.
func (t *balanceTable) hashStripe(stripe uint32, deltas deltaList) []byte {
	pages := t.listStripePages(stripe, deltas)
	var unhashed []*stripePage
	for position := range pages {
		p := &pages[position]
		if array, offset := t.locatePage(p.index); len(p.adjustments) == 0 && array.isHashed[offset] {
			p.hash = array.hashes[offset]
		} else {
			unhashed = append(unhashed, p)
		}
	}
	parallel.ForChunks(unhashed, pagesPerTask, func(task []*stripePage) {
		hasher := pageHashers.Get().(*batchsha.Hasher)
		defer pageHashers.Put(hasher)
		for group := range slices.Chunk(task, batchsha.LaneCount) {
			t.hashPages(hasher, group, deltas)
		}
	})
	records := make([]byte, 0, len(pages)*stateproof.StripeRecordBytes)
	for position := range pages {
		if p := &pages[position]; p.hash != stateproof.ZeroPageHash {
			records = append(binary.BigEndian.AppendUint32(records, p.index), p.hash[:]...)
		}
	}
	return records
}

func (t *balanceTable) listStripePages(stripe uint32, deltas deltaList) []stripePage {
	adjustments := make([]uint64, deltas.countRecords())
	for position := range adjustments {
		index, _ := deltas.getRecord(position)
		adjustments[position] = uint64(index)<<32 | uint64(position)
	}
	slices.Sort(adjustments)
	pages := make([]stripePage, 0, 2*t.arrays[0].countPages()/stripeCount)
	for array := range t.arrays {
		end := len(adjustments)
		if array+1 < len(t.arrays) {
			end, _ = slices.BinarySearch(adjustments, uint64(t.arrays[array+1].firstPage)*balancesPerPage<<32)
		}
		pages, adjustments = t.arrays[array].appendStripePages(pages, stripe, adjustments[:end]), adjustments[end:]
	}
	return pages
}

// appendStripePages appends the pages of stripe that are allocated or have one of the ascending adjustments.
func (a *pageArray) appendStripePages(pages []stripePage, stripe uint32, adjustments []uint64) []stripePage {
	for offset := stripe; offset < a.countPages() || len(adjustments) > 0; offset += stripeCount {
		count := 0
		for count < len(adjustments) && uint32(adjustments[count]>>32)/balancesPerPage == a.firstPage+offset {
			count++
		}
		if count > 0 || a.isAllocated(offset) {
			pages = append(pages, stripePage{index: a.firstPage + offset, adjustments: adjustments[:count]})
		}
		adjustments = adjustments[count:]
	}
	return pages
}

// hashPages sets the hash of each page in group, and caches those without adjustments.
func (t *balanceTable) hashPages(hasher *batchsha.Hasher, group []*stripePage, deltas deltaList) {
	for _, p := range group {
		hasher.Add(func(buffer []byte) []byte {
			extended := append(buffer, t.getPage(p.index)[:]...)
			for _, adjustment := range p.adjustments {
				(*page)(extended[len(buffer):]).addDelta(deltas.getRecord(int(uint32(adjustment))))
			}
			return extended
		})
	}
	for position, hash := range hasher.AppendDigests(make([][32]byte, 0, batchsha.LaneCount)) {
		p := group[position]
		if p.hash = hash; len(p.adjustments) == 0 {
			array, offset := t.locatePage(p.index)
			array.hashes[offset], array.isHashed[offset] = hash, true
		}
	}
}

// verifyBalances checks each stripe against its hash, while the blocks since that hash are undone.
// It sets the records of the stripes. No other goroutine may use balances.
func (s *state) verifyBalances(balances *balanceTable) error {
	// The stripe of age n needs the deltas of the n newest blocks.
	var laterDeltas [stripeCount]deltaList
	for age := range uint64(stripeCount) {
		stripe := uint32((s.height - age) % stripeCount)
		expected := s.stripes[stripe].hash
		balances.applyDeltas(laterDeltas[stripe], -1)
		s.sealStripe(stripe, balances.hashStripe(stripe, nil))
		balances.applyDeltas(laterDeltas[stripe], 1)
		if s.stripes[stripe].hash != expected {
			return fmt.Errorf("%w: stripe %d of the balances has another hash", ErrSnapshotMismatch, stripe)
		}
		laterDeltas[stripe] = nil
		for deltas := s.deltas[stripe].data; len(deltas) > 0; deltas = deltas[deltaBytes:] {
			other := binary.BigEndian.Uint32(deltas) / balancesPerPage % stripeCount
			if (s.height-uint64(other))%stripeCount > age {
				laterDeltas[other] = append(laterDeltas[other], deltas[:deltaBytes]...)
			}
		}
	}
	return nil
}

package ledger

import (
	"encoding/binary"
	"slices"
	"unsafe"

	"marlowe.example/marrow/internal/base/cacheline"
	"marlowe.example/marrow/internal/format/stateproof"
	"marlowe.example/marrow/internal/ledger/batchsha"
	"marlowe.example/marrow/types"
)

const (
	balancesPerPage = stateproof.ValuesPerPage
	stripeCount     = stateproof.StripeCount
	firstCountPage  = stateproof.FirstCountIndex / balancesPerPage
)

// page holds big-endian balances or entry counts, so that it is hashed and written as it is.
type page [8 * balancesPerPage]byte

var (
	// zeroPage stands in for every page that was never written.
	zeroPage     page
	zeroPageHash = stateproof.ZeroPageHash
)

// locateBalance returns the address of a balance. Indexing p instead would check it
// for nil by loading its first byte, which is a second cache miss per access.
func (p *page) locateBalance(index uint32) *[8]byte {
	return (*[8]byte)(unsafe.Add(unsafe.Pointer(p), index%balancesPerPage*8))
}

func (p *page) getBalance(index uint32) uint64 {
	return binary.BigEndian.Uint64(p.locateBalance(index)[:])
}

func (p *page) addDelta(index uint32, delta uint64) {
	binary.BigEndian.PutUint64(p.locateBalance(index)[:], p.getBalance(index)+delta)
}

type pageFlags struct {
	// isWritable is false for zeroPage, and for a page that a Snapshot shares.
	isWritable bool
	isHashed   bool
}

// pageArray is a dense array of values, in copy-on-write pages.
type pageArray struct {
	pages  []*page
	flags  []pageFlags
	hashes []types.Hash
}

// growPages allocates capacity for valueCount values.
func (a *pageArray) growPages(valueCount uint32) {
	for uint64(len(a.pages))*balancesPerPage < uint64(valueCount) {
		a.pages, a.flags, a.hashes = append(a.pages, &zeroPage), append(a.flags, pageFlags{}), append(a.hashes, types.Hash{})
	}
}

// balanceTable has the committed balances. Its indexes from stateproof.FirstCountIndex on are those of entry counts.
type balanceTable struct {
	pageArray
	entryCounts pageArray
	hasher      batchsha.Hasher
}

// grow allocates capacity for the indexes below balanceCount, and for their entry counts.
func (t *balanceTable) grow(balanceCount uint32) {
	t.growPages(balanceCount)
	t.entryCounts.growPages(stateproof.MeasureCountArray(balanceCount))
}

// locatePage returns the array of a page, and the page's offset in it.
func (t *balanceTable) locatePage(pageIndex uint32) (array *pageArray, offset uint32) {
	if pageIndex >= firstCountPage {
		return &t.entryCounts, pageIndex - firstCountPage
	}
	return &t.pageArray, pageIndex
}

// getPage returns zeroPage for accounts that only an uncommitted block has opened.
func (t *balanceTable) getPage(pageIndex uint32) *page {
	if array, offset := t.locatePage(pageIndex); int(offset) < len(array.pages) {
		return array.pages[offset]
	}
	return &zeroPage
}

func (t *balanceTable) getBalance(index uint32) uint64 {
	return t.getPage(index / balancesPerPage).getBalance(index)
}

func (t *balanceTable) locateBalance(index uint32) *[8]byte {
	return t.getPage(index / balancesPerPage).locateBalance(index)
}

func (t *balanceTable) addDelta(index uint32, delta uint64) {
	array, offset := t.locatePage(index / balancesPerPage)
	if !array.flags[offset].isWritable {
		array.pages[offset] = (*page)(slices.Clone(array.pages[offset][:]))
	}
	array.flags[offset] = pageFlags{isWritable: true}
	array.pages[offset].addDelta(index, delta)
}

func (t *balanceTable) applyDeltas(deltas deltaList) {
	addresses := make(cacheline.Addresses, 0, prefetchItems)
	for chunk := range slices.Chunk(deltas, prefetchItems*deltaBytes) {
		for position := range chunk.countRecords() {
			index, _ := chunk.getRecord(position)
			addresses = cacheline.Append(addresses, t.locateBalance(index))
		}
		addresses = addresses.Prefetch()
		for position := range chunk.countRecords() {
			t.addDelta(chunk.getRecord(position))
		}
	}
}

// sharePages returns the pages, which later writes copy instead of changing.
func (a *pageArray) sharePages() []*page {
	for pageIndex := range a.flags {
		a.flags[pageIndex].isWritable = false
	}
	return slices.Clone(a.pages)
}

// listArrays returns the arrays that the snapshot of a state with rules has, in order.
func (t *balanceTable) listArrays(rules *types.Rules) []*pageArray {
	if rules.CountsEntries {
		return []*pageArray{&t.pageArray, &t.entryCounts}
	}
	return []*pageArray{&t.pageArray}
}

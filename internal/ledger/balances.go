package ledger

import (
	"encoding/binary"
	"slices"
	"sort"
	"unsafe"

	"marlowe.example/marrow/internal/base/cacheline"
	"marlowe.example/marrow/internal/base/parallel"
	"marlowe.example/marrow/internal/format/stateproof"
	"marlowe.example/marrow/types"
)

const (
	balancesPerPage = stateproof.ValuesPerPage
	stripeCount     = stateproof.StripeCount
	// pagesPerChunk keeps the list of chunks in the processor's cache, and the state of a small network small.
	pagesPerChunk = 16
)

// page holds big-endian values, so that it is hashed as it is.
type page [8 * balancesPerPage]byte

// chunk is the unit of allocation.
type chunk [pagesPerChunk]page

// zeroChunk stands in for every chunk that was never written.
var zeroChunk chunk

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

// getPage returns the page at offset in the array of c. Like locateBalance, it loads nothing.
func (c *chunk) getPage(offset uint32) *page {
	return (*page)(unsafe.Add(unsafe.Pointer(c), offset%pagesPerChunk*stateproof.PageBytes))
}

// pageArray is a dense array of values. Its pages have the indexes from firstPage on.
type pageArray struct {
	firstPage uint32
	chunks    []*chunk
	// isHashed and hashes have one element per page.
	isHashed []bool
	hashes   []types.Hash
}

func (a *pageArray) countPages() uint32 { return uint32(len(a.isHashed)) }

// growPages allocates capacity for valueCount values.
func (a *pageArray) growPages(valueCount uint32) {
	if pageCount := int((uint64(valueCount) + balancesPerPage - 1) / balancesPerPage); pageCount > len(a.isHashed) {
		a.isHashed = append(a.isHashed, make([]bool, pageCount-len(a.isHashed))...)
		a.hashes = append(a.hashes, make([]types.Hash, pageCount-len(a.hashes))...)
	}
	for len(a.chunks)*pagesPerChunk < len(a.isHashed) {
		a.chunks = append(a.chunks, &zeroChunk)
	}
}

// getPage returns a page of zeroChunk for accounts that only an uncommitted block has opened.
func (a *pageArray) getPage(offset uint32) *page {
	if int(offset/pagesPerChunk) < len(a.chunks) {
		return a.chunks[offset/pagesPerChunk].getPage(offset)
	}
	return &zeroChunk[0]
}

func (a *pageArray) isAllocated(offset uint32) bool {
	return offset < a.countPages() && a.chunks[offset/pagesPerChunk] != &zeroChunk
}

// editPage returns a page that the caller may change.
func (a *pageArray) editPage(offset uint32) *page {
	edited := &a.chunks[offset/pagesPerChunk]
	if *edited == &zeroChunk {
		*edited = new(chunk)
	}
	a.isHashed[offset] = false
	return (*edited).getPage(offset)
}

// flushRecord has the deltas of one block that the table includes. A Snapshot undoes the records after its own.
type flushRecord struct {
	deltas deltaList
	next   *flushRecord
}

// balanceTable has the committed balances, and the other values of the state's arrays.
type balanceTable struct {
	arrays    [stateproof.ArrayCount]pageArray
	lastFlush *flushRecord
}

func newBalanceTable() *balanceTable {
	t := &balanceTable{lastFlush: new(flushRecord)}
	for array, firstPage := range stateproof.FirstPages {
		t.arrays[array].firstPage = firstPage
	}
	return t
}

// grow allocates capacity for the indexes below balanceCount, and for their entry counts. The other arrays grow by growToPage.
func (t *balanceTable) grow(balanceCount uint32) {
	t.arrays[stateproof.BalanceArray].growPages(balanceCount)
	t.arrays[stateproof.CountArray].growPages(stateproof.MeasureArray(stateproof.CountArray, balanceCount))
}

// growToPage allocates capacity for a page of a sparse array.
func (t *balanceTable) growToPage(pageIndex uint32) {
	array, offset := t.locatePage(pageIndex)
	array.growPages((offset + 1) * balancesPerPage)
}

// locatePage returns the array of a page, and the page's offset in it.
func (t *balanceTable) locatePage(pageIndex uint32) (array *pageArray, offset uint32) {
	number, offset := stateproof.LocatePage(pageIndex)
	return &t.arrays[number], offset
}

func (t *balanceTable) getPage(pageIndex uint32) *page {
	array, offset := t.locatePage(pageIndex)
	return array.getPage(offset)
}

func (t *balanceTable) editPage(pageIndex uint32) *page {
	array, offset := t.locatePage(pageIndex)
	return array.editPage(offset)
}

func (t *balanceTable) getBalance(index uint32) uint64 {
	return t.getPage(index / balancesPerPage).getBalance(index)
}

func (t *balanceTable) locateBalance(index uint32) *[8]byte {
	return t.getPage(index / balancesPerPage).locateBalance(index)
}

func (t *balanceTable) addDelta(index uint32, delta uint64) {
	t.editPage(index/balancesPerPage).addDelta(index, delta)
}

// applyBlock adds the deltas of the next block, which has rules.
func (t *balanceTable) applyBlock(rules *types.Rules, deltas deltaList) {
	if !rules.HasSectionParts {
		t.applyDeltas(deltas, 1)
		return
	}
	// The entry counts follow all other values, and are in another array.
	countsOffset := deltaBytes * sort.Search(deltas.countRecords(), func(position int) bool {
		index, _ := deltas.getRecord(position)
		return index >= stateproof.FirstCountIndex
	})
	parallel.Run(deltas.countRecords() >= minParallelItems,
		func() { t.applyDeltas(deltas[:countsOffset], 1) }, func() { t.applyDeltas(deltas[countsOffset:], 1) })
}

// recordFlush adds the deltas of the last applied block to the list for snapshots. They must not change afterwards.
func (t *balanceTable) recordFlush(deltas deltaList) {
	t.lastFlush.next = &flushRecord{deltas: deltas}
	t.lastFlush = t.lastFlush.next
}

// applyDeltas adds deltas multiplied by sign, which is 1 or -1.
func (t *balanceTable) applyDeltas(deltas deltaList, sign int64) {
	addresses := make(cacheline.Addresses, 0, prefetchItems)
	for group := range slices.Chunk(deltas, prefetchItems*deltaBytes) {
		for position := range group.countRecords() {
			index, _ := group.getRecord(position)
			if index-stateproof.FirstRecordIndex < stateproof.FirstCountIndex-stateproof.FirstRecordIndex {
				t.growToPage(index / balancesPerPage)
			}
			addresses = cacheline.Append(addresses, t.locateBalance(index))
		}
		addresses = addresses.Prefetch()
		for position := range group.countRecords() {
			index, delta := group.getRecord(position)
			t.addDelta(index, delta*uint64(sign))
		}
	}
}

// hasIndex reports whether a state with balanceCount balances has a value at index.
func hasIndex(index, balanceCount uint32) bool {
	array, offset := stateproof.LocatePage(index / balancesPerPage)
	return offset*balancesPerPage+index%balancesPerPage < stateproof.MeasureArray(array, balanceCount)
}

// listSparseArrays returns the arrays of which a snapshot has only the pages that are not zero.
func (t *balanceTable) listSparseArrays() []*pageArray {
	return []*pageArray{&t.arrays[stateproof.RecordArray], &t.arrays[stateproof.ReservedArray]}
}

// listArrays returns the arrays that the snapshot of a state with rules has whole, in order.
func (t *balanceTable) listArrays(rules *types.Rules) []*pageArray {
	if rules.CountsEntries {
		return []*pageArray{&t.arrays[stateproof.BalanceArray], &t.arrays[stateproof.CountArray]}
	}
	return []*pageArray{&t.arrays[stateproof.BalanceArray]}
}

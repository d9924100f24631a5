package ledger

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"unsafe"

	"marlowe.example/marrow/internal/base/cacheline"
	"marlowe.example/marrow/internal/ledger/batchsha"
	"marlowe.example/marrow/types"
)

const (
	balancesPerPage = 512
	// stripeCount is the number of blocks over which hashing all pages is spread.
	// Page p belongs to stripe p % stripeCount.
	stripeCount = 16
)

// page holds big-endian balances, so that it is hashed and written as it is.
type page [8 * balancesPerPage]byte

var (
	// zeroPage stands in for every page that was never written.
	zeroPage     page
	zeroPageHash = types.Hash(sha256.Sum256(zeroPage[:]))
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

// balanceTable is the dense array of committed balances, in copy-on-write pages.
type balanceTable struct {
	pages  []*page
	flags  []pageFlags
	hashes []types.Hash
	hasher batchsha.Hasher
}

// grow allocates capacity for the indexes below balanceCount.
func (t *balanceTable) grow(balanceCount uint32) {
	for uint64(len(t.pages))*balancesPerPage < uint64(balanceCount) {
		t.pages, t.flags, t.hashes = append(t.pages, &zeroPage), append(t.flags, pageFlags{}), append(t.hashes, types.Hash{})
	}
}

// getPage returns zeroPage for accounts that only an uncommitted block has opened.
func (t *balanceTable) getPage(pageIndex uint32) *page {
	if int(pageIndex) >= len(t.pages) {
		return &zeroPage
	}
	return t.pages[pageIndex]
}

func (t *balanceTable) getBalance(index uint32) uint64 {
	return t.getPage(index / balancesPerPage).getBalance(index)
}

func (t *balanceTable) locateBalance(index uint32) *[8]byte {
	return t.getPage(index / balancesPerPage).locateBalance(index)
}

func (t *balanceTable) addDelta(index uint32, delta uint64) {
	pageIndex := index / balancesPerPage
	if !t.flags[pageIndex].isWritable {
		t.pages[pageIndex] = (*page)(slices.Clone(t.pages[pageIndex][:]))
	}
	t.flags[pageIndex] = pageFlags{isWritable: true}
	t.pages[pageIndex].addDelta(index, delta)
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
func (t *balanceTable) sharePages() []*page {
	for pageIndex := range t.flags {
		t.flags[pageIndex].isWritable = false
	}
	return slices.Clone(t.pages)
}

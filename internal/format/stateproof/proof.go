package stateproof

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/types"
)

// ZeroPageHash is the hash of each page that its stripe does not list.
var ZeroPageHash = types.Hash(sha256.Sum256(make([]byte, PageBytes)))

// BalanceProof has the parts of a state that lead from its root to the balances and entry counts of some accounts.
type BalanceProof struct {
	// Height is that of the block whose ParentStateRoot is the root.
	Height             uint64
	Manifest, Registry []byte
	// Stripes has the page hashes of each stripe that covers one of Pages. Under Rules.HasSectionParts, each
	// of Deltas and Stripes is an excerpt for Pages.
	Deltas, Stripes [StripeCount][]byte
	// Pages concatenates the pages of ListPageIndexes, without those of ReservedArray if they are all zero.
	Pages []byte
}

// Code defines the binary layout.
func (p *BalanceProof) Code(c *codec.Coder) {
	fields := []*[]byte{&p.Manifest, &p.Registry, &p.Pages}
	for stripe := range StripeCount {
		fields = append(fields, &p.Stripes[stripe], &p.Deltas[stripe])
	}
	sizeBytes := 0
	for _, field := range fields {
		sizeBytes += 4 + len(*field)
	}
	c.Uint64(&p.Height)
	c.Reserve(sizeBytes)
	for _, field := range fields {
		c.Bytes(field, math.MaxInt32)
	}
}

// ProvenBalances has the balances and entry counts of a selector after each block from FirstHeight through LastHeight.
type ProvenBalances struct {
	FirstHeight, LastHeight uint64

	selection Selection
	pages     PageSubset
	deltas    *[StripeCount][]byte
	// deposit is set if the selector is an existing deposit.
	deposit *uint64
}

// Verify returns the balances of each of selectors in the state that has root. The results refer to p.
func (p *BalanceProof) Verify(root types.Hash, selectors ...types.AccountSelector) ([]*ProvenBalances, error) {
	m, r, err := verifyRegistry(root, p.Manifest, p.Registry)
	if err != nil {
		return nil, err
	}
	selections := make([]Selection, len(selectors))
	for index, selector := range selectors {
		selections[index] = SelectValues(selector, r.layoutsByMember[selector.Member], r.indexesByMember[selector.Member])
		if !m.version.Rules().HasOpenPayments {
			// These values are zero, and a node of protocol version 4 omits their stripes.
			selections[index].eventIndexes, selections[index].reservedIndexes = nil, nil
		}
	}
	pages := expandPages(ListPageIndexes(selections...), p.Pages)
	deltas, err := p.verifyPages(m, pages)
	if err != nil {
		return nil, err
	}
	results := make([]*ProvenBalances, len(selectors))
	for index, selector := range selectors {
		proven := &ProvenBalances{
			FirstHeight: m.height - min(m.height, StripeCount), LastHeight: m.height,
			selection: selections[index], pages: pages, deltas: deltas,
		}
		if selector.Member == types.DepositMember && uint64(selector.Number) < uint64(len(r.deposits)) {
			proven.FirstHeight, proven.deposit = r.revision, &r.deposits[selector.Number]
		}
		results[index] = proven
	}
	return results, nil
}

// verifyPages rewinds a copy of pages block by block, and compares each page with its stripe at the height of
// that stripe's hash. It returns the deltas of those blocks, which include all for pages.
func (p *BalanceProof) verifyPages(m *manifest, pages PageSubset) (*[StripeCount][]byte, error) {
	if expectedBytes := len(pages.Indexes) * PageBytes; len(pages.Data) != expectedBytes {
		return nil, fmt.Errorf("the pages have %d bytes, expected %d", len(pages.Data), expectedBytes)
	}
	pages, deltas := pages.copyPages(pages.Indexes), new([StripeCount][]byte)
	for age := range uint64(StripeCount) {
		// A stripe that no block has hashed yet is that of the genesis, and has no deltas.
		stripe := uint32((m.height - age) % StripeCount)
		err := verifyStripe(m, pages, stripe, p.Stripes[stripe])
		if err != nil {
			return nil, err
		}
		deltas[stripe], err = verifyRecords(m.version.Rules(), p.Deltas[stripe], m.deltaHashes[stripe], pages.Indexes)
		if err != nil {
			return nil, fmt.Errorf("delta section %d: %w", stripe, err)
		}
		pages.UndoDeltas(deltas[stripe])
	}
	return deltas, nil
}

// verifyStripe checks the pages of stripe. It ignores encoded if there are none.
func verifyStripe(m *manifest, pages PageSubset, stripe uint32, encoded []byte) error {
	pageIndexes := ListStripePages(pages.Indexes, stripe)
	if len(pageIndexes) == 0 {
		return nil
	}
	records, err := verifyRecords(m.version.Rules(), encoded, m.stripeHashes[stripe], pageIndexes)
	if err != nil {
		return fmt.Errorf("stripe %d: %w", stripe, err)
	}
	hashesByPage := map[uint32]types.Hash{}
	for record := range slices.Chunk(records, StripeRecordBytes) {
		hashesByPage[binary.BigEndian.Uint32(record)] = types.Hash(record[4:])
	}
	for _, pageIndex := range pageIndexes {
		expected, isListed := hashesByPage[pageIndex]
		if !isListed {
			expected = ZeroPageHash
		}
		if sha256.Sum256(pages.findPage(pageIndex)) != expected {
			return fmt.Errorf("page %d does not match the state root", pageIndex)
		}
	}
	return nil
}

// rewindPages returns the selector's pages after the block at height.
func (b *ProvenBalances) rewindPages(height uint64) PageSubset {
	pages := b.pages.copyPages(ListPageIndexes(b.selection))
	// The range of a deposit can exceed that of the deltas, but has no entry.
	for undoneHeight := b.LastHeight; undoneHeight > height && b.deposit == nil; undoneHeight-- {
		pages.UndoDeltas(b.deltas[undoneHeight%StripeCount])
	}
	return pages
}

// ComputeAmounts returns the balances after the block at height, which must be in the range of b.
// They are those of the selected accounts that exist at LastHeight, by ascending number, and include the reserved amounts.
func (b *ProvenBalances) ComputeAmounts(height uint64) []uint64 {
	if b.deposit != nil {
		return []uint64{*b.deposit}
	}
	pages := b.rewindPages(height)
	amounts := b.listReserved(pages)
	for offset, index := range b.selection.balanceIndexes {
		amounts[offset] += pages.getValue(index)
	}
	return amounts
}

// ComputeReserved returns the part of each of ComputeAmounts that open holds have reserved.
func (b *ProvenBalances) ComputeReserved(height uint64) []uint64 {
	if b.deposit != nil {
		return []uint64{0}
	}
	return b.listReserved(b.rewindPages(height))
}

func (b *ProvenBalances) listReserved(pages PageSubset) []uint64 {
	amounts := make([]uint64, len(b.selection.balanceIndexes))
	for offset, index := range b.selection.reservedIndexes {
		amounts[offset] = pages.getValue(index)
	}
	return amounts
}

// CountEvents returns the events of the selector's member, in all its accounts, through height, which must be in the range of b.
// An event is the first outcome of an open payment, a later outcome or a settled message. It counts once for each side.
func (b *ProvenBalances) CountEvents(height uint64) (eventCount uint64) {
	pages := b.rewindPages(height)
	for _, index := range b.selection.eventIndexes {
		eventCount += pages.getValue(index)
	}
	return eventCount
}

// CountEntries returns how often the blocks through height, which must be in the range of b, have debited or credited
// the selected accounts. Only blocks with Rules.CountsEntries count. isKnown is false if an account has no count.
func (b *ProvenBalances) CountEntries(height uint64) (entryCount uint64, isKnown bool) {
	pages := b.rewindPages(height)
	for _, index := range b.selection.countIndexes {
		entryCount += pages.getValue(index)
	}
	return entryCount, len(b.selection.countIndexes) >= len(b.selection.balanceIndexes)
}

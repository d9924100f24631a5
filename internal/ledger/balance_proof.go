package ledger

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/types"
)

// BalanceProof has the parts of a state that lead from its root to the balances of one account or member.
type BalanceProof struct {
	// Height is that of the block whose ParentStateRoot is the root.
	Height             uint64
	Manifest, Registry []byte
	Deltas             [stripeCount][]byte
	// Stripes has the preimage of each stripe hash that covers one of Pages.
	Stripes [stripeCount][]byte
	// Pages concatenates the state's pages with the selected accounts, in the order of those accounts.
	Pages []byte
}

// Code defines the binary layout.
func (p *BalanceProof) Code(c *codec.Coder) {
	fields := []*[]byte{&p.Manifest, &p.Registry, &p.Pages}
	for stripe := range stripeCount {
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

// listBalanceIndexes returns the indexes of the existing accounts of selector, and those of their pages. Both ascend.
// It uses no derived field of r.
func (r *Registry) listBalanceIndexes(selector types.AccountSelector) (indexes, pageIndexes []uint32) {
	memberIndex := slices.IndexFunc(r.Members, func(member Member) bool { return member.Name == selector.Member })
	for number := selector.Number; memberIndex >= 0 && (selector.IsWildcard || number == selector.Number); number++ {
		index, exists := r.Members[memberIndex].findBalanceIndex(number)
		if !exists {
			break
		}
		if len(indexes) == 0 || pageIndexes[len(pageIndexes)-1] != index/balancesPerPage {
			pageIndexes = append(pageIndexes, index/balancesPerPage)
		}
		indexes = append(indexes, index)
	}
	return indexes, pageIndexes
}

// pageSubset holds the pages with the ascending indexes.
type pageSubset struct {
	indexes []uint32
	data    []byte
}

// findPage returns nil if the subset lacks the page.
func (s pageSubset) findPage(pageIndex uint32) *page {
	if position, exists := slices.BinarySearch(s.indexes, pageIndex); exists {
		return (*page)(s.data[position*len(zeroPage):])
	}
	return nil
}

// addDelta ignores a balance that the subset lacks.
func (s pageSubset) addDelta(index uint32, delta uint64) {
	if p := s.findPage(index / balancesPerPage); p != nil {
		p.addDelta(index, delta)
	}
}

func (s pageSubset) undoDeltas(deltas deltaList) {
	for position := range deltas.countRecords() {
		index, delta := deltas.getRecord(position)
		s.addDelta(index, -delta)
	}
}

func (s pageSubset) clone() pageSubset { return pageSubset{s.indexes, slices.Clone(s.data)} }

// GetBalanceProof returns the proof for the committed block, or nil until the first Commit after a start or a Restore.
func (l *Ledger) GetBalanceProof(selector types.AccountSelector) *BalanceProof {
	parent, pages, laterDeltas := l.copyPages(selector)
	if parent == nil {
		return nil
	}
	pages.undoDeltas(laterDeltas)
	proof := &BalanceProof{Height: parent.height + 1, Manifest: codec.Encode(parent), Registry: parent.registrySection.data, Pages: pages.data}
	for stripe := range stripeCount {
		proof.Deltas[stripe] = parent.deltas[stripe].data
	}
	for _, pageIndex := range pages.indexes {
		proof.Stripes[pageIndex%stripeCount] = parent.encodedStripes[pageIndex%stripeCount]
	}
	return proof
}

// copyPages returns the table's pages for selector, and the deltas after parent that they include.
func (l *Ledger) copyPages(selector types.AccountSelector) (parent *state, pages pageSubset, laterDeltas deltaList) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	if parent = l.parent.Load(); parent == nil {
		return nil, pages, nil
	}
	_, pages.indexes = parent.registry.listBalanceIndexes(selector)
	pages.data = make([]byte, 0, len(pages.indexes)*len(zeroPage))
	for _, pageIndex := range pages.indexes {
		pages.data = append(pages.data, l.balances.getPage(pageIndex)[:]...)
	}
	// Commit sets parent before it replaces head.
	if parent != l.head && l.unflushed == nil {
		laterDeltas = l.flushedDeltas
	}
	return parent, pages, laterDeltas
}

// ProvenBalances has the balances of a selector after each block from FirstHeight through LastHeight.
type ProvenBalances struct {
	FirstHeight, LastHeight uint64

	indexes []uint32
	pages   pageSubset
	deltas  [stripeCount][]byte
	// validator is set if the selector is its deposit.
	validator *Validator
}

// Verify returns the balances of selector in the state that has root. The result refers to the bytes of p.
func (p *BalanceProof) Verify(root types.Hash, selector types.AccountSelector) (*ProvenBalances, error) {
	s, err := verifyManifest(root, p.Manifest, p.Registry)
	if err != nil {
		return nil, err
	}
	if selector.Member == types.DepositMember {
		return &ProvenBalances{FirstHeight: s.registry.Revision, LastHeight: s.height, validator: s.registry.FindValidator(types.NodeID(selector.Number))}, nil
	}
	proven := &ProvenBalances{FirstHeight: s.height - min(s.height, stripeCount), LastHeight: s.height, pages: pageSubset{data: p.Pages}, deltas: p.Deltas}
	proven.indexes, proven.pages.indexes = s.registry.listBalanceIndexes(selector)
	if expectedBytes := len(proven.pages.indexes) * len(zeroPage); len(p.Pages) != expectedBytes {
		return nil, fmt.Errorf("the pages of %v have %d bytes, expected %d", selector, len(p.Pages), expectedBytes)
	}
	for stripe, deltas := range p.Deltas {
		if s.deltas[stripe].data = deltas; sha256.Sum256(deltas) != s.deltas[stripe].hash {
			return nil, fmt.Errorf("delta section %d does not match the state root %v", stripe, root)
		}
	}
	if err := s.verifyPages(proven.pages.clone(), &p.Stripes); err != nil {
		return nil, err
	}
	return proven, nil
}

// verifyPages rewinds each of pages to the height of its stripe's hash, and compares it with that stripe.
func (s *state) verifyPages(pages pageSubset, stripes *[stripeCount][]byte) error {
	var isVerified [stripeCount]bool
	hashesByPage := map[uint32]types.Hash{}
	for _, pageIndex := range pages.indexes {
		if stripe := pageIndex % stripeCount; !isVerified[stripe] {
			if isVerified[stripe] = sha256.Sum256(stripes[stripe]) == s.stripeHashes[stripe]; !isVerified[stripe] {
				return fmt.Errorf("stripe %d does not match the state root", stripe)
			}
			for record := range slices.Chunk(stripes[stripe], stripeRecordBytes) {
				hashesByPage[binary.BigEndian.Uint32(record)] = types.Hash(record[4:])
			}
			for _, change := range s.listUndoAdjustments(stripe) {
				pages.addDelta(change.index, change.delta)
			}
		}
		expected, isListed := hashesByPage[pageIndex]
		if !isListed {
			expected = zeroPageHash
		}
		if sha256.Sum256(pages.findPage(pageIndex)[:]) != expected {
			return fmt.Errorf("page %d of the balances does not match the state root", pageIndex)
		}
	}
	return nil
}

// ComputeAmounts returns the balances after the block at height, which must be in the range of b.
// They are those of the selected accounts that exist at LastHeight, by ascending number.
func (b *ProvenBalances) ComputeAmounts(height uint64) []uint64 {
	if b.validator != nil {
		return []uint64{b.validator.Deposit()}
	}
	pages, amounts := b.pages.clone(), make([]uint64, len(b.indexes))
	for undoneHeight := b.LastHeight; undoneHeight > height; undoneHeight-- {
		pages.undoDeltas(b.deltas[undoneHeight%stripeCount])
	}
	for offset, index := range b.indexes {
		amounts[offset] = pages.findPage(index / balancesPerPage).getBalance(index)
	}
	return amounts
}

package ledger

import (
	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/format/stateproof"
	"marlowe.example/marrow/types"
)

// GetBalanceProof returns the proof for the committed block, or nil until the first Commit after a start or a Restore.
func (l *Ledger) GetBalanceProof(selectors ...types.AccountSelector) *stateproof.BalanceProof {
	parent, pages, laterDeltas := l.copyPages(selectors)
	if parent == nil {
		return nil
	}
	pages.UndoDeltas(laterDeltas)
	proof := &stateproof.BalanceProof{
		Height: parent.height + 1, Manifest: codec.Encode(parent), Registry: parent.registrySection.data, Pages: pages.CompactData(),
	}
	for stripe := range uint32(stripeCount) {
		proof.Deltas[stripe] = parent.deltas[stripe].buildExcerpt(pages.Indexes)
		if pageIndexes := stateproof.ListStripePages(pages.Indexes, stripe); len(pageIndexes) > 0 {
			proof.Stripes[stripe] = parent.stripes[stripe].buildExcerpt(pageIndexes)
		}
	}
	return proof
}

// copyPages returns the table's pages for selectors, and the deltas after parent that they include.
func (l *Ledger) copyPages(selectors []types.AccountSelector) (parent *state, pages stateproof.PageSubset, laterDeltas deltaList) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	if parent = l.parent.Load(); parent == nil {
		return nil, pages, nil
	}
	selections := make([]stateproof.Selection, len(selectors))
	for index, selector := range selectors {
		memberIndex, _ := parent.registry.findNamedIndex([]byte(selector.Member))
		selections[index] = stateproof.SelectValues(selector, parent.registry.FindMember(selector.Member).getAccountLayout(), memberIndex)
	}
	pages.Indexes = stateproof.ListPageIndexes(selections...)
	pages.Data = make([]byte, 0, len(pages.Indexes)*stateproof.PageBytes)
	for _, pageIndex := range pages.Indexes {
		pages.Data = append(pages.Data, l.balances.getPage(pageIndex)[:]...)
	}
	// Commit sets parent before it replaces head.
	if parent != l.head && l.unflushed == nil {
		laterDeltas = l.balances.lastFlush.deltas
	}
	return parent, pages, laterDeltas
}

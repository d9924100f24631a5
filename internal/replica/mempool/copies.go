package mempool

import (
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/blockstream/batchpool"
)

// queueNewEntries treats each new transaction that a pending batch has as if this node had
// forwarded it there. Clients retry at other nodes when the network is slow, and every
// validator would receive and verify each copy. If that batch is lost, or only imitates
// the fingerprint, the transaction is forwarded like any lost one.
func (p *Pool) queueNewEntries() {
	if len(p.unchecked) == 0 {
		return
	}
	searched := make(map[ledger.Fingerprint]*entry, len(p.unchecked))
	for _, added := range p.unchecked {
		searched[ledger.GetFingerprint(&added.transaction.RawTransaction)] = added
	}
	var held *bundle
	for copied, batch := range batchpool.FindCopies(p.batches, searched) {
		if held == nil || held.key != batch.Key {
			p.lastSequence++
			held = &bundle{sequence: p.lastSequence, disseminator: batch.Sender, key: batch.Key, isAcknowledged: true, changedAt: p.ctx.Elapsed()}
			p.bundles = append(p.bundles, held)
		}
		held.entries, copied.isSent = append(held.entries, copied), true
	}
	for _, added := range p.unchecked {
		if added.isChecked = true; !added.isSent {
			p.queueEntry(added)
		}
	}
	p.unchecked, p.uncheckedBytes = nil, 0
}

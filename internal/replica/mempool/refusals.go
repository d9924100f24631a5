package mempool

import (
	"slices"

	"marlowe.example/marrow/internal/ledger"
)

// removeRefusedEntries stops the forwarding of the transactions of lost that every block would skip, for
// example because their key is revoked. They stay in the pool, since a later block can add the key again.
func (p *Pool) removeRefusedEntries(lost *bundle, registry *ledger.Registry) {
	lost.entries = slices.DeleteFunc(lost.entries, func(pending *entry) bool {
		pending.isRefused = pending.isUnresolved() && !registry.AcceptsEnvelope(&pending.transaction.RawTransaction)
		if pending.isRefused {
			p.refused = append(p.refused, pending)
		}
		return pending.isRefused
	})
}

// requeueAcceptedEntries queues the refused transactions that registry accepts again.
func (p *Pool) requeueAcceptedEntries(registry *ledger.Registry) {
	p.refused = slices.DeleteFunc(p.refused, func(pending *entry) bool {
		if pending.isUnresolved() && registry.AcceptsEnvelope(&pending.transaction.RawTransaction) {
			pending.isRefused, pending.isSent = false, false
			p.queueEntry(pending)
		}
		return !pending.isRefused || !pending.isUnresolved()
	})
}

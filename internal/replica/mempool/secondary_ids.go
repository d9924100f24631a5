package mempool

import (
	"time"

	"marlowe.example/marrow/internal/base/idfilter"
	"marlowe.example/marrow/types"
)

// markUsedSecondaryIDs sets exceedsIDRetention for the entries with a secondary ID in usedIDs, which execution
// forgets at retentionEnd. Only a block that is far behind the clock can precede an expiry by that much.
func (p *Pool) markUsedSecondaryIDs(usedIDs []types.IDDigest, retentionEnd time.Time) {
	entriesByID := map[types.IDDigest][]*entry{}
	for _, pending := range p.entries {
		if pending.transaction.SecondaryIDCount == 0 || !pending.transaction.Expiry.After(retentionEnd) {
			continue
		}
		for _, item := range pending.transaction.Items() {
			if item.Kind == types.ItemSecondaryID {
				entriesByID[item.Digest()] = append(entriesByID[item.Digest()], pending)
			}
		}
	}
	if len(entriesByID) == 0 {
		return
	}
	for _, entries := range idfilter.FindPending(entriesByID, usedIDs) {
		for _, pending := range entries {
			pending.exceedsIDRetention = true
		}
	}
}

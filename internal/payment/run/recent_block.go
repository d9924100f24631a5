package run

import (
	"context"
	"sync"
	"time"

	"marlowe.example/marrow/client"
)

// isBlockRecent reports whether the block with blockTime was at most two slots old at requestTime, as the latest one
// of a healthy node is. A wait for a later block would double the duration of each small run.
func (r *Run) isBlockRecent(ctx context.Context, blockTime, requestTime time.Time) bool {
	// IsBlockCurrent allows half a slot.
	return r.Client.IsBlockCurrent(ctx, blockTime, requestTime.Add(-3*r.Genesis.SlotDuration()/2))
}

// CheckFile is CheckPayments and WithholdAfterConflict. A lagging node can hide a conflict, beside which the ledger
// would settle the other transfers, or the use of a related ID. So the lookups are repeated at a current block unless all are recent.
func (r *Run) CheckFile(ctx context.Context) error {
	var mutex sync.Mutex
	var oldestBlockTime time.Time
	r.onAbsence = func(lookup *client.Lookup) {
		mutex.Lock()
		defer mutex.Unlock()
		if oldestBlockTime.IsZero() || lookup.BlockTime.Before(oldestBlockTime) {
			oldestBlockTime = lookup.BlockTime
		}
	}
	startedAt := time.Now()
	err := r.CheckPayments(ctx)
	r.onAbsence = nil
	dependsOnLookups := len(r.RemainingIndexes) > 1 || (len(r.RemainingIndexes) == 1 && len(r.RelatedIDs) > 0)
	if err == nil && dependsOnLookups && !r.isBlockRecent(ctx, oldestBlockTime, startedAt) {
		if err = r.Client.WaitForCurrentBlock(ctx); err == nil {
			err = r.CheckPayments(ctx)
		}
	}
	if err == nil && r.ResolveConflicts != nil {
		err = r.ResolveConflicts()
	}
	if err == nil {
		r.WithholdAfterConflict()
	}
	return err
}

package mempool

import (
	"slices"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/loop"
)

// Only Rules.ChecksForgottenIDs uses this file. See ledger/version4_ids.go for when to delete it.

// dropRepeatedIDs removes the bundles with an ID that execution has forgotten, or soon will. No leader
// would order their batch, which has other senders' bundles too. Without the old IDs it removes none.
func (d *Disseminator) dropRepeatedIDs(bundles []queuedBundle, done func(remaining []queuedBundle)) {
	height, history := d.batches.GetLeadIDCheckHeight(), d.ctx.IDs
	if height == 0 || !history.HasIDsBelow(height) {
		done(bundles)
		return
	}
	contents := make([]*ledger.Batch, len(bundles))
	for index, bundle := range bundles {
		contents[index] = bundle.Batch
	}
	var err error
	d.ctx.Run(loop.LaneIDs, func() { err = ledger.LookUpIDs(history, contents, height) }, func() {
		// publishRound blocks the sender of an unverified bundle.
		done(slices.DeleteFunc(bundles, func(bundle queuedBundle) bool {
			return err == nil && bundle.IsVerified() && !bundle.IsUnusedBelow(height)
		}))
	})
}

package chain

import (
	"slices"
	"time"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/types"
)

// Only Rules.ChecksForgottenIDs uses this file. See ledger/version4_ids.go for when to delete it.

// idCheck is the state of the search for one block's IDs.
type idCheck struct {
	isRunning, isDone, isRepeated bool
	retryAt                       time.Duration
}

// ComputeIDCheckHeight returns the ledger.Result.IDCheckHeight of a new block at height and slot.
func (c *Chain) ComputeIDCheckHeight(height, slot uint64) uint64 {
	return c.ledger.ComputeIDCheckHeight(c.Registry().NextVersion().Rules(), height, slot)
}

// CanCheckIDs reports whether the history index has the IDs that the next block would need under rules.
func (c *Chain) CanCheckIDs(rules *types.Rules) bool {
	height := c.ledger.ComputeIDCheckHeight(rules, c.Registry().Height+1, c.Registry().Slot+1)
	return height == 0 || c.ctx.IDs.HasIDsBelow(height)
}

// checkHistory is CheckIDs for a block without keepers. It has no answer while the history index lacks old IDs.
func (c *Chain) checkHistory(held *candidate) (isRepeated, isKnown bool) {
	if held.result.IDCheckHeight == 0 || len(held.result.IDs) == 0 || held.hasOnlyUnusedBatches() {
		return false, true
	}
	check := held.idCheck
	if !check.isDone && !check.isRunning && c.ctx.Elapsed() >= check.retryAt && c.ctx.IDs.HasIDsBelow(held.result.IDCheckHeight) {
		c.startIDCheck(held)
	}
	return check.isRepeated, check.isDone
}

// hasOnlyUnusedBatches reports whether the lookups of the block's batches, on their arrival, cover the block.
func (c *candidate) hasOnlyUnusedBatches() bool {
	mayBeUsed := func(batch *ledger.Batch) bool { return !batch.IsUnusedBelow(c.result.IDCheckHeight) }
	return len(c.orderedBatches) > 0 && !slices.ContainsFunc(c.orderedBatches, mayBeUsed)
}

func (c *Chain) startIDCheck(held *candidate) {
	check, history := held.idCheck, c.ctx.IDs
	check.isRunning = true
	var isRepeated bool
	var err error
	c.ctx.Run(loop.LaneIDs, func() {
		// A batch with an old ID is harmless if the block has skipped that transaction.
		if err = ledger.LookUpIDs(history, held.orderedBatches, held.result.IDCheckHeight); err == nil && !held.hasOnlyUnusedBatches() {
			isRepeated, err = held.result.RepeatsForgottenID(history)
		}
	}, func() {
		*check = idCheck{isDone: err == nil, isRepeated: isRepeated, retryAt: c.ctx.Elapsed() + c.ctx.Slot/4}
		if err != nil {
			c.ctx.Logger.Warn("cannot check the IDs of a proposed block", "height", held.block.Header.Height, "error", err)
		}
		c.onChange()
	})
}

// Package chain holds the finalized tip and the valid blocks that extend it. A
// block takes one path here, whether it is streamed, built, fetched or
// replayed: it is verified, executed and stored, and later finalized.
package chain

import (
	"errors"
	"maps"
	"slices"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/types"
)

var (
	// ErrUnknownParent reports a block whose parent is not held.
	ErrUnknownParent = errors.New("parent block is not held")
	// ErrUnavailable reports work that a snapshot sync or a halt has displaced.
	ErrUnavailable = errors.New("chain is halted or is being replaced by a snapshot")
)

// candidate is a valid block that has been executed and queued for the disk.
// It is immutable, so lanes may read it.
type candidate struct {
	block *types.Block
	hash  types.Hash
	// set votes on this block, and registry.Set on its children.
	set      *types.ValidatorSet
	registry *ledger.Registry
	// result and execution are nil for a block that the ledger was restored to.
	result    *ledger.Result
	execution *ledger.Execution
	// isFiltered says that the node has built the block from batches, and so has checked their attestations.
	isFiltered bool
	// orderedBatches have all transactions of a streamed block. They are nil for one that came whole.
	orderedBatches []*ledger.Batch
	// idCheck is nil if result is. What it points to belongs to the loop.
	idCheck *idCheck
}

// Chain is used on the loop only.
type Chain struct {
	ctx      *loop.Context
	store    *blockstore.Store
	ledger   *ledger.Ledger
	onChange func()

	// publishedTip is stored and committed. finalizingTip is ahead of it while a
	// finalization is on its way through the lanes.
	publishedTip, finalizingTip *candidate
	finality                    *types.Justification
	candidates                  map[types.Hash]*candidate
	// importedHash is the last block that Import added. It may wait for a descendant.
	importedHash types.Hash
	subscribers  []func(*ledger.Finalized)
	// restoredState is the result of TakeRestoredState.
	restoredState *ledger.Snapshot

	// generation invalidates the builders that a rebase or a halt displaces.
	generation           uint64
	isRebasing, isHalted bool
}

// Finality returns the read-only proof that finalized the tip. At height 0 it
// has no certificates.
func (c *Chain) Finality() *types.Justification { return c.finality }

// Registry returns the members and validators after the tip.
func (c *Chain) Registry() *ledger.Registry { return c.publishedTip.registry }

// Subscribe adds a callback for each finalized block.
func (c *Chain) Subscribe(callback func(*ledger.Finalized)) {
	c.subscribers = append(c.subscribers, callback)
}

// HasExecutedBlock reports whether hash is the tip or a valid descendant of it. The
// block is durable after the next store.Sync on LaneDisk.
func (c *Chain) HasExecutedBlock(hash types.Hash) bool { return c.candidates[hash] != nil }

// CheckIDs reports whether the held block with hash may repeat an ID that execution has forgotten. Until isKnown,
// the caller repeats the call. A block that came whole has no attestations, and so never has an answer. It
// needs none: only a block with a permit is fetched, and a quorum has approved that.
func (c *Chain) CheckIDs(hash types.Hash) (isRepeated, isKnown bool) {
	switch held := c.candidates[hash]; {
	case held == c.publishedTip:
		return false, true
	case held.block.Header.Rules().HasKeepers:
		return false, held.isFiltered
	default:
		return c.checkHistory(held)
	}
}

// FindBlock returns a held block, or nil. A block that the ledger was restored to is not held.
func (c *Chain) FindBlock(hash types.Hash) *types.Block {
	if found := c.candidates[hash]; found != nil && found.result != nil {
		return found.block
	}
	return nil
}

// FindUnfinalized returns a held block above the tip with its result, or nil.
func (c *Chain) FindUnfinalized(hash types.Hash) (*types.Block, *ledger.Result) {
	if found := c.candidates[hash]; found != nil && found != c.publishedTip {
		return found.block, found.result
	}
	return nil, nil
}

// ListUnfinalizedResults returns the results of the held block with hash and of its
// ancestors above the tip.
func (c *Chain) ListUnfinalizedResults(hash types.Hash) (results []*ledger.Result) {
	path, _ := c.listPath(c.publishedTip, hash)
	for _, held := range path {
		results = append(results, held.result)
	}
	return results
}

// Halt stops accepting and finalizing blocks for good.
func (c *Chain) Halt() {
	c.isHalted = true
	c.generation++
}

func (c *Chain) isAvailable() bool { return !c.isHalted && !c.isRebasing }

// listPath returns the blocks above ancestor up to hash, and whether hash is
// ancestor or descends from it.
func (c *Chain) listPath(ancestor *candidate, hash types.Hash) ([]*candidate, bool) {
	var path []*candidate
	for hash != ancestor.hash {
		next := c.candidates[hash]
		if next == nil {
			return nil, false
		}
		path, hash = append(path, next), next.block.Header.ParentHash
	}
	slices.Reverse(path)
	return path, true
}

// Prune drops the blocks proposed before view, except ancestors of later blocks
// and of those in keep. It bounds memory while views pass without finality.
func (c *Chain) Prune(view types.View, keep ...types.Hash) {
	keep = append(keep, c.importedHash)
	for hash, held := range c.candidates {
		if held.block.Header.View >= view {
			keep = append(keep, hash)
		}
	}
	retained := map[types.Hash]bool{c.publishedTip.hash: true}
	for _, hash := range append(keep, c.finalizingTip.hash) {
		path, _ := c.listPath(c.publishedTip, hash)
		for _, held := range path {
			retained[held.hash] = true
		}
	}
	maps.DeleteFunc(c.candidates, func(hash types.Hash, _ *candidate) bool { return !retained[hash] })
}

// Finalize stores, commits and publishes a held block and its ancestors. The
// caller has verified finality. It reports whether the block is, or will be,
// the tip.
func (c *Chain) Finalize(finality *types.Justification) bool {
	path, isDescendant := c.listPath(c.finalizingTip, finality.Header.Hash())
	if !isDescendant || !c.isAvailable() {
		return false
	}
	if len(path) == 0 {
		return true
	}
	last := path[len(path)-1]
	c.finalizingTip = last
	storePath := func() error {
		var changes []types.Validator
		if finality.Header.EndsEra {
			changes = last.set.ListChanges(last.registry.Set)
		}
		if err := c.store.Finalize(finality, changes); err != nil {
			return err
		}
		return c.store.Sync()
	}
	commitPath := func() error {
		for _, held := range path {
			if err := c.ledger.Commit(held.execution); err != nil {
				return err
			}
		}
		return nil
	}
	c.ctx.RunDiskWait(storePath, func() {
		c.ctx.RunOrFail(loop.LaneExecute, commitPath, func() { c.publishFinalizedBlocks(path, finality) })
	})
	return true
}

// IsFinalizing reports whether a finalized block is being stored or committed.
func (c *Chain) IsFinalizing() bool { return c.finalizingTip != c.publishedTip }

// afterFinalizations calls done once every earlier Finalize has published.
func (c *Chain) afterFinalizations(done func()) {
	c.ctx.Run(loop.LaneDisk, func() {}, func() { c.ctx.Run(loop.LaneExecute, func() {}, done) })
}

func (c *Chain) publishFinalizedBlocks(path []*candidate, finality *types.Justification) {
	c.publishedTip, c.finality = path[len(path)-1], finality
	c.ctx.RecordBlockTime(c.ctx.Genesis.SlotEnd(finality.Header.Slot))
	nextDueDelay := c.ctx.Genesis.SlotEnd(finality.Header.Slot + 1).Sub(c.ctx.Now())
	c.ctx.Timeline.FinishBlock(c.ctx.Elapsed(), min(max(nextDueDelay, 0), c.ctx.Slot))
	c.Prune(0)
	ancestors := make([]types.Header, len(path)-1)
	for index := range ancestors {
		ancestors[index] = path[index].block.Header
	}
	for index, held := range path {
		proof := &types.FinalityProof{Justification: *finality}
		if index < len(ancestors) {
			proof.Ancestors = ancestors[index:]
		}
		event := &ledger.Finalized{Block: held.block, Hash: held.hash, Result: held.result, Proof: proof}
		for _, callback := range c.subscribers {
			callback(event)
		}
	}
	c.onChange()
}

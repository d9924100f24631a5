package chain

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/types"
)

// longReplayBlocks exceeds the distance from the older snapshot to the tip.
const longReplayBlocks = 1024

// Open brings state, which is newly opened, to the store's tip: it restores the
// newest intact snapshot and replays the blocks after it. The tip is lowered
// below a damaged block, which sync then fetches again, or the next Open tries again. It blocks.
// From then on, the chain calls onChange after a block has become held or final.
func Open(ctx *loop.Context, blocks *blockstore.Store, state *ledger.Ledger, onChange func()) (*Chain, error) {
	c := &Chain{ctx: ctx, store: blocks, ledger: state, onChange: onChange}
	if err := blocks.RestoreFormerTip(); err != nil {
		return nil, err
	}
	tip, err := c.restoreTip()
	if err != nil {
		return nil, err
	}
	finality := blocks.Tip()
	if finality.Header != tip.block.Header {
		return nil, fmt.Errorf("replay ended at height %d, and the block store at height %d", tip.block.Header.Height, finality.Header.Height)
	}
	c.resetTo(tip, &finality)
	ctx.LastBlockBytes = tip.block.CountBatchBytes()
	return c, nil
}

// restoreTip brings the ledger to the store's tip. It rewinds the store if a block after the newest snapshot is missing.
func (c *Chain) restoreTip() (*candidate, error) {
	heights, tipHeight := c.store.ListSnapshots(), c.store.Tip().Header.Height
	// A balance proof needs the state before the tip, so the tip's snapshot only replaces a long or failed replay.
	hasTipSnapshot := slices.Contains(heights, tipHeight)
	tip, err := c.restoreBase(slices.DeleteFunc(heights, func(height uint64) bool { return height == tipHeight }))
	isLong := err == nil && tipHeight-tip.block.Header.Height > longReplayBlocks
	if err == nil && !isLong {
		if tip.block.Header.Height > 0 {
			c.restoredState = c.ledger.Snapshot()
		}
		tip, err = c.replay(tip)
	}
	if hasTipSnapshot && (isLong || err != nil) {
		if restored, isIntact, restoreErr := c.restoreIntactSnapshot(tipHeight); isIntact {
			return restored, restoreErr
		}
	}
	if isLong {
		c.ctx.Logger.Warn("no recent snapshot is usable, so the node replays its blocks before it starts", "block_count", tipHeight-tip.block.Header.Height)
		tip, err = c.replay(tip)
	}
	if errors.Is(err, errMissingBlock) {
		c.ctx.Logger.Warn("stored blocks are missing or damaged, and will be fetched again", "above_height", tip.block.Header.Height)
		err = c.store.RewindTo(tip.block.Header.Height)
	}
	return tip, err
}

func (c *Chain) resetTo(tip *candidate, finality *types.Justification) {
	c.publishedTip, c.finalizingTip, c.finality = tip, tip, finality
	c.ctx.RecordBlockTime(c.ctx.Genesis.SlotEnd(finality.Header.Slot))
	c.candidates = map[types.Hash]*candidate{tip.hash: tip}
}

// newBase returns the candidate for the block to which the ledger was restored.
// endedSet is the set of its era if it ends that era and registry lacks it, and otherwise nil.
func newBase(header *types.Header, registry *ledger.Registry, endedSet *types.ValidatorSet) *candidate {
	return &candidate{block: &types.Block{Header: *header}, hash: header.Hash(), set: cmp.Or(endedSet, registry.EndedSet, registry.Set), registry: registry}
}

// restoreBase gives the ledger the newest intact snapshot of heights, or else the genesis state.
func (c *Chain) restoreBase(heights []uint64) (*candidate, error) {
	for _, height := range slices.Backward(heights) {
		if restored, isIntact, err := c.restoreIntactSnapshot(height); isIntact {
			return restored, err
		}
	}
	c.ledger.LoadGenesis()
	return newBase(new(c.ctx.Genesis.Header()), c.ledger.Registry(), nil), nil
}

// restoreIntactSnapshot returns an error for a snapshot that is not damaged and yet cannot be read, such as a newer release's.
func (c *Chain) restoreIntactSnapshot(height uint64) (restored *candidate, isIntact bool, err error) {
	restored, err = c.restoreSnapshot(height)
	if errors.Is(err, blockstore.ErrNotFound) || errors.Is(err, ledger.ErrSnapshotMismatch) {
		c.ctx.Logger.Warn("snapshot is not usable", "height", height, "error", err)
		return nil, false, nil
	} else if err != nil {
		err = fmt.Errorf("restore the snapshot of height %d: %w", height, err)
	}
	return restored, true, err
}

// readEndedSet returns newBase's endedSet. A state without ledger.ProofState holds
// only the next set, so this one comes from the stored era proofs.
func (c *Chain) readEndedSet(header *types.Header) (*types.ValidatorSet, error) {
	if !header.EndsEra || header.Rules().HasHistoryRoot {
		return nil, nil
	}
	set := c.ctx.Genesis.ValidatorSet()
	for set.Era() < header.Era() {
		proof, err := c.store.ReadEraProof(set.Era())
		if err != nil {
			return nil, err
		}
		if set, err = set.ApplyChanges(proof.Changes); err != nil {
			return nil, err
		}
	}
	return set, nil
}

// restoreSnapshot restores the snapshot at height, with the usable increments after it.
// It leaves the ledger unchanged when it fails.
func (c *Chain) restoreSnapshot(height uint64) (*candidate, error) {
	manifest, err := c.store.ReadSnapshotManifest(height)
	if err != nil {
		return nil, err
	}
	readers, err := c.store.OpenIncrements(height)
	for _, reader := range readers {
		defer reader.Close()
	}
	if err != nil {
		c.ctx.Logger.Warn("an increment of the snapshot is not usable", "height", height, "error", err)
	}
	if increments, header := c.selectIncrements(readers); len(increments) > 0 {
		restored, err := c.restoreState(manifest, increments, header)
		if err == nil {
			return restored, nil
		}
		c.ctx.Logger.Warn("the snapshot is not usable with its increments", "height", height, "error", err)
	}
	return c.restoreState(manifest, nil, &manifest.Finality.Header)
}

// selectIncrements returns the longest prefix of readers that ends at a block that can be the tip, and that
// block's header. Their roots are those of the stored chain.
func (c *Chain) selectIncrements(
	readers []*blockstore.IncrementReader,
) (_ []ledger.StoredIncrement, last *types.Header) {
	var increments []ledger.StoredIncrement
	usableCount := 0
	for _, reader := range readers {
		child, err := c.store.ReadHeader(reader.Height + 1)
		if err != nil {
			break
		}
		increments = append(increments, ledger.StoredIncrement{Source: reader, Root: child.ParentStateRoot})
		if proof, err := c.store.ReadFinalityProof(reader.Height); err == nil && len(proof.Ancestors) == 0 {
			usableCount, last = len(increments), &proof.Header
		}
	}
	return increments[:usableCount], last
}

// restoreState restores the state after header from the snapshot with manifest, and increments.
func (c *Chain) restoreState(
	manifest *blockstore.SnapshotManifest, increments []ledger.StoredIncrement, header *types.Header,
) (*candidate, error) {
	endedSet, err := c.readEndedSet(header)
	if err != nil {
		return nil, err
	}
	reader, err := c.store.OpenSnapshot(manifest.Finality.Header.Height)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	if err := c.ledger.RestoreWithIncrements(reader, manifest.Root, increments); err != nil {
		return nil, err
	}
	c.ctx.Logger.Info("restored the state from the disk", "snapshot_height", manifest.Finality.Header.Height,
		"restored_height", header.Height, "tip_height", c.store.Tip().Header.Height)
	return newBase(header, c.ledger.Registry(), endedSet), nil
}

var errMissingBlock = errors.New("a stored block is missing or damaged")

// replay applies the stored blocks after tip. It commits only up to a block with
// its own finality proof, since no other block can be the tip. With errMissingBlock it returns that block too.
func (c *Chain) replay(tip *candidate) (*candidate, error) {
	for last := c.store.Tip().Header.Height; tip.block.Header.Height < last; {
		path, err := c.executeNextFinalized(tip)
		if errors.Is(err, blockstore.ErrNotFound) || errors.Is(err, blockstore.ErrPruned) {
			return tip, errMissingBlock
		}
		for _, tip = range path {
			err = errors.Join(err, c.ledger.Commit(tip.execution))
		}
		if err != nil {
			return nil, fmt.Errorf("replay the block after height %d: %w", tip.block.Header.Height, err)
		}
	}
	return tip, nil
}

// TakeRestoredState returns, once, the state that Open has read from a snapshot and its increments, or nil.
func (c *Chain) TakeRestoredState() *ledger.Snapshot {
	state := c.restoredState
	c.restoredState = nil
	return state
}

func (c *Chain) executeNextFinalized(parent *candidate) ([]*candidate, error) {
	proof, err := c.store.ReadFinalityProof(parent.block.Header.Height + 1)
	if err != nil {
		return nil, err
	}
	var path []*candidate
	for height := parent.block.Header.Height + 1; height <= proof.Header.Height; height++ {
		block, err := c.store.ReadBlock(height)
		if err != nil {
			return nil, err
		}
		if parent, err = c.newAssembly(parent, trustEverything).applyBlock(block); err != nil {
			return nil, err
		}
		path = append(path, parent)
	}
	return path, nil
}

// LoadStored makes an unfinalized block on the own disk held again, with its
// ancestors, and reports whether it could. It blocks, so it is for start-up only.
func (c *Chain) LoadStored(hash types.Hash) bool {
	if c.HasExecutedBlock(hash) {
		return true
	}
	stored, err := c.store.ReadCandidates()
	var path []*types.Block
	ancestorHash := hash
	for _, block := range slices.Backward(stored) {
		if block.Header.Hash() == ancestorHash && !c.HasExecutedBlock(ancestorHash) {
			path, ancestorHash = append(path, block), block.Header.ParentHash
		}
	}
	for _, block := range slices.Backward(path) {
		parent := c.candidates[block.Header.ParentHash]
		if parent == nil {
			break
		}
		var loaded *candidate
		if loaded, err = c.newAssembly(parent, trustEverything).applyBlock(block); err == nil {
			c.candidates[loaded.hash] = loaded
		}
	}
	if err != nil {
		c.ctx.Logger.Warn("stored unfinalized block is not usable", "hash", hash, "error", err)
	}
	return c.HasExecutedBlock(hash)
}

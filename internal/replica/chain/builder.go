package chain

import (
	"fmt"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/types"
)

// MaxUnfinalizedDepth bounds how far above the tip a new block may be. It is below
// types.MaxProtocolVersion().Rules().PayoutDelayBlocks, so no payout is justified before the deadline for evidence
// is final (rule 23).
const MaxUnfinalizedDepth = 8

// Builder verifies, executes and writes a block while its parts arrive. After
// a failure its methods do nothing.
type Builder struct {
	chain      *Chain
	generation uint64
	done       func(*types.Header, error)
	isDone     bool
	// assembly and assemblyErr belong to LaneExecute, and body to LaneDisk.
	assembly    *assembly
	assemblyErr error
	body        blockstore.PendingBody
}

// Begin starts a child of a held block. done is called once, when the block is
// held or has failed.
func (c *Chain) Begin(prologue *Prologue, done func(*types.Header, error)) (*Builder, error) {
	if height := prologue.Parent.Header.Height; height >= c.finalizingTip.block.Header.Height+MaxUnfinalizedDepth {
		return nil, fmt.Errorf("parent at height %d is %d or more blocks above the finalized tip", height, MaxUnfinalizedDepth)
	}
	b, err := c.newBuilder(prologue.Parent.Header.Hash(), trustNothing, done)
	if err != nil {
		return nil, err
	}
	if b.execute(func() error { return b.assembly.begin(prologue) }, nil); len(prologue.Registrations) > 0 {
		b.addRegistrations(prologue.Registrations)
	}
	return b, nil
}

func (b *Builder) addRegistrations(batch []byte) {
	var added [][]byte
	b.execute(func() error {
		included, err := b.assembly.execution.FilterRegistrations(batch)
		if len(included) > 0 {
			added = [][]byte{included}
			b.assembly.block.Batches = append(b.assembly.block.Batches, included)
		}
		return err
	}, func() { b.chain.ctx.RunOrFail(loop.LaneDisk, func() error { return b.writeBatches(added) }, nil) })
}

func (c *Chain) newBuilder(parentHash types.Hash, trust trustLevel, done func(*types.Header, error)) (*Builder, error) {
	if !c.isAvailable() {
		return nil, ErrUnavailable
	}
	if _, isDescendant := c.listPath(c.finalizingTip, parentHash); !isDescendant {
		return nil, ErrUnknownParent
	}
	return &Builder{chain: c, generation: c.generation, done: done, assembly: c.newAssembly(c.candidates[parentHash], trust)}, nil
}

// addBlock makes a complete block held, unless it is already.
func (c *Chain) addBlock(block *types.Block, trust trustLevel, done func(error)) {
	hash := block.Header.Hash()
	finish := func(_ *types.Header, err error) {
		if c.HasExecutedBlock(hash) {
			err = nil
		}
		done(err)
	}
	b, err := c.newBuilder(block.Header.ParentHash, trust, finish)
	if err != nil || c.HasExecutedBlock(hash) {
		finish(nil, err)
		return
	}
	b.finish(func() (*candidate, error) { return b.assembly.applyBlock(block) })
}

func (b *Builder) end(header *types.Header, err error) {
	if !b.isDone {
		b.isDone = true
		b.done(header, err)
	}
}

// checkRunning ends a builder that was displaced, and reports whether it runs.
func (b *Builder) checkRunning() bool {
	if b.generation != b.chain.generation {
		b.end(nil, ErrUnavailable)
	}
	return !b.isDone
}

// execute runs step on LaneExecute and then next, unless any step has failed.
func (b *Builder) execute(step func() error, next func()) {
	if !b.checkRunning() {
		return
	}
	var err error
	b.chain.ctx.Run(loop.LaneExecute, func() {
		if b.assemblyErr == nil {
			b.assemblyErr = step()
		}
		err = b.assemblyErr
	}, func() {
		if err != nil {
			b.end(nil, err)
		} else if b.checkRunning() && next != nil {
			next()
		}
	})
}

// AddBatches adds what the block can take of batches, and tells next whether it is full.
// The block fails at its end if any of them has an invalid signature.
func (b *Builder) AddBatches(batches []*ledger.Batch, next func(isFull bool)) {
	var added [][]byte
	var isFull bool
	b.execute(func() (err error) {
		added, isFull, err = b.assembly.filterBatches(batches)
		return err
	}, func() {
		b.chain.ctx.RunOrFail(loop.LaneDisk, func() error { return b.writeBatches(added) }, nil)
		next(isFull)
	})
}

func (b *Builder) writeBatches(batches [][]byte) error {
	for _, batch := range batches {
		if err := b.chain.store.AppendBatch(&b.body, batch); err != nil {
			return err
		}
	}
	return nil
}

// AddLateVotes adds late votes that the leader has accepted.
func (b *Builder) AddLateVotes(lateVotes []types.Aggregate) {
	b.execute(func() error { return b.assembly.addLateVotes(lateVotes) }, nil)
}

// OfferLateVotes adds lateVotes if they are valid, and tells next whether so.
func (b *Builder) OfferLateVotes(lateVotes []types.Aggregate, next func(isAdded bool)) {
	var isAdded bool
	b.execute(func() error {
		isAdded = b.assembly.addLateVotes(lateVotes) == nil
		return nil
	}, func() { next(isAdded) })
}

// Finish ends the block.
func (b *Builder) Finish() { b.finish(b.assembly.finish) }

func (b *Builder) finish(lastStep func() (*candidate, error)) {
	var finished *candidate
	b.execute(func() (err error) {
		finished, err = lastStep()
		return err
	}, func() {
		c := b.chain
		if !c.HasExecutedBlock(finished.hash) {
			if _, isDescendant := c.listPath(c.finalizingTip, finished.block.Header.ParentHash); !isDescendant {
				b.end(nil, ErrUnknownParent)
				return
			}
			c.candidates[finished.hash] = finished
			c.ctx.RunOrFail(loop.LaneDisk, func() error { return c.store.AppendBlock(finished.block, &b.body) }, nil)
		}
		b.end(&finished.block.Header, nil)
		c.onChange()
	})
}

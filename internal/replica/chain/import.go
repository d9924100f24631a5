package chain

import (
	"errors"

	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/types"
)

// Import finalizes consecutive blocks from a peer, the last of which
// certificates finalize. It skips the blocks that are final already.
func (c *Chain) Import(blocks []*types.Block, certificates []types.Aggregate, done func(error)) {
	c.afterFinalizations(func() {
		for len(blocks) > 0 && blocks[0].Header.Height <= c.finalizingTip.block.Header.Height {
			blocks = blocks[1:]
		}
		if len(blocks) == 0 {
			c.afterFinalizations(func() { done(nil) })
			return
		}
		startHead := c.finalizingTip
		c.importFirstFinalized(blocks, certificates, func(err error) {
			// Consensus may have finalized the same blocks in the meantime.
			if err != nil && c.finalizingTip == startHead {
				done(err)
			} else {
				c.Import(blocks, certificates, done)
			}
		})
	})
}

// importFirstFinalized imports blocks up to the first one with its own finality
// proof, so that all of them are in the head's next era.
func (c *Chain) importFirstFinalized(blocks []*types.Block, lastCertificates []types.Aggregate, done func(error)) {
	proof := &types.FinalityProof{}
	for index, block := range blocks {
		proof.Justification = types.Justification{Header: block.Header, Certificates: lastCertificates}
		if index+1 == len(blocks) {
			break
		}
		if proof.Certificates = blocks[index+1].Votes.Certificates; proof.IsFinal() {
			break
		}
		proof.Ancestors = append(proof.Ancestors, block.Header)
	}
	remaining := blocks[:len(proof.Ancestors)+1]
	var addNext func(error)
	addNext = func(err error) {
		switch {
		case err != nil:
			done(err)
		case len(remaining) > 0:
			next := remaining[0]
			remaining = remaining[1:]
			c.addBlock(next, trustTransactions, func(err error) {
				c.importedHash = next.Header.Hash()
				addNext(err)
			})
		case c.Finalize(&proof.Justification):
			done(nil)
		default:
			done(ErrUnavailable)
		}
	}
	set := c.finalizingTip.registry.Set
	c.ctx.RunChecked(loop.LaneExecute, func() error { return proof.Verify(c.ctx.Scheme, c.ctx.GenesisHash, set) }, addNext)
}

// Rebase replaces the chain with the block that finality finalizes. restore
// runs off the loop, as the only writer, and moves the ledger and the store to
// that block. The proofs of earlier eras must be in the store already.
func (c *Chain) Rebase(restore func() error, finality *types.Justification, done func(error)) {
	if !c.isAvailable() {
		c.ctx.After(0, func() { done(ErrUnavailable) })
		return
	}
	if err := finality.Header.Version.CheckSupport(); err != nil {
		c.ctx.Fail(err)
		return
	}
	c.isRebasing = true
	c.generation++
	// A held block may have descendants with permits, which must not be forgotten.
	isPassed := c.finalizingTip.block.Header.Height >= finality.Header.Height || c.HasExecutedBlock(finality.Header.Hash())
	var endedSet *types.ValidatorSet
	c.afterFinalizations(func() {
		c.ctx.RunChecked(loop.LaneExecute, func() (err error) {
			if isPassed {
				return errors.New("the chain has reached the snapshot's block")
			}
			if endedSet, err = c.readEndedSet(&finality.Header); err != nil {
				return err
			}
			return restore()
		}, func(err error) {
			c.isRebasing = false
			if err == nil {
				c.resetTo(newBase(&finality.Header, c.ledger.Registry(), endedSet), finality)
				c.onChange()
			}
			done(err)
		})
	})
}

package enforcer

import (
	"sync/atomic"

	"marlowe.example/marrow/internal/storage/voteindex"
)

// PrunedBlocks is a block store that can prune headers.
type PrunedBlocks interface {
	voteindex.BlockSource
	FirstHeaderHeight() uint64
}

// voteExpiry is the state of ExpireVotes.
type voteExpiry struct {
	// blocks is nil without EnableExpiry.
	blocks                         PrunedBlocks
	requestedHeight, expiredHeight atomic.Uint64
	isRunning                      bool
}

// EnableExpiry makes the vote index follow the pruning of the headers of blocks. It is called once, after Open.
func (e *Enforcer) EnableExpiry(blocks PrunedBlocks) {
	height := blocks.FirstHeaderHeight()
	e.expiry.blocks = blocks
	if e.expiry.expiredHeight.Store(height); height > 1 {
		e.runSlasher(func(s *voteindex.Slasher) error {
			s.SetExpiredHeight(blocks, height)
			return nil
		}, nil)
	}
}

// ExpireVotes starts to drop the votes that the blocks below height record, for which their headers must stay.
// It reports whether that is done. A height of 0 withdraws the request. It is safe on any goroutine.
func (e *Enforcer) ExpireVotes(height uint64) (isDone bool) {
	e.expiry.requestedHeight.Store(height)
	return e.expiry.expiredHeight.Load() == height
}

// advanceExpiry runs one step per slot, so that a long copy takes about 1% of a core.
func (e *Enforcer) advanceExpiry() {
	x := &e.expiry
	if x.blocks == nil || x.isRunning {
		return
	}
	height := max(x.requestedHeight.Load(), x.blocks.FirstHeaderHeight())
	if x.isRunning = height != x.expiredHeight.Load(); !x.isRunning {
		return
	}
	e.runSlasher(func(s *voteindex.Slasher) error {
		isDone, err := s.ExpireVotes(x.blocks, height)
		if isDone && err == nil {
			x.expiredHeight.Store(height)
		}
		return err
	}, func() { x.isRunning = false })
}

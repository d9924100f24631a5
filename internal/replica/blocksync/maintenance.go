package blocksync

import (
	"errors"
	"time"

	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/storage/blockstore"
)

const (
	scrubBytesPerSlot  = 16 << 20
	scrubBlocksPerSlot = 256
	minScrubInterval   = 24 * time.Hour
)

// maintenance writes the store's checkpoints and scrubs it: it reads
// the history from the tip down, so that damage is repaired before a client or a
// peer asks for the block.
type maintenance struct {
	*Syncer
	isRunning bool
	// scrubHeight is the next height to check, or zero between passes.
	scrubHeight   uint64
	nextScrubTime time.Duration
}

// startStep runs one slot's work and then done, unless a step is running.
func (m *maintenance) startStep(done func()) {
	if m.isRunning {
		return
	}
	now := m.ctx.Elapsed()
	// After a start on a busy host, recovery and the backlog come first.
	isDeferred := now < m.ctx.Tuning().Recovery.SettlingDelay && m.ctx.IsLagging()
	if m.scrubHeight == 0 && now >= m.nextScrubTime && !isDeferred {
		m.scrubHeight, m.nextScrubTime = m.getTipHeight(), now+minScrubInterval
	}
	if m.scrubHeight == 0 && !m.store.IsCheckpointDue() {
		done()
		return
	}
	m.isRunning = true
	scrubHeight := m.scrubHeight
	m.ctx.RunChecked(loop.LaneSync, func() (err error) {
		if m.store.IsCheckpointDue() {
			err = m.store.WriteCheckpoint()
		}
		if err == nil {
			scrubHeight, err = m.scrubBlocks(scrubHeight)
		}
		return err
	}, func(err error) {
		m.isRunning, m.scrubHeight = false, scrubHeight
		m.handleStoreError(err)
		done()
	})
}

// scrubBlocks checks blocks from height down, and returns the next height.
func (s *Syncer) scrubBlocks(height uint64) (uint64, error) {
	if height < s.store.FirstHeaderHeight() {
		return 0, nil
	}
	for blockCount, totalBytes := 0, 0; height > 0 && blockCount < scrubBlocksPerSlot && totalBytes < scrubBytesPerSlot; height-- {
		sizeBytes, err := s.store.CheckBlock(height)
		if err != nil && !errors.Is(err, blockstore.ErrNotFound) {
			return height, err
		}
		blockCount, totalBytes = blockCount+1, totalBytes+sizeBytes
	}
	return height, nil
}

// handleStoreError stops the process if the store can no longer write. Other
// errors concern data that is recomputed or fetched again later.
func (s *Syncer) handleStoreError(err error) {
	if stickyErr := s.store.Err(); stickyErr != nil {
		s.ctx.Fail(stickyErr)
	} else if err != nil {
		s.ctx.Logger.Warn("background storage work failed", "error", err)
	}
}

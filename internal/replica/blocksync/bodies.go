package blocksync

import (
	"time"

	"marlowe.example/marrow/internal/replica/blockbody"
	"marlowe.example/marrow/types"
)

// rangeDownload completes consecutive blocks.
type rangeDownload []*blockbody.Download

func (s *Syncer) startRangeDownload(verified []blockbody.Outline, options blockbody.Options) (started rangeDownload) {
	for _, outline := range verified {
		started = append(started, s.bodies.StartDownload(outline, options))
	}
	return started
}

// findBlocks returns nil unless all blocks are complete.
func (r rangeDownload) findBlocks() (blocks []*types.Block) {
	for _, download := range r {
		block := download.FindBlock()
		if block == nil {
			return nil
		}
		blocks = append(blocks, block)
	}
	return blocks
}

func (r rangeDownload) getProgressTime() (progressTime time.Duration) {
	for _, download := range r {
		progressTime = max(progressTime, download.GetProgressTime())
	}
	return progressTime
}

func (r *rangeDownload) closeDownloads() {
	for _, download := range *r {
		download.Close()
	}
	*r = nil
}

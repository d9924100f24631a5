package voteindex

import (
	"slices"
	"sort"

	lru "github.com/hashicorp/golang-lru/v2"

	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/types"
)

const (
	// recordingBlockCount is the number of consecutive blocks that can record votes for one link.
	recordingBlockCount = 3
	// maxCachedBlocks covers the bisections for neighboring links.
	maxCachedBlocks = 256
)

// BlockSource reads finalized blocks.
type BlockSource interface {
	ReadBlockWithoutBody(height uint64) (*types.Block, error)
}

// recordedVotes searches the certificates and late votes of the blocks at heights.
type recordedVotes struct {
	source  BlockSource
	heights interval.Range
	// cache has nil for a block that cannot be read.
	cache *lru.Cache[uint64, *types.Block]
}

func newRecordedVotes(source BlockSource, heights interval.Range) *recordedVotes {
	cache, _ := lru.New[uint64, *types.Block](maxCachedBlocks) // Only a size below 1 fails.
	return &recordedVotes{source: source, heights: heights, cache: cache}
}

func (r *recordedVotes) findBlock(height uint64) *types.Block {
	block, isCached := r.cache.Get(height)
	if !isCached {
		block, _ = r.source.ReadBlockWithoutBody(height) // The votes of an unreadable block stay in the log.
		r.cache.Add(height, block)
	}
	return block
}

// hasVotes returns true only if the blocks record the vote of each signer.
func (r *recordedVotes) hasVotes(votes *types.Aggregate) bool {
	// A block records the links up to its source round, and the one that finalizes its parent in the round after it.
	firstHeight := r.heights.First + uint64(sort.Search(int(r.heights.Count()), func(offset int) bool {
		block := r.findBlock(r.heights.First + uint64(offset))
		return block != nil && block.Header.SourceRound+1 >= votes.Link.Target.Round
	}))
	var signers types.Bitmap
	for height := firstHeight; height <= min(firstHeight+recordingBlockCount-1, r.heights.Last); height++ {
		if block := r.findBlock(height); block != nil {
			for _, recorded := range slices.Concat(block.Votes.Certificates, block.Votes.LateVotes) {
				if recorded.Link == votes.Link {
					signers = addSigners(signers, recorded.Signers)
				}
			}
		}
	}
	return IsSubset(votes.Signers, signers)
}

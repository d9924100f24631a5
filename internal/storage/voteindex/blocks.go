package voteindex

import (
	"math"
	"slices"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/types"
)

// VoteSource reads the votes of finalized blocks.
type VoteSource interface {
	ReadVotes(height uint64) (*types.Votes, error)
}

// blockCoverage tracks the finalized blocks whose votes are indexed: those up
// to tip that are in no gap. Only a checkpoint stores it, after the votes' fsync.
type blockCoverage struct {
	tip  uint64
	gaps interval.Set
}

func (b *blockCoverage) Code(c *codec.Coder) {
	c.Uint64(&b.tip)
	// A stored list can hold ranges that touch, which Add joins.
	ranges := []interval.Range(b.gaps)
	if codec.Slice(c, &ranges, math.MaxInt32); c.IsDecoding() {
		b.gaps = interval.Set{}.Add(ranges...)
	}
}

func (b *blockCoverage) raiseTip(height uint64) {
	if height > b.tip {
		b.tip, b.gaps = height, b.gaps.Add(interval.New(b.tip+1, height))
	}
}

func (b *blockCoverage) markIndexed(height uint64) {
	b.raiseTip(height)
	b.gaps = b.gaps.Remove(interval.New(height, height))
}

// AddBlock indexes the votes of the finalized block at height.
func (s *Slasher) AddBlock(height uint64, votes *types.Votes) error {
	for _, aggregate := range slices.Concat(votes.Certificates, votes.LateVotes) {
		if err := s.AddVotes(aggregate, Permitted); err != nil {
			return err
		}
	}
	recorded := slices.Clone(votes.StrayVotes)
	for _, evidence := range votes.Evidence {
		recorded = append(recorded, evidence.First, evidence.Second)
	}
	for _, aggregate := range recorded {
		if err := s.AddVotes(aggregate, Recorded); err != nil {
			return err
		}
	}
	s.blocks.markIndexed(height)
	return nil
}

// AddStoredBlocks indexes up to maxBlocks blocks, at or below tipHeight, that
// AddBlock has not covered: after a lost tail, a rebuild or a snapshot sync. It
// works on both ends of each gap, and leaves a block that source cannot read for
// a later call, since backfill fetches it. It returns the count indexed.
func (s *Slasher) AddStoredBlocks(source VoteSource, tipHeight uint64, maxBlocks int) (blockCount int, err error) {
	s.blocks.raiseTip(tipHeight)
	for ; blockCount < maxBlocks && err == nil; blockCount++ {
		height, votes := s.readGapEnd(source)
		if votes == nil {
			break
		}
		err = s.AddBlock(height, votes)
	}
	return blockCount, err
}

func (s *Slasher) readGapEnd(source VoteSource) (uint64, *types.Votes) {
	for _, gap := range slices.Backward(s.blocks.gaps) {
		if gap.Last < s.expiry.height {
			break
		}
		for _, height := range [...]uint64{max(gap.First, s.expiry.height), gap.Last} {
			if votes, err := source.ReadVotes(height); err == nil {
				return height, votes
			}
		}
	}
	return 0, nil
}

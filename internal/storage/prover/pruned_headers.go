package prover

import (
	"fmt"
	"iter"
	"slices"

	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/types"
)

// historyDistance is the least distance from a pruned header to the block to which its path leads. The path then
// has all nodes below minStoredLevel that a path to any later block needs.
const historyDistance = 2 << minStoredLevel

// prunedBlocks is the part of a Blocks that concerns pruned headers.
type prunedBlocks interface {
	GetHistoryBase() types.HistoryFrontier
	ReadProvenHeader(height uint64) (*blockstore.ProvenHeader, error)
}

// WithBlocks returns a prover that shares the caches of p, and reads the block that a proof is about from blocks.
// Steps still use only Config.Blocks, so that the proof of a recent block never waits for an archive node.
func (p *Prover) WithBlocks(blocks Blocks) *Prover {
	derived := *p
	derived.Blocks = blocks
	return &derived
}

// listSiblings yields the complete subtrees in the path of proven, lowest first.
func listSiblings(proven *blockstore.ProvenHeader) iter.Seq2[nodeID, types.Hash] {
	return func(yield func(nodeID, types.Hash) bool) {
		height, path := proven.GetHeader().Height, proven.HistoryPath
		for level := 0; len(path) > 0 && level < types.MaxHistoryDepth; level++ {
			id := nodeID{level: level, index: height>>level ^ 1}
			if id.index<<level >= proven.HistoryHeight {
				continue
			}
			if id.getEndHeight() <= proven.HistoryHeight && !yield(id, path[0]) {
				return
			}
			path = path[1:]
		}
	}
}

// addPrunedPaths adds the siblings of those of heights whose headers are pruned.
func (r *treeReader) addPrunedPaths(blocks Blocks, heights ...uint64) error {
	pruned, canPrune := blocks.(prunedBlocks)
	for _, height := range heights {
		if !canPrune || height == 0 || height >= r.baseHeight {
			continue
		}
		proven, err := pruned.ReadProvenHeader(height)
		if err != nil {
			return err
		}
		for id, hash := range listSiblings(proven) {
			r.knownNodes[id] = hash
		}
	}
	return nil
}

// ExtractFrontier returns the frontier of the blocks below a verified header.
func ExtractFrontier(proven *blockstore.ProvenHeader) types.HistoryFrontier {
	frontier := types.HistoryFrontier{BlockCount: proven.GetHeader().Height}
	for id, hash := range listSiblings(proven) {
		if id.getEndHeight() <= frontier.BlockCount {
			frontier.Roots = append(frontier.Roots, hash)
		}
	}
	slices.Reverse(frontier.Roots)
	return frontier
}

// SelectHistoryHeight returns the historyHeight for the headers up to firstHeight, which is or becomes the
// store's FirstHeaderHeight. It is low, so that a node that lags or has a later fork can answer.
func (p *Prover) SelectHistoryHeight(firstHeight uint64) uint64 {
	header, err := p.config.Blocks.ReadHeader(firstHeight + historyDistance)
	if err != nil || !header.Rules().HasHistoryRoot {
		return p.Tip().Header.Height
	}
	return header.Height
}

// ProveHeader returns the header at height with its path to the block at historyHeight.
func (p *Prover) ProveHeader(height, historyHeight uint64) (*blockstore.ProvenHeader, error) {
	if height == 0 || height >= historyHeight {
		return nil, fmt.Errorf("height is %d, expected one below %d: %w", height, historyHeight, blockstore.ErrNotFound)
	}
	finality, err := p.ReadFinalityProof(height)
	if err != nil {
		return nil, err
	}
	votes, err := p.ReadVotes(height)
	if err != nil {
		return nil, err
	}
	proven := &blockstore.ProvenHeader{Votes: *votes, Finality: *finality, HistoryHeight: historyHeight}
	proven.HistoryPath, err = p.ReadHistoryPath(height, historyHeight)
	return proven, err
}

// VerifyHeader checks that proven is another node's result of ProveHeader for a block of the own chain.
func (p *Prover) VerifyHeader(proven *blockstore.ProvenHeader, height, historyHeight uint64) error {
	header := proven.GetHeader()
	if header.Height != height || proven.HistoryHeight != historyHeight {
		return fmt.Errorf("it proves block %d in block %d, expected %d in %d",
			header.Height, proven.HistoryHeight, height, historyHeight)
	}
	later, err := p.config.Blocks.ReadHeader(historyHeight)
	if err == nil {
		err = later.CheckAncestor(header, proven.HistoryPath)
	}
	if err != nil {
		return err
	}
	if votesHash := proven.Votes.Hash(); votesHash != header.VotesHash {
		return fmt.Errorf("votes of block %d have the hash %v, expected %v", height, votesHash, header.VotesHash)
	}
	set, err := p.ReadSet(proven.Finality.Header.Era())
	if err != nil {
		return err
	}
	return proven.Finality.Verify(p.config.Scheme, p.tree.file.genesisHash, set)
}

package prover

import (
	"fmt"
	"math"
	"math/bits"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/internal/storage/recordlog"
	"marlowe.example/marrow/types"
)

var frontierFormat = recordlog.Format{Name: "marrow-history-frontier", Version: 1}

// ReadHistory returns the frontier of the first blockCount blocks. It reads every header that
// the cache does not cover. If one is missing, it continues from StoreFrontier's frontier.
func (p *Prover) ReadHistory(blockCount uint64) (types.HistoryFrontier, error) {
	return p.tree.readFrontier(blockCount, math.MaxInt)
}

// ReadCachedHistory is ReadHistory with a bound on its work, for any blockCount.
func (p *Prover) ReadCachedHistory(blockCount uint64) (types.HistoryFrontier, error) {
	if tipHeight := p.Tip().Header.Height; blockCount > tipHeight+1 {
		err := fmt.Errorf("history of %d blocks at tip height %d: %w", blockCount, tipHeight, blockstore.ErrNotFound)
		return types.HistoryFrontier{}, err
	}
	return p.tree.readFrontier(blockCount, maxPathHeaderReads)
}

func (t *historyTree) readFrontier(blockCount uint64, maxHeaderReads int) (types.HistoryFrontier, error) {
	frontier := types.HistoryFrontier{BlockCount: blockCount}
	computed, trusted := t.newReader(maxHeaderReads, false), t.newReader(maxHeaderReads, true)
	for _, id := range listFrontierNodes(blockCount) {
		root, err := computed.readNode(id)
		if err != nil {
			root, err = trusted.readNode(id)
		}
		if err != nil {
			return types.HistoryFrontier{}, err
		}
		frontier.Roots = append(frontier.Roots, root)
	}
	return frontier, nil
}

// StoreFrontier durably stores a trusted frontier of the blocks below header. ReadHistory then
// needs no header up to that one, also in the replay after a restart.
func (p *Prover) StoreFrontier(frontier types.HistoryFrontier, header *types.Header) error {
	if frontier.BlockCount != header.Height || len(frontier.Roots) != bits.OnesCount64(header.Height) {
		return fmt.Errorf("frontier has %d roots for %d blocks, expected %d for %d",
			len(frontier.Roots), frontier.BlockCount, bits.OnesCount64(header.Height), header.Height)
	}
	hash := header.Hash()
	err := recordlog.WriteFile(p.config.FS, p.getFrontierPath(), frontierFormat, codec.Encode(&frontier, &hash))
	if err == nil {
		p.tree.addFrontiers(frontier, frontier.AppendBlock(hash))
	}
	return err
}

func (p *Prover) getFrontierPath() string { return p.config.TreePath + "-frontier" }

// loadFrontier ignores an unusable file, because peers supply the frontier again.
func (p *Prover) loadFrontier() {
	var frontier types.HistoryFrontier
	var hash types.Hash
	encoded, err := recordlog.ReadFile(p.config.FS, p.getFrontierPath(), frontierFormat)
	if err == nil && codec.Decode(encoded, &frontier, &hash) == nil {
		p.tree.addFrontiers(frontier, frontier.AppendBlock(hash))
	}
}

func (t *historyTree) addFrontiers(frontiers ...types.HistoryFrontier) {
	for _, frontier := range frontiers {
		for index, id := range listFrontierNodes(frontier.BlockCount) {
			t.frontierHashes.Store(id, frontier.Roots[index])
		}
	}
}

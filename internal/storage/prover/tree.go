package prover

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/mod/sumdb/tlog"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/types"
)

const (
	// minStoredLevel trades 4.5 bytes of disk per block for about 30 header reads per path.
	minStoredLevel = 4
	// maxPathHeaderReads bounds the work of one path while the file is incomplete.
	maxPathHeaderReads   = 1 << 12
	maxUpdateHeaderReads = 1 << 14
	maxCachedLeaves      = 1 << 9
	// maxCheckedBlocks bounds one call of fillGaps to about 1 MiB of the file.
	maxCheckedBlocks = 1 << 18
)

var errTreeIncomplete = fmt.Errorf("history tree is not rebuilt yet: %w", blockstore.ErrNotFound)

// nodeID names the subtree of the 2^level blocks from height index<<level.
type nodeID struct {
	level int
	index uint64
}

func (id nodeID) getEndHeight() uint64 { return (id.index + 1) << id.level }

// listFrontierNodes returns the nodes of types.HistoryFrontier.Roots.
func listFrontierNodes(blockCount uint64) (nodes []nodeID) {
	for level := bits.Len64(blockCount) - 1; level >= 0; level-- {
		if blockCount>>level&1 == 1 {
			nodes = append(nodes, nodeID{level: level, index: blockCount>>level - 1})
		}
	}
	return nodes
}

// historyTree computes the nodes of the history tree from the stored headers. A node can be in the
// file without its descendants, if their headers were pruned or their entries are damaged.
type historyTree struct {
	blocks Blocks
	file   nodeFile
	// storedBlockCount is the number of blocks whose nodes are known to be in the file.
	storedBlockCount atomic.Uint64
	// fillGaps has found the nodes of the blocks from checkedBaseHeight below checkedBlockCount.
	checkedBaseHeight, checkedBlockCount uint64
	// frontierHashes maps a nodeID to its types.Hash from the ledger's state or StoreFrontier, for
	// the subtrees that could not be computed, as after a snapshot sync.
	frontierHashes sync.Map
	// recentLeaves is keyed by height. It lets the consecutive requests of a statement share their header reads.
	recentLeaves *lru.Cache[uint64, types.Hash]
}

func newHistoryTree(config Config) *historyTree {
	recentLeaves, _ := lru.New[uint64, types.Hash](maxCachedLeaves) // Only a size below 1 fails.
	file := nodeFile{fs: config.FS, path: config.TreePath, genesisHash: config.Genesis.Hash()}
	return &historyTree{blocks: config.Blocks, file: file, recentLeaves: recentLeaves}
}

// treeReader is one operation on the tree.
type treeReader struct {
	*historyTree
	remainingHeaderReads int
	usesFrontierHashes   bool
	// baseHeight is the lowest height whose header is not pruned, or 0.
	baseHeight uint64
	// knownNodes has the nodes from the store's base and from pruned paths, and with keepsNodes all that were read.
	knownNodes map[nodeID]types.Hash
	keepsNodes bool
}

func (t *historyTree) newReader(maxHeaderReads int, usesFrontierHashes bool) *treeReader {
	r := &treeReader{
		historyTree: t, remainingHeaderReads: maxHeaderReads, usesFrontierHashes: usesFrontierHashes,
		knownNodes: map[nodeID]types.Hash{},
	}
	if pruned, canPrune := t.blocks.(prunedBlocks); canPrune {
		base := pruned.GetHistoryBase()
		r.baseHeight = base.BlockCount
		for index, id := range listFrontierNodes(base.BlockCount) {
			r.knownNodes[id] = base.Roots[index]
		}
	}
	return r
}

func (r *treeReader) readNode(id nodeID) (types.Hash, error) {
	if hash, exists := r.knownNodes[id]; exists {
		return hash, nil
	}
	hash, err := r.computeNode(id)
	if err == nil && r.keepsNodes {
		r.knownNodes[id] = hash
	}
	return hash, err
}

func (r *treeReader) computeNode(id nodeID) (types.Hash, error) {
	if hash, exists := r.frontierHashes.Load(id); exists && r.usesFrontierHashes {
		return hash.(types.Hash), nil
	}
	if hash, exists := r.file.readNode(id); exists {
		return hash, nil
	}
	if id.level == 0 {
		return r.readLeaf(id.index)
	} else if id.getEndHeight() <= r.baseHeight {
		return types.Hash{}, errTreeIncomplete
	}
	// Backfill stores the newest blocks first.
	right, err := r.readNode(nodeID{level: id.level - 1, index: 2*id.index + 1})
	if err != nil {
		return types.Hash{}, err
	}
	left, err := r.readNode(nodeID{level: id.level - 1, index: 2 * id.index})
	hash := types.HashHistoryNode(left, right)
	if err == nil && !r.usesFrontierHashes {
		err = r.file.writeNode(id, hash)
	}
	return hash, err
}

func (r *treeReader) readLeaf(height uint64) (types.Hash, error) {
	if hash, exists := r.recentLeaves.Get(height); exists {
		return hash, nil
	}
	if r.remainingHeaderReads--; r.remainingHeaderReads < 0 {
		return types.Hash{}, errTreeIncomplete
	}
	header, err := r.blocks.ReadHeader(height)
	if err != nil {
		return types.Hash{}, err
	}
	hash := types.HashHistoryLeaf(header.Hash())
	r.recentLeaves.Add(height, hash)
	return hash, nil
}

// ReadHashes implements tlog.HashReader.
func (r *treeReader) ReadHashes(indexes []int64) ([]tlog.Hash, error) {
	hashes := make([]tlog.Hash, len(indexes))
	for position, storedIndex := range indexes {
		level, index := tlog.SplitStoredHashIndex(storedIndex)
		hash, err := r.readNode(nodeID{level: level, index: uint64(index)})
		if err != nil {
			return nil, err
		}
		hashes[position] = tlog.Hash(hash)
	}
	return hashes, nil
}

func (t *historyTree) storeNodes(registry *ledger.Registry) (err error) {
	reader := t.newReader(maxUpdateHeaderReads, false)
	for position, id := range slices.Backward(listFrontierNodes(registry.Height)) {
		_, nodeErr := reader.readNode(id)
		if nodeErr != nil && registry.History.BlockCount == registry.Height {
			t.frontierHashes.Store(id, registry.History.Roots[position])
		}
		err = cmp.Or(err, nodeErr)
	}
	if err == nil {
		err = t.fillGaps(reader, registry.Height)
	}
	if err == nil {
		t.storedBlockCount.Store(registry.Height)
	}
	return err
}

// fillGaps computes the nodes that the file lacks below stored ones, from the first retained header on.
// It continues where the last call has ended, and returns errTreeIncomplete until it has reached blockCount.
func (t *historyTree) fillGaps(reader *treeReader, blockCount uint64) error {
	if reader.baseHeight < t.checkedBaseHeight {
		t.checkedBlockCount = 0
	}
	t.checkedBaseHeight, t.checkedBlockCount = reader.baseHeight, max(t.checkedBlockCount, reader.baseHeight)
	endHeight := min(blockCount, t.checkedBlockCount+maxCheckedBlocks)
	for _, id := range t.file.listAbsentNodes(t.checkedBlockCount, endHeight) {
		if _, err := reader.readNode(id); err != nil {
			t.checkedBlockCount = id.getEndHeight() - 1
			return err
		}
	}
	if t.checkedBlockCount = endHeight; endHeight < blockCount {
		return errTreeIncomplete
	}
	return nil
}

// ReadHistoryPath returns the path from the block at height to the HistoryRoot of
// the block at laterHeight. It is empty unless height is below laterHeight.
func (p *Prover) ReadHistoryPath(height, laterHeight uint64) (types.HistoryPath, error) {
	return p.NewPathReader(laterHeight).ReadPath(height)
}

// PathReader reads paths to one block, and computes each node once. It is not safe for concurrent use.
type PathReader struct {
	blocks      Blocks
	tree        *treeReader
	laterHeight uint64
}

// NewPathReader returns the reader of the paths to the block at laterHeight.
func (p *Prover) NewPathReader(laterHeight uint64) *PathReader {
	tree := p.tree.newReader(maxPathHeaderReads, true)
	tree.keepsNodes = true
	return &PathReader{blocks: p.Blocks, tree: tree, laterHeight: laterHeight}
}

// ReadPath is Prover.ReadHistoryPath.
func (r *PathReader) ReadPath(height uint64) (path types.HistoryPath, err error) {
	if height >= r.laterHeight {
		return nil, nil
	}
	if tipHeight := r.blocks.Tip().Header.Height; r.laterHeight > tipHeight+1 {
		return nil, fmt.Errorf("history of block %d at tip height %d: %w", r.laterHeight, tipHeight, blockstore.ErrNotFound)
	}
	r.tree.remainingHeaderReads = maxPathHeaderReads
	if err := r.tree.addPrunedPaths(r.blocks, height, r.laterHeight); err != nil {
		return nil, err
	}
	proof, err := tlog.ProveRecord(int64(r.laterHeight), int64(height), r.tree)
	for _, sibling := range proof {
		path = append(path, types.Hash(sibling))
	}
	return path, err
}

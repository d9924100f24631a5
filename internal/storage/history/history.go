// Package history indexes finalized blocks by ID and by account.
//
// The index is derived data. New blocks enter a memtable, which is flushed to a
// segment (block layouts and account postings) and an ID run. Both are merged in the
// background. Heights that are missing from the index for any reason are indexed from
// the block store, newest first, and a read that needs them fails with ErrUnavailable
// in the meantime.
//
// The package also prunes the block store, once the IDs of the blocks are durable and
// the own archive or enough archive nodes have verified copies. It reads pruned blocks from those.
package history

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"time"

	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/storage/archive"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/internal/storage/packedbatch"
	"marlowe.example/marrow/internal/storage/prunedheaders"
	"marlowe.example/marrow/internal/storage/usedids"
	"marlowe.example/marrow/types"
)

var (
	// ErrUnavailable reports history that is being indexed, backfilled or
	// repaired. A later call, or another node, can answer.
	ErrUnavailable = errors.New("history is temporarily unavailable on this node")
	// ErrPruned reports history that this node no longer keeps.
	ErrPruned = errors.New("history is pruned on this node")
	// ErrNotFound reports a position that is not in the finalized history.
	ErrNotFound = errors.New("position is not in the finalized history")
)

// Source is the block store. Its methods must be safe for concurrent use.
type Source interface {
	Tip() types.Justification
	// PrunedHeight returns the highest height whose body was pruned, or 0.
	PrunedHeight() uint64
	// MayHavePruned returns false only if no body was ever pruned. A start can reset PrunedHeight to 0.
	MayHavePruned() bool
	ReadBlock(height uint64) (*types.Block, error)
	ReadHeader(height uint64) (*types.Header, error)
	ReadBatch(height uint64, index int) ([]byte, error)
	// ReadItems appends the items that filter selects in one batch, with their indexes in it.
	ReadItems(
		items []types.BlockItem, height uint64, batchIndex int, filter *packedbatch.Filter, cache *blockstore.BodyCache,
	) ([]types.BlockItem, error)
	// PrefetchBatches starts the reads that ReadItems will need for batches.
	PrefetchBatches(batches []blockstore.BatchID)
	ReadBatchHashes(height uint64) ([]types.Hash, error)
	ReadFinalityProof(height uint64) (*types.FinalityProof, error)

	// GroupSize returns the number of heights that are pruned together.
	GroupSize() uint64
	// ListMissing returns the heights and eras that backfill has yet to check or fetch.
	ListMissing() (heights, eras []interval.Range)
	// ComputePrunableHeight returns the last height of the last group that retention does not need, or 0.
	ComputePrunableHeight(retention time.Duration) uint64
	// MayHaveBodies returns false only if no body of height's group is stored.
	MayHaveBodies(height uint64) bool
	// Prune removes the bodies through lastHeight, which ends a group.
	Prune(lastHeight uint64) error
	// Unprune lowers PrunedHeight, and adds the heights above it to the missing ones.
	Unprune(lastHeight uint64) error
}

// Ledger supplies a registry that is at least as new as every stored block.
type Ledger interface {
	Registry() *ledger.Registry
}

// Options configures an Index. The zero value is valid.
type Options struct {
	// Yield is called between the steps of background work and may block. Close
	// waits for it to return.
	Yield func()
	// Logger receives reports of damaged files and failed writes.
	Logger *slog.Logger
	// Retention is the time for which block bodies are kept. Zero keeps all.
	Retention time.Duration
	// Archive, unless nil, receives blocks before they are pruned, and then serves them.
	Archive *archive.Archive
	// ArchiveLocation is the URL or the path of Archive. At another one, the node takes its archive for another store.
	ArchiveLocation string
	// Network, unless nil, reaches the archive nodes. Without them, only a node with an Archive prunes.
	Network Network
	// Headers, unless nil, prunes the headers of the source and fetches them, if there is a Network.
	// ProveItems requires it.
	Headers *prunedheaders.Pruner
	// NodeKey distinguishes the node's disk from a copy of it on another node.
	NodeKey types.PublicKey
	// FetchBlock, unless nil, returns the verified block of header from a peer, or nil. The
	// index calls it for the blocks that both the archive and the store lack.
	FetchBlock func(ctx context.Context, header *types.Header) *types.Block
	// RestoreBody, unless nil, stores a verified block whose header the store has. The index calls
	// it for the bodies that the store lacks and that the archive or FetchBlock supplies.
	RestoreBody func(*types.Block) error
	// KeepsAllIDs keeps the IDs of archived blocks on the local disk too, with the lists that peers copy.
	KeepsAllIDs bool
	// GetMember, unless nil, returns the node's own member or "". Its IDs always stay on the local disk.
	GetMember func() string
	// InheritedIDs, unless nil, were used on the network's predecessor.
	InheritedIDs *usedids.Set
	// Random, unless nil, makes the index deterministic for a simulation: it is the
	// only source of randomness, background work runs only in calls of RunTasks, and
	// the files are tiny.
	Random *rand.Rand

	limits limits
}

// limits are the sizes that tests reduce.
type limits struct {
	// segmentItems and segmentBlocks bound a memtable, and thereby the blocks
	// that a restart reads again.
	segmentItems, segmentBlocks int
	// segmentItemBlocks bounds a memtable's item count times its block count, so
	// that its size follows the square root of the transfer rate.
	segmentItemBlocks int
	// residentIDs is the least bound of a family's IDs with filters in memory, and shardIDs that of a shard.
	residentIDs, shardIDs uint64
	// filteredShardIDs bounds the IDs of familyIDs in shards with filters in memory. The own member's family has a quarter.
	filteredShardIDs uint64
	// The policies merge the segments, and the ID runs of levelResident and levelTiered.
	segmentPolicy, residentPolicy, tieredPolicy mergePolicy
	// archiveFanIn is the number of archived segments that are merged into one.
	archiveFanIn uint64
	// recentBytes bounds the indexed blocks that stay in memory, and pendingBytes
	// the published blocks that are not indexed yet.
	recentBytes, pendingBytes int
}

var defaultLimits = limits{
	segmentItems: 1 << 19, segmentBlocks: 4096, segmentItemBlocks: 1 << 23,
	residentIDs: 6 << 20, shardIDs: 64 << 20, filteredShardIDs: 256 << 20,
	residentPolicy: mergePolicy{minRunLimit: 14, basePages: 1},
	segmentPolicy:  mergePolicy{minRunLimit: 40, basePages: 16 << 21, runsPerDoubling: 3},
	tieredPolicy:   mergePolicy{minRunLimit: 4, basePages: 4 << 21, runsPerDoubling: 1.5},
	archiveFanIn:   16,
	recentBytes:    16 << 20, pendingBytes: 128 << 20,
}

// smallLimits make a few dozen blocks pass through every stage of the index.
var smallLimits = limits{
	segmentItems: 300, segmentBlocks: 4, segmentItemBlocks: 1 << 20,
	residentIDs: 500, shardIDs: 700, filteredShardIDs: 2000,
	residentPolicy: mergePolicy{minRunLimit: 2, basePages: 1},
	segmentPolicy:  mergePolicy{minRunLimit: 4, basePages: 1},
	tieredPolicy:   mergePolicy{minRunLimit: 2, basePages: 1},
	archiveFanIn:   2,
	recentBytes:    32 << 10, pendingBytes: 1 << 20,
}

// Position locates an item or an entry. The two have separate index spaces; see
// types.Entry.
type Position struct {
	Height uint64
	Index  uint32
}

// Compare orders positions by height, then by index.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Height, other.Height), cmp.Compare(p.Index, other.Index))
}

// Coverage names the heights that the index can answer for.
type Coverage struct {
	// Height and Slot are those of the newest finalized block.
	Height, Slot uint64
	// FirstHeight is the lowest height from which every block through Height is
	// indexed. It is Height+1 if there is none.
	FirstHeight uint64
	// PrunedHeight is the highest pruned height, or 0.
	PrunedHeight uint64
	// MissingIDHeight is the highest height whose IDs are not on the local disk, or 0.
	MissingIDHeight uint64
	// Member, unless empty, has its IDs of all heights on the local disk.
	Member string
	// IsRestArchived tells that the archive has all IDs that the local disk lacks.
	IsRestArchived bool
}

// HasLocalIDs reports whether the local disk has member's IDs of all heights.
func (c *Coverage) HasLocalIDs(member []byte) bool {
	return c.MissingIDHeight == 0 || (c.Member != "" && c.Member == string(member))
}

// IsComplete reports whether every block that is not pruned is indexed.
func (c Coverage) IsComplete() bool { return c.FirstHeight <= c.PrunedHeight+1 }

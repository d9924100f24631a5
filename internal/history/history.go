// Package history indexes finalized blocks by ID and by account.
//
// The index is derived data. New blocks enter a memtable, which is flushed to a
// segment (block layouts and account postings, never merged) and an ID run
// (merged in the background). Heights that are missing from the index for any
// reason are indexed from the block store, newest first, and a read that needs
// them fails with ErrUnavailable in the meantime.
package history

import (
	"cmp"
	"errors"
	"log/slog"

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
	ReadBlock(height uint64) (*types.Block, error)
	ReadHeader(height uint64) (*types.Header, error)
	ReadBatch(height uint64, index int) ([]byte, error)
	ReadFinalityProof(height uint64) (*types.FinalityProof, error)
}

// Options configures an Index. The zero value is valid.
type Options struct {
	// Yield is called between the steps of background work and may block. Close
	// waits for it to return.
	Yield func()
	// Logger receives reports of damaged files and failed writes.
	Logger *slog.Logger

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
	// smallRunIDs and smallRuns bound the ID runs whose filters are in memory.
	smallRunIDs uint64
	smallRuns   int
	// recentBytes bounds the indexed blocks that stay in memory, and pendingBytes
	// the published blocks that are not indexed yet.
	recentBytes, pendingBytes int
}

var defaultLimits = limits{
	segmentItems: 1 << 19, segmentBlocks: 4096, segmentItemBlocks: 1 << 23,
	smallRunIDs: 6 << 20, smallRuns: 16,
	recentBytes: 16 << 20, pendingBytes: 128 << 20,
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
}

// IsComplete reports whether every block that is not pruned is indexed.
func (c Coverage) IsComplete() bool { return c.FirstHeight <= c.PrunedHeight+1 }

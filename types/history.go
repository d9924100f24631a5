package types

import (
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"marlowe.example/marrow/internal/base/codec"
)

// MaxHistoryDepth bounds the levels of the history tree, and so the heights.
const MaxHistoryDepth = 56

// HistoryFrontier is the state from which the history tree is extended. That tree
// is the Merkle tree of RFC 6962 whose record i is the hash of block i.
type HistoryFrontier struct {
	BlockCount uint64
	// Roots are those of the complete subtrees, one per set bit of BlockCount, largest first.
	Roots []Hash
}

// Code defines the binary layout.
func (f *HistoryFrontier) Code(c *codec.Coder) {
	c.Uint64(&f.BlockCount)
	codec.Slice(c, &f.Roots, MaxHistoryDepth)
}

// HashHistoryLeaf returns the history tree's leaf for a block.
func HashHistoryLeaf(blockHash Hash) Hash { return Hash(tlog.RecordHash(blockHash[:])) }

// HashHistoryNode returns the parent of two nodes of the history tree.
func HashHistoryNode(left, right Hash) Hash {
	return Hash(tlog.NodeHash(tlog.Hash(left), tlog.Hash(right)))
}

// AppendBlock returns the frontier with one more block. It does not modify f.
func (f *HistoryFrontier) AppendBlock(blockHash Hash) HistoryFrontier {
	root, keptCount := HashHistoryLeaf(blockHash), len(f.Roots)-bits.TrailingZeros64(f.BlockCount+1)
	for _, left := range slices.Backward(f.Roots[keptCount:]) {
		root = HashHistoryNode(left, root)
	}
	return HistoryFrontier{BlockCount: f.BlockCount + 1, Roots: append(slices.Clip(f.Roots[:keptCount]), root)}
}

// ComputeRoot returns the HistoryRoot of the block at height f.BlockCount.
func (f *HistoryFrontier) ComputeRoot() (root Hash) {
	for index, left := range slices.Backward(f.Roots) {
		if index == len(f.Roots)-1 {
			root = left
		} else {
			root = HashHistoryNode(left, root)
		}
	}
	return root
}

// HistoryPath is the audit path of one block in the history tree of a later block.
type HistoryPath []Hash

// Code defines the binary layout.
func (p *HistoryPath) Code(c *codec.Coder) { codec.Slice(c, (*[]Hash)(p), MaxHistoryDepth) }

// CheckAncestor checks that ancestor is h and path is empty, or that path leads
// from ancestor to h.HistoryRoot.
func (h *Header) CheckAncestor(ancestor *Header, path HistoryPath) error {
	if *h == *ancestor && len(path) == 0 {
		return nil
	}
	proof := make(tlog.RecordProof, len(path))
	for index, sibling := range path {
		proof[index] = tlog.Hash(sibling)
	}
	leaf := tlog.Hash(HashHistoryLeaf(ancestor.Hash()))
	if !h.Rules().HasHistoryRoot || h.Height >= 1<<MaxHistoryDepth ||
		tlog.CheckRecord(proof, int64(h.Height), tlog.Hash(h.HistoryRoot), int64(ancestor.Height), leaf) != nil {
		return fmt.Errorf("history path does not lead from block %d to block %d", ancestor.Height, h.Height)
	}
	return nil
}

// NextEra returns the era of the block's child, whose set has NextSetHash.
func (h *Header) NextEra() uint64 {
	if h.EndsEra {
		return h.Era() + 1
	}
	return h.Era()
}

// ErrConflictingFinality reports two blocks or validator sets that no single chain has.
var ErrConflictingFinality = errors.New("conflicting finality")

// CheckSameChain returns ErrConflictingFinality if the headers alone show that no valid chain
// has both blocks. The order of the arguments does not matter.
func CheckSameChain(first, second *Header) error {
	if first.Height > second.Height {
		first, second = second, first
	}
	var cause string
	switch {
	case *first == *second:
		return nil
	case first.Height == second.Height:
		cause = fmt.Sprintf("their hashes are %v and %v", first.Hash(), second.Hash())
	case first.NextEra() > second.Era():
		cause = fmt.Sprintf("era %d cannot follow the start of era %d", second.Era(), first.NextEra())
	case first.Slot >= second.Slot:
		cause = fmt.Sprintf("slot %d cannot follow slot %d", second.Slot, first.Slot)
	case first.Version > second.Version:
		cause = fmt.Sprintf("protocol version %d cannot follow version %d", second.Rules().Version, first.Version)
	case first.NextTurnover() > second.NextTurnover():
		cause = fmt.Sprintf("turnover %d cannot follow turnover %d", second.NextTurnover(), first.NextTurnover())
	case second.Rules().HasHistoryRoot && !isOnSideOfAnchor(first, second):
		cause = fmt.Sprintf("era %d has its anchor at height %d", second.Era(), second.AnchorHeight)
	default:
		return nil
	}
	return fmt.Errorf("%w: blocks %d and %d are not on one chain, because %s", ErrConflictingFinality, first.Height, second.Height, cause)
}

// isOnSideOfAnchor reports whether the height of earlier agrees with the AnchorHeight of later.
func isOnSideOfAnchor(earlier, later *Header) bool {
	if earlier.Height > 0 && earlier.Era() == later.Era() && earlier.Rules().HasHistoryRoot {
		return earlier.Height > later.AnchorHeight && earlier.AnchorHeight == later.AnchorHeight
	}
	return earlier.Height <= later.AnchorHeight
}

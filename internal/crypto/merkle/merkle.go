// Package merkle implements binary SHA-256 Merkle trees.
//
// A node is SHA-256(left || right), and an odd node at any level is paired with 32 zero bytes.
// The root of one leaf is that leaf, and the root of no leaves is zero. A root does not
// determine the leaf count, so callers must commit to that count separately.
package merkle

import (
	"crypto/sha256"
	"fmt"
	"math/bits"
	"slices"

	"github.com/prysmaticlabs/gohashtree"
)

// maxNodesPerCall bounds the time spent in assembly, which the Go scheduler cannot preempt.
const maxNodesPerCall = 4096

// Tree is an append-only Merkle tree. The zero value is empty. From a call of Root
// until the next Append or Grow, all other methods are safe for concurrent use.
type Tree struct {
	// levels[h] holds the roots of the complete subtrees of height h.
	levels [][][32]byte
	// edge[h] is the node after the last one of levels[h]: the root of an incomplete
	// subtree, or zero padding. Append clears it and computeEdge restores it.
	edge [][32]byte
}

// Build returns the tree of a copy of leaves, ready for concurrent reads.
func Build(leaves [][32]byte) *Tree {
	tree := new(Tree)
	tree.Append(leaves...)
	tree.computeEdge()
	return tree
}

// Grow reserves memory, so that appending leafCount more leaves does not allocate.
func (t *Tree) Grow(leafCount int) {
	totalCount := t.Len() + leafCount
	for height := 0; totalCount>>height > 0; height++ {
		if height == len(t.levels) {
			t.levels = append(t.levels, nil)
		}
		t.levels[height] = slices.Grow(t.levels[height], totalCount>>height-len(t.levels[height]))
	}
}

// Append copies leaves to the end of the tree and hashes every pair that they complete.
func (t *Tree) Append(leaves ...[32]byte) {
	if len(leaves) == 0 {
		return
	}
	if t.levels == nil {
		t.levels = make([][][32]byte, 1)
	}
	t.edge = nil
	t.levels[0] = append(t.levels[0], leaves...)
	for height := 0; len(t.levels[height]) > 1; height++ {
		if height+1 == len(t.levels) {
			t.levels = append(t.levels, nil)
		}
		children, parents := t.levels[height], t.levels[height+1]
		oldCount, newCount := len(parents), len(children)/2
		if oldCount == newCount {
			return
		}
		parents = slices.Grow(parents, newCount-oldCount)[:newCount]
		HashPairs(parents[oldCount:], children[2*oldCount:2*newCount])
		t.levels[height+1] = parents
	}
}

// Len returns the leaf count.
func (t *Tree) Len() int {
	if t.levels == nil {
		return 0
	}
	return len(t.levels[0])
}

// Leaf returns the leaf at index. It panics if index is out of range.
func (t *Tree) Leaf(index int) [32]byte { return t.levels[0][index] }

// Root returns the root. The first call after Append computes O(log n) hashes.
func (t *Tree) Root() [32]byte { return t.Node(computeDepth(t.Len()), 0) }

// Node returns the root of the subtree of the given height whose first leaf is index<<height.
// It is zero if there is no such leaf. Above the root, each level pairs the root with zero.
func (t *Tree) Node(height, index int) [32]byte {
	t.computeEdge()
	switch {
	case index > (t.Len()-1)>>height:
		return [32]byte{}
	case height >= len(t.edge):
		return hashPair(t.Node(height-1, 0), [32]byte{})
	}
	return t.getNode(height, index)
}

// Path returns the siblings from the leaf at index up to the root. It panics if index is out of range.
func (t *Tree) Path(index int) [][32]byte {
	if index < 0 || index >= t.Len() {
		panic(fmt.Sprintf("merkle: index %d is out of range for %d leaves", index, t.Len()))
	}
	t.computeEdge()
	path := make([][32]byte, computeDepth(t.Len()))
	for height := range path {
		path[height] = t.getNode(height, (index>>height)^1)
	}
	return path
}

func (t *Tree) getNode(height, index int) [32]byte {
	switch completeCount := t.Len() >> height; {
	case index < completeCount:
		return t.levels[height][index]
	case index == completeCount:
		return t.edge[height]
	}
	return [32]byte{}
}

func (t *Tree) computeEdge() {
	if t.edge != nil {
		return
	}
	leafCount := t.Len()
	t.edge = make([][32]byte, computeDepth(leafCount)+1)
	for height := 1; height < len(t.edge); height++ {
		if index := leafCount >> height; index<<height != leafCount {
			t.edge[height] = hashPair(t.getNode(height-1, 2*index), t.getNode(height-1, 2*index+1))
		}
	}
}

// VerifyPath reports whether path proves that leaf is at index in a tree of leafCount leaves with this root.
func VerifyPath(root, leaf [32]byte, index, leafCount int, path [][32]byte) bool {
	if index < 0 || index >= leafCount || len(path) != computeDepth(leafCount) {
		return false
	}
	node, lastIndex := leaf, leafCount-1
	for _, sibling := range path {
		switch {
		case index%2 == 1:
			node = hashPair(sibling, node)
		case index == lastIndex && sibling != [32]byte{}:
			return false
		default:
			node = hashPair(node, sibling)
		}
		index, lastIndex = index/2, lastIndex/2
	}
	return node == root
}

// HashPairs sets destination[i] to the parent of source[2i] and source[2i+1], and pairs an odd
// last node with zero. The slices may start at the same element. It panics if destination has
// fewer than (len(source)+1)/2 elements.
func HashPairs(destination, source [][32]byte) {
	for len(source) > 1 {
		nodeCount := min(len(source)&^1, maxNodesPerCall)
		if err := gohashtree.Hash(destination, source[:nodeCount]); err != nil {
			panic(fmt.Sprintf("merkle: hash %d nodes: %v", nodeCount, err))
		}
		destination, source = destination[nodeCount/2:], source[nodeCount:]
	}
	if len(source) == 1 {
		destination[0] = hashPair(source[0], [32]byte{})
	}
}

func hashPair(left, right [32]byte) [32]byte {
	var pair [64]byte
	copy(pair[:32], left[:])
	copy(pair[32:], right[:])
	return sha256.Sum256(pair[:])
}

func computeDepth(leafCount int) int { return bits.Len(uint(max(leafCount, 1) - 1)) }

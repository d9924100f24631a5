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

	"github.com/prysmaticlabs/gohashtree"
)

// maxNodesPerCall bounds the time spent in assembly, which the Go scheduler cannot preempt.
const maxNodesPerCall = 4096

const nodesPerPage = 128

// level is a list of nodes in pages, so that growing it copies nothing and wastes little.
type level struct {
	pages [][][32]byte
	count int
}

// extendPage appends and returns maxCount nodes, or fewer at the end of a page.
func (l *level) extendPage(maxCount int) [][32]byte {
	offset := l.count % nodesPerPage
	if offset == 0 {
		l.pages = append(l.pages, make([][32]byte, 0, nodesPerPage))
	}
	page := &l.pages[len(l.pages)-1]
	*page = (*page)[:min(offset+maxCount, nodesPerPage)]
	l.count += len(*page) - offset
	return (*page)[offset:]
}

// getNodes returns the nodes from index to the end of its page.
func (l *level) getNodes(index int) [][32]byte {
	return l.pages[index/nodesPerPage][index%nodesPerPage:]
}

// Tree is an append-only Merkle tree. The zero value is empty. From a call of Root
// until the next Append, all other methods are safe for concurrent use.
type Tree struct {
	// levels[h] holds the roots of the complete subtrees of height h. Until computeEdge,
	// it may lack those whose children are in an incomplete page.
	levels []level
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

// Append copies leaves to the end of the tree. It hashes only the pages that they complete.
func (t *Tree) Append(leaves ...[32]byte) {
	if t.levels == nil {
		t.levels = make([]level, 1)
	}
	for len(leaves) > 0 {
		t.edge = nil
		leaves = leaves[copy(t.levels[0].extendPage(len(leaves)), leaves):]
		for height := 0; t.levels[height].count%nodesPerPage == 0; height++ {
			t.hashLevel(height)
		}
	}
}

// hashLevel appends the missing parents of the pairs at height, which are all in its last page.
func (t *Tree) hashLevel(height int) {
	if height+1 == len(t.levels) {
		t.levels = append(t.levels, level{})
	}
	children, parents := &t.levels[height], &t.levels[height+1]
	if first, pairCount := 2*parents.count, children.count/2-parents.count; pairCount > 0 {
		HashPairs(parents.extendPage(pairCount), children.getNodes(first)[:2*pairCount])
	}
}

// Len returns the leaf count.
func (t *Tree) Len() int {
	if t.levels == nil {
		return 0
	}
	return t.levels[0].count
}

// Leaf returns the leaf at index. It panics if index is out of range.
func (t *Tree) Leaf(index int) [32]byte { return t.levels[0].getNodes(index)[0] }

// Root returns the root. The first call after Append computes O(log n) hashes.
func (t *Tree) Root() [32]byte { return t.Node(ComputeDepth(t.Len()), 0) }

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
	path := make([][32]byte, ComputeDepth(t.Len()))
	for height := range path {
		path[height] = t.getNode(height, (index>>height)^1)
	}
	return path
}

func (t *Tree) getNode(height, index int) [32]byte {
	switch completeCount := t.Len() >> height; {
	case index < completeCount:
		return t.levels[height].getNodes(index)[0]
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
	for height := 0; leafCount>>height > 1; height++ {
		t.hashLevel(height)
	}
	t.edge = make([][32]byte, ComputeDepth(leafCount)+1)
	for height := 1; height < len(t.edge); height++ {
		if index := leafCount >> height; index<<height != leafCount {
			t.edge[height] = hashPair(t.getNode(height-1, 2*index), t.getNode(height-1, 2*index+1))
		}
	}
}

// VerifyPath reports whether path proves that leaf is at index in a tree of leafCount leaves with this root.
func VerifyPath(root, leaf [32]byte, index, leafCount int, path [][32]byte) bool {
	if index < 0 || index >= leafCount || len(path) != ComputeDepth(leafCount) {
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

// ComputeDepth returns the length of a path in a tree of leafCount leaves.
func ComputeDepth(leafCount int) int { return bits.Len(uint(max(leafCount, 1) - 1)) }

// Package multiproof proves many leaves of one Merkle tree with the fewest
// nodes. A proof lists, level by level from the leaves and from left to right,
// each sibling that is neither computable from the proven leaves nor padding.
package multiproof

import (
	"cmp"
	"errors"
	"math/bits"
	"slices"

	"marlowe.example/marrow/internal/base/crypto/merkle"
)

const nodeBytes = 32

// ErrInvalid reports leaves and a proof that do not lead to the root.
var ErrInvalid = errors.New("leaves and Merkle multiproof do not match the root")

// Build returns the proof of the leaves at indexes, which it sorts and
// overwrites. getNode returns the node at index in level, where 0 is the leaves.
func Build(indexes []uint32, leafCount uint32, getNode func(level, index int) [32]byte) []byte {
	slices.Sort(indexes)
	// Each leaf needs about one node for each level in which it shares no parent with another.
	proof := make([]byte, 0, nodeBytes*len(indexes)*bits.Len(uint(leafCount)/uint(max(len(indexes), 1))/2))
	for level, width := 0, leafCount; width > 1; level, width = level+1, width-width/2 {
		indexes = slices.Compact(indexes)
		for position, index := range indexes {
			if sibling := index ^ 1; sibling < width && !slices.Contains(indexes[max(position-1, 0):min(position+2, len(indexes))], sibling) {
				node := getNode(level, int(sibling))
				proof = append(proof, node[:]...)
			}
		}
		for position := range indexes {
			indexes[position] /= 2
		}
	}
	return proof
}

// BuildFromPaths is Build for ascending indexes, which it leaves unchanged. getSibling returns the element at level
// of the path of the leaf at indexes[position].
func BuildFromPaths(indexes []uint32, leafCount uint32, getSibling func(position, level int) [32]byte) []byte {
	return Build(slices.Clone(indexes), leafCount, func(level, index int) [32]byte {
		// The node is on the path of every leaf below its sibling.
		position, _ := slices.BinarySearch(indexes, uint32(index^1)<<level)
		return getSibling(position, level)
	})
}

// Leaf is a leaf hash at its index.
type Leaf struct {
	Index uint32
	Hash  [32]byte
}

// level holds the two children of each node in parentIndexes.
type level struct {
	parentIndexes []uint32
	children      [][32]byte
}

// PartialTree is the part of a tree that a verified proof reveals.
type PartialTree struct{ levels []level }

// Verify checks that a tree of leafCount leaves with root contains leaves, which
// it sorts and overwrites.
func Verify(root [32]byte, leafCount uint32, leaves []Leaf, proof []byte) (*PartialTree, error) {
	slices.SortFunc(leaves, func(left, right Leaf) int { return cmp.Compare(left.Index, right.Index) })
	leaves = slices.Compact(leaves)
	indexes, nodes := make([]uint32, len(leaves)), make([][32]byte, len(leaves))
	for position, leaf := range leaves {
		if leaf.Index >= leafCount || (position > 0 && leaf.Index == indexes[position-1]) {
			return nil, ErrInvalid
		}
		indexes[position], nodes[position] = leaf.Index, leaf.Hash
	}
	tree := new(PartialTree)
	for width := leafCount; width > 1; width -= width / 2 {
		next, isComplete := pairNodes(indexes, nodes, width, &proof)
		if !isComplete {
			return nil, ErrInvalid
		}
		indexes, nodes = next.parentIndexes, nodes[:len(next.parentIndexes)]
		merkle.HashPairs(nodes, next.children)
		tree.levels = append(tree.levels, next)
	}
	if len(proof) > 0 || len(nodes) != 1 || nodes[0] != root {
		return nil, ErrInvalid
	}
	return tree, nil
}

// pairNodes gives each node of a level its sibling, and consumes proof for the
// missing ones. It returns false if proof is too short.
func pairNodes(indexes []uint32, nodes [][32]byte, width uint32, proof *[]byte) (level, bool) {
	next := level{make([]uint32, 0, len(indexes)), make([][32]byte, 0, len(indexes)+2)}
	for position := 0; position < len(indexes); position++ {
		var pair [2][32]byte
		index := indexes[position]
		pair[index%2] = nodes[position]
		switch sibling := index ^ 1; {
		case position+1 < len(indexes) && indexes[position+1] == sibling:
			position++
			pair[1] = nodes[position]
		case sibling >= width:
		case len(*proof) < nodeBytes:
			return level{}, false
		default:
			pair[sibling%2], *proof = [32]byte(*proof), (*proof)[nodeBytes:]
		}
		next.parentIndexes, next.children = append(next.parentIndexes, index/2), append(next.children, pair[:]...)
	}
	return next, true
}

// Path returns the siblings from the leaf at index, which must be one of the
// verified leaves, up to the root.
func (t *PartialTree) Path(index uint32) [][32]byte {
	path := make([][32]byte, len(t.levels))
	for height, current := range t.levels {
		position, _ := slices.BinarySearch(current.parentIndexes, index/2)
		path[height], index = current.children[2*position+int(^index&1)], index/2
	}
	return path
}

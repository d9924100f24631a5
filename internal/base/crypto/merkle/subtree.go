package merkle

import "slices"

// Subtree is a tree of a fixed height in one reusable buffer. Like Tree.Node, it pairs the root of fewer
// leaves with zero up to that height. The zero value requires a call of Build.
type Subtree struct {
	// nodes has the levels from the leaves to the root, without padding.
	nodes             [][32]byte
	leafCount, height int
}

// Build replaces t by the tree of a copy of leaves, of which there are 1 to 2^height.
func (t *Subtree) Build(leaves [][32]byte, height int) {
	t.leafCount, t.height = len(leaves), height
	t.nodes = append(slices.Grow(t.nodes[:0], 2*len(leaves)+height), leaves...)
	for level := t.nodes; height > 0; height-- {
		parents := t.nodes[len(t.nodes):][:(len(level)+1)/2]
		HashPairs(parents, level)
		t.nodes, level = t.nodes[:len(t.nodes)+len(parents)], parents
	}
}

// GetLeaf returns the leaf at index.
func (t *Subtree) GetLeaf(index int) [32]byte { return t.nodes[:t.leafCount][index] }

// GetRoot returns the node at the tree's height.
func (t *Subtree) GetRoot() [32]byte { return t.nodes[len(t.nodes)-1] }

// AppendPath appends one sibling per level, from the leaf at index upwards.
func (t *Subtree) AppendPath(path [][32]byte, index int) [][32]byte {
	nodes, nodeCount := t.nodes, t.leafCount
	for range t.height {
		var sibling [32]byte
		if index^1 < nodeCount {
			sibling = nodes[index^1]
		}
		path, nodes, nodeCount, index = append(path, sibling), nodes[nodeCount:], (nodeCount+1)/2, index/2
	}
	return path
}

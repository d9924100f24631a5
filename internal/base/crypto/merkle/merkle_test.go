package merkle

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"
	"testing"
)

func generateLeaves(leafCount int) [][32]byte {
	leaves := make([][32]byte, leafCount)
	for index := range leaves {
		leaves[index] = sha256.Sum256(fmt.Append(nil, index))
	}
	return leaves
}

// computeReferenceNode is the recursive definition of a subtree root.
func computeReferenceNode(leaves [][32]byte, height, index int) [32]byte {
	if index<<height >= len(leaves) {
		return [32]byte{}
	}
	if height == 0 {
		return leaves[index]
	}
	left, right := computeReferenceNode(leaves, height-1, 2*index), computeReferenceNode(leaves, height-1, 2*index+1)
	return sha256.Sum256(append(left[:], right[:]...))
}

func TestBuildAndAppendMatchReference(t *testing.T) {
	leaves := generateLeaves(260)
	for _, step := range []int{1, 3, 64} {
		var tree Tree
		for leafCount, depth := 0, 0; leafCount+step <= len(leaves); leafCount += step {
			for 1<<depth < leafCount {
				depth++
			}
			expected := computeReferenceNode(leaves[:leafCount], depth, 0)
			if tree.Root() != expected || Build(leaves[:leafCount]).Root() != expected || tree.Len() != leafCount {
				t.Fatalf("wrong root or length for %d leaves, step %d", leafCount, step)
			}
			for height := range depth + 3 {
				for index := range leafCount>>height + 2 {
					if tree.Node(height, index) != computeReferenceNode(leaves[:leafCount], height, index) {
						t.Fatalf("wrong Node(%d, %d) for %d leaves", height, index, leafCount)
					}
				}
			}
			tree.Append(leaves[leafCount:][:step]...)
		}
	}
}

func TestAppendMatchesReferenceAcrossPagesOfSeveralLevels(t *testing.T) {
	leaves := generateLeaves(17 * nodesPerPage)
	for _, step := range []int{nodesPerPage - 1, nodesPerPage, 5*nodesPerPage + 1} {
		var tree Tree
		for chunk := range slices.Chunk(leaves, step) {
			tree.Append(chunk...)
			appended := leaves[:tree.Len()]
			if expected := computeReferenceNode(appended, ComputeDepth(len(appended)), 0); tree.Root() != expected || Build(appended).Root() != expected {
				t.Fatalf("wrong root for %d leaves, step %d", len(appended), step)
			}
		}
		for index, leaf := range leaves {
			if tree.Leaf(index) != leaf || !VerifyPath(tree.Root(), leaf, index, len(leaves), tree.Path(index)) {
				t.Fatalf("wrong leaf or path at index %d, step %d", index, step)
			}
		}
	}
}

func TestPathsVerifyOnlyAtTheirIndex(t *testing.T) {
	var readers sync.WaitGroup
	for leafCount := 1; leafCount <= 35; leafCount++ {
		tree := Build(generateLeaves(leafCount))
		for index := range leafCount {
			readers.Go(func() {
				root, leaf, path := tree.Root(), tree.Leaf(index), tree.Path(index)
				for claimed := -1; claimed <= 2*leafCount; claimed++ {
					if VerifyPath(root, leaf, claimed, leafCount, path) != (claimed == index) {
						t.Errorf("wrong result for leaf %d of %d at index %d", index, leafCount, claimed)
					}
				}
				if leafCount > 1 && VerifyPath(root, tree.Node(1, index/2), index/2, leafCount, path[1:]) {
					t.Errorf("the parent of leaf %d of %d verifies as a leaf", index, leafCount)
				}
			})
		}
	}
	readers.Wait()
}

func TestVerifyPathRejectsNonzeroPadding(t *testing.T) {
	tree := Build(generateLeaves(4))
	if VerifyPath(tree.Root(), tree.Leaf(2), 2, 3, tree.Path(2)) {
		t.Fatal("a path of a 4-leaf tree verifies for leafCount 3")
	}
}

func TestHashPairsWorksInPlace(t *testing.T) {
	leaves := generateLeaves(2*maxNodesPerCall + 39)
	nodes := slices.Clone(leaves)
	HashPairs(nodes, nodes)
	for index := range (len(leaves) + 1) / 2 {
		if nodes[index] != computeReferenceNode(leaves, 1, index) {
			t.Fatalf("wrong parent at index %d", index)
		}
	}
}

func BenchmarkBuild8000(b *testing.B) {
	leaves := generateLeaves(8000)
	for b.Loop() {
		Build(leaves)
	}
}

func TestSubtreeMatchesReference(t *testing.T) {
	var tree Subtree
	for height := 6; height >= 0; height-- {
		for leafCount := 1; leafCount <= 1<<height; leafCount++ {
			leaves := generateLeaves(leafCount)
			if tree.Build(leaves, height); tree.GetRoot() != computeReferenceNode(leaves, height, 0) {
				t.Fatalf("wrong root for %d leaves at height %d", leafCount, height)
			}
			for index := range leaves {
				var expected [][32]byte
				for level := range height {
					expected = append(expected, computeReferenceNode(leaves, level, index>>level^1))
				}
				if tree.GetLeaf(index) != leaves[index] || !slices.Equal(tree.AppendPath(nil, index), expected) {
					t.Fatalf("wrong leaf or path at index %d of %d leaves at height %d", index, leafCount, height)
				}
			}
		}
	}
}

package multiproof

import (
	"bytes"
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"testing"

	"marlowe.example/marrow/internal/base/crypto/merkle"
)

func buildFixture(leafCount uint32, indexes []uint32) (tree *merkle.Tree, leaves []Leaf, proof []byte) {
	hashes := make([][32]byte, leafCount)
	for index := range hashes {
		hashes[index] = sha256.Sum256([]byte{byte(index), byte(index >> 8)})
	}
	for _, index := range indexes {
		leaves = append(leaves, Leaf{index, hashes[index]})
	}
	tree = merkle.Build(hashes)
	return tree, leaves, Build(slices.Clone(indexes), leafCount, tree.Node)
}

func TestPathsMatchTheTreeAndEveryChangeFails(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for round := range uint32(1000) {
		leafCount, indexes := 1+round%70, make([]uint32, 1+random.IntN(12))
		for position := range indexes {
			indexes[position] = random.Uint32N(leafCount)
		}
		tree, leaves, proof := buildFixture(leafCount, indexes)
		partial, err := Verify(tree.Root(), leafCount, slices.Clone(leaves), proof)
		if err != nil {
			t.Fatalf("indexes %v of %d leaves: %v", indexes, leafCount, err)
		}
		assertInvalid := func(change string, leaves []Leaf, proof []byte) {
			if _, err := Verify(tree.Root(), leafCount, slices.Clone(leaves), proof); err == nil {
				t.Fatalf("indexes %v of %d leaves verify with %s", indexes, leafCount, change)
			}
		}
		for position, leaf := range leaves {
			if !slices.Equal(partial.Path(leaf.Index), tree.Path(int(leaf.Index))) {
				t.Fatalf("path of index %d of %d leaves differs from the tree's", leaf.Index, leafCount)
			}
			assertInvalid("another hash", slices.Replace(slices.Clone(leaves), position, position+1, Leaf{leaf.Index, [32]byte{1}}), proof)
			assertInvalid("another index", slices.Replace(slices.Clone(leaves), position, position+1, Leaf{leaf.Index ^ 1, leaf.Hash}), proof)
		}
		assertInvalid("padding as a leaf", append(slices.Clone(leaves), Leaf{Index: leafCount}), proof)
		assertInvalid("a trailing node", leaves, append(proof, make([]byte, nodeBytes)...))
		assertInvalid("no leaves", nil, nil)
	}
}

func TestConsecutiveLeavesNeedAtMostTwoPaths(t *testing.T) {
	indexes := make([]uint32, 1000)
	for position := range indexes {
		indexes[position] = uint32(777 + position)
	}
	if tree, _, proof := buildFixture(5000, indexes); len(proof) > 2*nodeBytes*len(tree.Path(0)) {
		t.Fatalf("proof has %d bytes", len(proof))
	}
}

func FuzzVerify(f *testing.F) {
	tree, leaves, valid := buildFixture(21, []uint32{3, 4, 20})
	f.Add(valid)
	f.Add(valid[1:])
	f.Fuzz(func(t *testing.T, proof []byte) {
		if _, err := Verify(tree.Root(), 21, slices.Clone(leaves), proof); (err == nil) != bytes.Equal(proof, valid) {
			t.Fatalf("error = %v for proof %x", err, proof)
		}
	})
}

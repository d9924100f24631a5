package types

import (
	"crypto/sha256"
	"math"
	"slices"

	"marlowe.example/marrow/internal/base/crypto/merkle"
	"marlowe.example/marrow/internal/base/multiproof"
)

// DetailsTree is the Merkle tree with one leaf per item of a block: HashDetails of an applied item's
// details, and otherwise zero. It has no leaves if all would be zero. The zero value is ready for use.
type DetailsTree struct{ tree merkle.Tree }

// HashDetails returns the SHA-256 of details, or zero if they are empty.
func HashDetails(details []byte) Hash {
	if len(details) == 0 {
		return Hash{}
	}
	return sha256.Sum256(details)
}

// AddItem adds the item at index, which ascends with each call. Items without details may be skipped.
func (t *DetailsTree) AddItem(index int, item *RawItem, outcome Outcome) {
	if details := item.Details(); outcome.IsApplied() && len(details) > 0 {
		t.padLeaves(index)
		t.tree.Append(HashDetails(details))
	}
}

func (t *DetailsTree) padLeaves(leafCount int) {
	t.tree.Append(make([][32]byte, leafCount-t.tree.Len())...)
}

// ComputeRoot completes the tree of a block with itemCount items, and returns Results.DetailsRoot.
func (t *DetailsTree) ComputeRoot(itemCount int) Hash {
	if t.tree.Len() == 0 {
		return Hash{}
	}
	t.padLeaves(itemCount)
	return t.tree.Root()
}

// BuildDetailsTree returns the complete tree of a valid block whose DetailsRoot is not zero.
func (b *Block) BuildDetailsTree() *DetailsTree {
	details := new(DetailsTree)
	for item := range b.Items() {
		details.AddItem(item.Index, &item.RawItem, item.Outcome)
	}
	details.ComputeRoot(len(b.Results.Outcomes))
	return details
}

// BuildProof returns the multiproof of the leaves at itemIndexes, which it overwrites. On a complete
// tree, it is safe for concurrent use.
func (t *DetailsTree) BuildProof(itemIndexes []uint32) []byte {
	return multiproof.Build(itemIndexes, uint32(t.tree.Len()), t.tree.Node)
}

// appendRootPosting returns deposits as version 4 encodes them. A last posting that refers to no item and has no
// amount holds root, because clients of protocol version 3 can decode and hash that, and derive no entry from it.
func appendRootPosting(deposits []Posting, root Hash) []Posting {
	if root == (Hash{}) {
		return deposits
	}
	return append(slices.Clip(deposits), newRootPosting(root))
}

func newRootPosting(root Hash) Posting {
	return Posting{Account: Account{Member: string(root[:])}, Reference: math.MaxUint32}
}

// cutRootPosting is the inverse of appendRootPosting.
func cutRootPosting(postings []Posting) (deposits []Posting, root Hash) {
	if len(postings) == 0 {
		return postings, Hash{}
	}
	lastIndex := len(postings) - 1
	if copy(root[:], postings[lastIndex].Account.Member); root == (Hash{}) || postings[lastIndex] != newRootPosting(root) {
		return postings, Hash{}
	}
	return append(deposits, postings[:lastIndex]...), root
}

package topology

import (
	"encoding/binary"
	"math/bits"

	"marlowe.example/marrow/types"
)

// bitset is a types.Bitmap in words, for the loops of a tree. All bitsets of one graph have the same length.
type bitset []uint64

// newBitset omits the indexes of bitmap that do not fit into wordCount words.
func newBitset(bitmap types.Bitmap, wordCount int) bitset {
	words := make(bitset, wordCount)
	for index := range min(wordCount, (len(bitmap)+7)/8) {
		var padded [8]byte
		copy(padded[:], bitmap[8*index:])
		words[index] = binary.LittleEndian.Uint64(padded[:])
	}
	return words
}

func (b bitset) has(node types.NodeID) bool { return b[node/64]>>(node%64)&1 != 0 }

func (b bitset) hasCommon(other bitset) bool {
	var common uint64
	for index, word := range b {
		common |= word & other[index]
	}
	return common != 0
}

func (b bitset) countCommon(other bitset) (count int) {
	for index, word := range b {
		count += bits.OnesCount64(word & other[index])
	}
	return count
}

// removeCommon removes from b the index that has rank, from 0, among those that other has too, and returns it.
func (b bitset) removeCommon(other bitset, rank int) types.NodeID {
	index := 0
	for ; ; index++ {
		count := bits.OnesCount64(b[index] & other[index])
		if rank < count {
			break
		}
		rank -= count
	}
	word := b[index] & other[index]
	for range rank {
		word &= word - 1
	}
	b[index] &^= word & -word
	return types.NodeID(64*index + bits.TrailingZeros64(word))
}

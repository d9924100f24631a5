// Package idfilter finds the few IDs of a block that a node is waiting for.
package idfilter

import (
	"encoding/binary"
	"iter"
	"math/bits"
)

// Digest is a key whose bytes are uniformly random.
type Digest interface{ ~[16]byte }

// FindPending yields the index and the value in pending of each of ids that pending
// contains. The loop body may delete keys from pending, but not add any.
func FindPending[K Digest, V any](pending map[K]V, ids []K) iter.Seq2[int, V] {
	return New(pending).FindAll(ids)
}

// Filter searches several lists for the keys of one map.
type Filter[K Digest, V any] struct {
	pending map[K]V
	bits    Bits
}

// New returns the filter of pending, to which no key may be added afterwards.
func New[K Digest, V any](pending map[K]V) Filter[K, V] {
	filter := Filter[K, V]{pending: pending, bits: NewBits(len(pending))}
	for digest := range pending {
		filter.bits.Add(digest)
	}
	return filter
}

// FindAll is FindPending for the filter's map.
func (f Filter[K, V]) FindAll(ids []K) iter.Seq2[int, V] {
	return func(yield func(int, V) bool) {
		for index := range ids {
			if !f.bits.MayContain(ids[index]) {
				continue
			}
			if value, isPending := f.pending[ids[index]]; isPending && !yield(index, value) {
				return
			}
		}
	}
}

// Bits is a Bloom filter with one bit per key. Most IDs of a block came through other
// nodes. One word per 2 to 4 keys fits in the CPU cache, and spares those a lookup.
type Bits []uint64

// NewBits returns an empty filter for keyCount keys.
func NewBits(keyCount int) Bits { return make(Bits, 1<<bits.Len(uint(keyCount/4))) }

// Add sets the bit of digest.
func (b Bits) Add(digest [16]byte) {
	word, mask := locateBit(b, digest)
	*word |= mask
}

// MayContain reports true for each added digest, and for a few others.
func (b Bits) MayContain(digest [16]byte) bool {
	word, mask := locateBit(b, digest)
	return *word&mask != 0
}

func locateBit(filter []uint64, digest [16]byte) (word *uint64, mask uint64) {
	return &filter[binary.LittleEndian.Uint32(digest[1:])&uint32(len(filter)-1)], 1 << (digest[0] % 64)
}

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

// Filter searches several lists for the keys of one map. Most IDs of a block came through
// other nodes. One word per 2 to 4 keys fits in the CPU cache, and spares those the map lookup.
type Filter[K Digest, V any] struct {
	pending map[K]V
	words   []uint64
}

// New returns the filter of pending, to which no key may be added afterwards.
func New[K Digest, V any](pending map[K]V) Filter[K, V] {
	filter := Filter[K, V]{pending: pending, words: make([]uint64, 1<<bits.Len(uint(len(pending)/4)))}
	for digest := range pending {
		word, mask := locateBit(filter.words, digest)
		*word |= mask
	}
	return filter
}

// FindAll is FindPending for the filter's map.
func (f Filter[K, V]) FindAll(ids []K) iter.Seq2[int, V] {
	return func(yield func(int, V) bool) {
		for index := range ids {
			if word, mask := locateBit(f.words, ids[index]); *word&mask == 0 {
				continue
			}
			if value, isPending := f.pending[ids[index]]; isPending && !yield(index, value) {
				return
			}
		}
	}
}

func locateBit(filter []uint64, digest [16]byte) (word *uint64, mask uint64) {
	return &filter[binary.LittleEndian.Uint32(digest[1:])&uint32(len(filter)-1)], 1 << (digest[0] % 64)
}

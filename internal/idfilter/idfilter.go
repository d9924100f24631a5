// Package idfilter finds the few IDs of a block that a node is waiting for.
package idfilter

import (
	"encoding/binary"
	"iter"
	"math/bits"

	"marlowe.example/marrow/types"
)

// FindPending yields the index and the value in pending of each of ids that pending
// contains. The loop body may delete keys from pending, but not add any.
func FindPending[V any](pending map[types.IDDigest]V, ids []types.IDDigest) iter.Seq2[int, V] {
	return func(yield func(int, V) bool) {
		// Most of a block came through other nodes. A filter of one word per 2 to 4
		// pending IDs fits in the CPU cache, and spares those items the map lookup.
		filter := make([]uint64, 1<<bits.Len(uint(len(pending)/4)))
		for digest := range pending {
			word, mask := locateBit(filter, &digest)
			*word |= mask
		}
		for index := range ids {
			if word, mask := locateBit(filter, &ids[index]); *word&mask == 0 {
				continue
			}
			if value, isPending := pending[ids[index]]; isPending && !yield(index, value) {
				return
			}
		}
	}
}

func locateBit(filter []uint64, digest *types.IDDigest) (word *uint64, mask uint64) {
	return &filter[binary.LittleEndian.Uint32(digest[1:])&uint32(len(filter)-1)], 1 << (digest[0] % 64)
}

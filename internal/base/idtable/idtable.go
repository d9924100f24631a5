// Package idtable maps ID digests to pointers. Unlike a Go map, it overlaps the cache misses of many keys,
// which are most of the cost of a table with a slot's transfers. journal/ingress-cost.md has the measurements.
package idtable

import (
	"encoding/binary"
	"iter"
	"math/bits"
	"math/rand/v2"
	"slices"

	"marlowe.example/marrow/internal/base/cacheline"
	"marlowe.example/marrow/internal/base/idfilter"
)

const (
	minSlotCount = 16
	// prefetchCount keys have their cache misses outstanding together.
	prefetchCount = 64
	// A search for minKeysPerEntry times the table's keys is faster with a filter.
	minKeysPerEntry = 8
)

// Digest is a key whose bytes are uniformly random.
type Digest interface{ ~[16]byte }

// seeds keep a client from choosing IDs that share a slot.
var seeds = [2]uint64{rand.Uint64() | 1, rand.Uint64() | 1}

type slot[K Digest, V any] struct {
	key   K
	value *V
}

// Table uses linear probing, and is at most half full. The zero value is empty.
type Table[K Digest, V any] struct {
	slots []slot[K, V]
	// peakCount is the highest count since the last Shrink.
	count, peakCount int
}

// Len returns the number of keys.
func (t *Table[K, V]) Len() int { return t.count }

func (t *Table[K, V]) getHomeIndex(key [16]byte) int {
	hash := binary.LittleEndian.Uint64(key[:])*seeds[0] + binary.LittleEndian.Uint64(key[8:])*seeds[1]
	index, _ := bits.Mul64(hash, uint64(len(t.slots)))
	return int(index)
}

// findIndex returns the slot that has key, or else the free slot for it.
func (t *Table[K, V]) findIndex(key K) int {
	index := t.getHomeIndex(key)
	for t.slots[index].value != nil && t.slots[index].key != key {
		index = (index + 1) & (len(t.slots) - 1)
	}
	return index
}

// Get returns the value of key, or nil.
func (t *Table[K, V]) Get(key K) *V {
	if t.count == 0 {
		return nil
	}
	return t.slots[t.findIndex(key)].value
}

// Set stores value, which must not be nil.
func (t *Table[K, V]) Set(key K, value *V) {
	if 2*t.count >= len(t.slots) {
		t.resize(2 * len(t.slots))
	}
	found := &t.slots[t.findIndex(key)]
	if found.value == nil {
		t.count++
		t.peakCount = max(t.peakCount, t.count)
	}
	found.key, found.value = key, value
}

// Delete removes key, if the table has it.
func (t *Table[K, V]) Delete(key K) {
	if t.Get(key) == nil {
		return
	}
	freeIndex, mask := t.findIndex(key), len(t.slots)-1
	for index := (freeIndex + 1) & mask; t.slots[index].value != nil; index = (index + 1) & mask {
		// A key moves to the free slot unless that precedes its home.
		if (index-t.getHomeIndex(t.slots[index].key))&mask >= (index-freeIndex)&mask {
			t.slots[freeIndex], freeIndex = t.slots[index], index
		}
	}
	t.slots[freeIndex] = slot[K, V]{}
	t.count--
}

func (t *Table[K, V]) resize(slotCount int) {
	previous := t.slots
	t.slots = make([]slot[K, V], max(slotCount, minSlotCount))
	for _, moved := range previous {
		if moved.value != nil {
			t.slots[t.findIndex(moved.key)] = moved
		}
	}
}

// Shrink halves the table if it has stayed nearly empty since the last call.
func (t *Table[K, V]) Shrink() {
	if len(t.slots) > max(16*t.peakCount, minSlotCount) {
		t.resize(len(t.slots) / 2)
	}
	t.peakCount = t.count
}

// All yields the keys and values in no particular order. The loop body must not change the table.
func (t *Table[K, V]) All() iter.Seq2[K, *V] {
	return func(yield func(K, *V) bool) {
		for index := 0; index < len(t.slots) && t.count > 0; index++ {
			if next := &t.slots[index]; next.value != nil && !yield(next.key, next.value) {
				return
			}
		}
	}
}

// Prefetch starts to load the slots of the keyCount keys that getKey returns.
func (t *Table[K, V]) Prefetch(keyCount int, getKey func(index int) K) {
	addresses := make(cacheline.Addresses, 0, prefetchCount)
	for index := 0; index < keyCount && len(t.slots) > 0; index++ {
		addresses = cacheline.Append(addresses, &t.slots[t.getHomeIndex(getKey(index))])
		if len(addresses) == prefetchCount {
			addresses = addresses.Prefetch()
		}
	}
	addresses.Prefetch()
}

// FindAll yields the index and the value of each of keys that the table has. The loop body may delete keys.
func (t *Table[K, V]) FindAll(keys []K) iter.Seq2[int, *V] {
	if 0 < t.count && t.count*minKeysPerEntry <= len(keys) && len(t.slots) <= len(keys) {
		return t.findWithFilter(keys)
	}
	return func(yield func(int, *V) bool) {
		addresses, firstIndex := make(cacheline.Addresses, 0, prefetchCount), 0
		for chunk := range slices.Chunk(keys, prefetchCount) {
			if t.count == 0 {
				return
			}
			t.Prefetch(len(chunk), func(index int) K { return chunk[index] })
			var foundMask uint64
			for index, key := range chunk {
				if value := t.Get(key); value != nil {
					addresses, foundMask = cacheline.Append(addresses, value), foundMask|1<<index
				}
			}
			for addresses = addresses.Prefetch(); foundMask != 0; foundMask &= foundMask - 1 {
				index := bits.TrailingZeros64(foundMask)
				if value := t.Get(chunk[index]); value != nil && !yield(firstIndex+index, value) {
					return
				}
			}
			firstIndex += len(chunk)
		}
	}
}

func (t *Table[K, V]) findWithFilter(keys []K) iter.Seq2[int, *V] {
	return func(yield func(int, *V) bool) {
		filter := idfilter.NewBits(t.count)
		for key := range t.All() {
			filter.Add(key)
		}
		for index := range keys {
			if !filter.MayContain(keys[index]) {
				continue
			}
			if value := t.Get(keys[index]); value != nil && !yield(index, value) {
				return
			}
		}
	}
}

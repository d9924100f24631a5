package ledger

import (
	"encoding/binary"
	"math/bits"
	"math/rand/v2"

	"marlowe.example/marrow/internal/base/cacheline"
	"marlowe.example/marrow/types"
)

const (
	minTableSlots = 8
	// typicalProbeCount covers most lookups of an absent key.
	typicalProbeCount = 2
)

// hashSeeds keep a member from choosing IDs or accounts that collide in a table.
// They affect memory layout only: no result depends on the order of slots.
var hashSeeds = [2]uint64{rand.Uint64() | 1, rand.Uint64() | 1}

// hashID returns a digest's table key, which is never zero, and its shard.
func hashID(digest *types.IDDigest) (key uint32, shard uint8) {
	high, low := bits.Mul64(binary.LittleEndian.Uint64(digest[:])^hashSeeds[0], binary.LittleEndian.Uint64(digest[8:])^hashSeeds[1])
	return uint32((high^low)>>32) | 1, uint8(high ^ low)
}

// hashBalanceIndex returns a table key that is unique to index and never zero.
func hashBalanceIndex(index uint32) uint32 {
	// Each step is a bijection that maps only zero to zero.
	key := (index + 1) * uint32(hashSeeds[0])
	key = (key ^ key>>16) * uint32(hashSeeds[1])
	return (key ^ key>>15) * 0x9e3779b1
}

// hashTable maps uniformly distributed nonzero keys to values, by linear probing.
// A key may occur more than once. Unlike a Go map, it needs 8 bytes per slot for
// any key size, and lets a caller overlap the cache misses of many lookups.
type hashTable struct {
	// slots hold key<<32 | value, or zero.
	slots []uint64
	count int
}

func newHashTable(slotCount int) hashTable { return reuseHashTable(hashTable{}, slotCount) }

// reuseHashTable returns an empty table, which may have the memory of spare.
func reuseHashTable(spare hashTable, slotCount int) hashTable {
	slots := reuseBuffer(spare.slots, max(slotCount, minTableSlots))
	// A new page that is read before it is written faults twice, and flushes other cores' TLBs.
	clear(slots)
	return hashTable{slots: slots}
}

func (t *hashTable) getFirstSlot(key uint32) int {
	return int(uint64(key) * uint64(len(t.slots)) >> 32)
}

// appendSlotAddresses appends the cache lines that a lookup of key is likely to probe.
func (t *hashTable) appendSlotAddresses(addresses cacheline.Addresses, key uint32) cacheline.Addresses {
	return cacheline.AppendPair(addresses, t.slots, t.getFirstSlot(key), typicalProbeCount)
}

// findSlot returns the slot with key whose value isMatch accepts, or else the
// empty slot for key. A nil isMatch accepts any value. The table must have slots.
func (t *hashTable) findSlot(key uint32, isMatch func(value uint32) bool) *uint64 {
	for index := t.getFirstSlot(key); ; index++ {
		if index == len(t.slots) {
			index = 0
		}
		if slot := t.slots[index]; slot == 0 || (uint32(slot>>32) == key && (isMatch == nil || isMatch(uint32(slot)))) {
			return &t.slots[index]
		}
	}
}

func (t *hashTable) findValue(key uint32, isMatch func(value uint32) bool) (uint32, bool) {
	if t.count == 0 {
		return 0, false
	}
	slot := *t.findSlot(key, isMatch)
	return uint32(slot), slot != 0
}

// setSlot writes to a slot that findSlot returned while the table was not full.
func (t *hashTable) setSlot(slot *uint64, key, value uint32) {
	if *slot == 0 {
		t.count++
	}
	*slot = uint64(key)<<32 | uint64(value)
}

func (t *hashTable) isFull() bool { return 4*t.count >= 3*len(t.slots) }

func matchNothing(uint32) bool { return false }

// reserveSlot doubles the table if it is full.
func (t *hashTable) reserveSlot() {
	if t.isFull() {
		t.doubleSlots()
	}
}

func (t *hashTable) doubleSlots() {
	previous := *t
	*t = newHashTable(2 * len(previous.slots))
	for _, slot := range previous.slots {
		if slot != 0 {
			*t.findSlot(uint32(slot>>32), matchNothing) = slot
		}
	}
	t.count = previous.count
}

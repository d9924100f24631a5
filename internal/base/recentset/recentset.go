// Package recentset remembers byte strings in a fixed amount of memory. It can forget any of them,
// and has about one false positive in two billion.
package recentset

import (
	"hash/maphash"
	"sync/atomic"
)

// Set keeps a fingerprint of each string until another one takes its slot. It is safe for concurrent use.
type Set struct {
	seed  maphash.Seed
	slots []atomic.Uint32
}

// Entry stands for one string, whether or not the set has it. The zero value is never in a set.
type Entry struct {
	slot        *atomic.Uint32
	fingerprint uint32
}

// New returns an empty set that takes 4 bytes for each of slotCount, which must be positive.
func New(slotCount int) *Set {
	return &Set{seed: maphash.MakeSeed(), slots: make([]atomic.Uint32, slotCount)}
}

// Locate returns the entry of data.
func (s *Set) Locate(data []byte) Entry {
	hash := maphash.Bytes(s.seed, data)
	return Entry{slot: &s.slots[uint32(hash)%uint32(len(s.slots))], fingerprint: uint32(hash>>32) | 1}
}

// IsPresent reports whether the set has the string.
func (e Entry) IsPresent() bool { return e.slot != nil && e.slot.Load() == e.fingerprint }

// SetPresent adds or removes the string.
func (e Entry) SetPresent(isPresent bool) {
	if e.slot != nil && isPresent {
		e.slot.Store(e.fingerprint)
	} else if e.IsPresent() {
		e.slot.CompareAndSwap(e.fingerprint, 0)
	}
}

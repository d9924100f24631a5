package ledger

import (
	"encoding/binary"

	"marlowe.example/marrow/internal/base/cacheline"
	"marlowe.example/marrow/types"
)

const entriesPerBucket = 10

// idBucket is one cache line. An entry is free unless the window has its sequence number, so expiry writes nothing.
type idBucket struct {
	// tags has the low 16 bits of each entry's key.
	tags [2 * entriesPerBucket]byte
	// overflow is the sequence number of the newest ID that found the bucket full, and went to a later one.
	overflow  uint32
	sequences [entriesPerBucket]uint32
}

// mayHaveTag has no false negatives, and no branch.
func (b *idBucket) mayHaveTag(tag uint16) bool {
	const lowBits, highBits = 0x0001_0001_0001_0001, 0x8000_8000_8000_8000
	pattern := uint64(tag) * lowBits
	first := binary.LittleEndian.Uint64(b.tags[:]) ^ pattern
	second := binary.LittleEndian.Uint64(b.tags[8:]) ^ pattern
	third := binary.LittleEndian.Uint64(b.tags[12:]) ^ pattern
	return ((first-lowBits)&^first|(second-lowBits)&^second|(third-lowBits)&^third)&highBits != 0
}

// findEntry returns the index of the entry for digest, and its block, or nil.
func (b *idBucket) findEntry(window *idWindow, digest *types.IDDigest, tag uint16) (int, *idBlock) {
	for index, sequence := range &b.sequences {
		if binary.LittleEndian.Uint16(b.tags[2*index:]) == tag && window.hasSequence(sequence) {
			if other, block := window.locateID(sequence); *other == *digest {
				return index, block
			}
		}
	}
	return 0, nil
}

// idEntry is a digest's table key and its sequence number.
type idEntry struct{ key, sequence uint32 }

// idShard is a hash table from digests to their latest sequence numbers. It probes consecutive buckets.
type idShard struct {
	buckets []idBucket
	// builtSequence is the window's endSequence when buckets was allocated.
	builtSequence uint32
}

func newIDShard(window *idWindow, bucketCount int) idShard {
	empty := idBucket{overflow: window.firstSequence - 1}
	for index := range empty.sequences {
		empty.sequences[index] = empty.overflow
	}
	buckets := make([]idBucket, bucketCount)
	for index := range buckets {
		buckets[index] = empty
	}
	return idShard{buckets: buckets, builtSequence: window.endSequence}
}

func (s *idShard) getFirstBucket(key uint32) int {
	return int(uint64(key) * uint64(len(s.buckets)) >> 32)
}

func (s *idShard) getNextBucket(index int) int {
	if index+1 == len(s.buckets) {
		return 0
	}
	return index + 1
}

// appendAddresses appends the cache lines that a lookup of key is likely to probe.
func (s *idShard) appendAddresses(addresses cacheline.Addresses, key uint32) cacheline.Addresses {
	return cacheline.AppendPair(addresses, s.buckets, s.getFirstBucket(key), 1)
}

// findHeight returns the height of the latest block with digest, or 0.
func (s *idShard) findHeight(window *idWindow, digest *types.IDDigest, key uint32) uint64 {
	index := s.getFirstBucket(key)
	for range s.buckets {
		bucket := &s.buckets[index]
		if bucket.mayHaveTag(uint16(key)) {
			if _, block := bucket.findEntry(window, digest, uint16(key)); block != nil {
				return block.height
			}
		}
		if !window.hasSequence(bucket.overflow) {
			break
		}
		index = s.getNextBucket(index)
	}
	return 0
}

// insertEntry returns false if the shard is full. An earlier entry of the same digest may stay in a later bucket,
// where no lookup reaches it. So entry must be the newest of its digest, unless no ID of the shard has expired.
func (s *idShard) insertEntry(window *idWindow, entry idEntry) bool {
	index, tag := s.getFirstBucket(entry.key), uint16(entry.key)
	for range s.buckets {
		bucket := &s.buckets[index]
		if bucket.mayHaveTag(tag) {
			digest, _ := window.locateID(entry.sequence)
			if position, block := bucket.findEntry(window, digest, tag); block != nil {
				bucket.sequences[position] = window.selectNewer(bucket.sequences[position], entry.sequence)
				return true
			}
		}
		for position, sequence := range &bucket.sequences {
			if !window.hasSequence(sequence) {
				binary.LittleEndian.PutUint16(bucket.tags[2*position:], tag)
				bucket.sequences[position] = entry.sequence
				return true
			}
		}
		bucket.overflow, index = window.selectNewer(bucket.overflow, entry.sequence), s.getNextBucket(index)
	}
	return false
}

// insertEntries returns those of entries that it has not inserted because the shard is full.
func (s *idShard) insertEntries(window *idWindow, entries []idEntry) []idEntry {
	addresses := make(cacheline.Addresses, 0, 2*prefetchItems)
	for position, entry := range entries {
		if position%prefetchItems == 0 {
			for _, next := range entries[position:min(position+prefetchItems, len(entries))] {
				addresses = s.appendAddresses(addresses, next.key)
			}
			addresses = addresses.Prefetch()
		}
		if !s.insertEntry(window, entry) {
			return entries[position:]
		}
	}
	return nil
}

// listEntries returns the entries that the window has. A bucket lacks their keys, so it reads their digests.
func (s *idShard) listEntries(window *idWindow) []idEntry {
	entries := make([]idEntry, 0, len(s.buckets)*entriesPerBucket)
	for index := range s.buckets {
		for _, sequence := range &s.buckets[index].sequences {
			if window.hasSequence(sequence) {
				entries = append(entries, idEntry{sequence: sequence})
			}
		}
	}
	var digests [prefetchItems]*types.IDDigest
	for remaining := entries; len(remaining) > 0; {
		group := remaining[:min(len(remaining), prefetchItems)]
		for position, entry := range group {
			digests[position], _ = window.locateID(entry.sequence)
		}
		for position := range group {
			group[position].key, _ = hashID(digests[position])
		}
		remaining = remaining[len(group):]
	}
	return entries
}

// resize moves the entries to at least bucketCount new buckets.
func (s *idShard) resize(window *idWindow, bucketCount int) {
	entries := s.listEntries(window)
	*s = newIDShard(window, max(bucketCount, len(entries)/idsPerBucket+1))
	s.insertEntries(window, entries)
}

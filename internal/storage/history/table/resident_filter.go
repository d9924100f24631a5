package table

import (
	"slices"

	"marlowe.example/marrow/internal/base/cacheline"
)

const (
	// keysPerPrefetch lookups overlap their cache misses.
	keysPerPrefetch = 64
	// PreciseBitsPerKey gives about one false positive in 10,000, and CompactBitsPerKey one in 200.
	PreciseBitsPerKey, CompactBitsPerKey = 24, 12
	wordsPerBlock                        = 8
	// recordsPerYield take a few milliseconds.
	recordsPerYield = 1 << 18
	// spreadFactor is odd, so a product with it has a different value for each key.
	spreadFactor = 0x9e3779b97f4a7c15
)

// ResidentFilter is a Bloom filter in memory for the uniformly distributed keys of a prefix. A key has one bit
// in each word of one cache line.
type ResidentFilter struct {
	prefix Prefix
	blocks [][wordsPerBlock]uint64
}

func newResidentFilter(prefix Prefix, keyCount, bitsPerKey uint64) *ResidentFilter {
	return &ResidentFilter{prefix, make([][wordsPerBlock]uint64, keyCount*bitsPerKey/(64*wordsPerBlock)+1)}
}

// BuildResidentFilter reads all records of hashed. It calls yield between its steps.
func (r Reader) BuildResidentFilter(
	hashed *Hashed, bitsPerKey uint64, yield func() error,
) (_ *ResidentFilter, err error) {
	filter := newResidentFilter(hashed.Prefix, hashed.RecordCount, bitsPerKey)
	input := r.NewHashedInput(hashed, hashed.Prefix.FirstKey)
	var records []Record
	var readCount int
	for step := range splitPrefix(hashed.Prefix, hashed.RecordCount) {
		if records, err = input.AppendThrough(records[:0], step.Keys().Last); err != nil {
			return nil, err
		}
		for _, record := range records {
			block, selectors := filter.locateBlock(record.Key)
			for index := range block {
				block[index], selectors = block[index]|1<<(selectors&63), selectors>>6
			}
		}
		if readCount += len(records); readCount >= recordsPerYield {
			if readCount, err = 0, yield(); err != nil {
				return nil, err
			}
		}
	}
	return filter, nil
}

// locateBlock returns the block of key, and six bits per word that select the key's bit.
func (f *ResidentFilter) locateBlock(key uint64) (block *[wordsPerBlock]uint64, selectors uint64) {
	return &f.blocks[f.prefix.scaleKey(key, uint64(len(f.blocks)))], key * spreadFactor >> (64 - 6*wordsPerBlock)
}

// AppendCandidates appends those of records for whose keys MayContain is true.
func (f *ResidentFilter) AppendCandidates(candidates, records []Record) []Record {
	addresses := make(cacheline.Addresses, 0, keysPerPrefetch)
	for group := range slices.Chunk(records, keysPerPrefetch) {
		for _, record := range group {
			block, _ := f.locateBlock(record.Key)
			addresses = cacheline.Append(addresses, block)
		}
		addresses = addresses.Prefetch()
		for _, record := range group {
			if f.MayContain(record.Key) {
				candidates = append(candidates, record)
			}
		}
	}
	return candidates
}

// MayContain returns false only if no record has key.
func (f *ResidentFilter) MayContain(key uint64) bool {
	block, selectors := f.locateBlock(key)
	// The first half excludes over 99% of the absent keys, so its branch is predictable.
	return hasSelectedBits((*[4]uint64)(block[:]), selectors) && hasSelectedBits((*[4]uint64)(block[4:]), selectors>>24)
}

func hasSelectedBits(words *[4]uint64, selectors uint64) bool {
	return words[0]>>(selectors&63)&(words[1]>>(selectors>>6&63))&
		(words[2]>>(selectors>>12&63))&(words[3]>>(selectors>>18&63))&1 != 0
}

package table

import (
	"math/bits"
	"slices"
)

const (
	maxInsertionSortRecords = 24
	maxRadixBits            = 11
)

// Sorter sorts records by key and reuses its buffers. The zero value is ready.
type Sorter struct {
	scratch []Record
	offsets []uint32
}

// SortStable sorts records by the key bits above the lowest ignoredBits, which
// must already ascend among records whose other bits are equal. It is a radix
// sort over only the bits that differ. It overwrites records, and the result is
// valid until the next call.
func (s *Sorter) SortStable(records []Record, ignoredBits int) []Record {
	if len(records) <= maxInsertionSortRecords {
		sortByInsertion(records)
		return records
	}
	var differing uint64
	for _, record := range records {
		differing |= record.Key ^ records[0].Key
	}
	differing = differing >> ignoredBits << ignoredBits
	maxDigitBits := min(bits.Len(uint(len(records))), maxRadixBits)
	destination := s.growScratch(len(records))
	for differing != 0 {
		shift := bits.TrailingZeros64(differing)
		width := bits.Len64(differing >> shift)
		passCount := (width + maxDigitBits - 1) / maxDigitBits
		digitBits := (width + passCount - 1) / passCount
		s.sortByDigit(destination, records, shift, digitBits)
		records, destination = destination, records
		differing &^= (1<<digitBits - 1) << shift
	}
	return records
}

// SortUniform sorts records whose keys are uniformly distributed in prefix. The result
// is valid until the next call.
func (s *Sorter) SortUniform(records []Record, prefix Prefix) []Record {
	sorted := s.growScratch(len(records))
	digitBits := bits.Len(uint(len(records))) + 1
	s.sortByDigit(sorted, records, max(64-int(prefix.Bits)-digitBits, 0), digitBits)
	sortByInsertion(sorted)
	return sorted
}

func (s *Sorter) growScratch(count int) []Record {
	s.scratch = slices.Grow(s.scratch[:0], count)[:count]
	return s.scratch
}

// sortByDigit is a stable counting sort from source to destination.
func (s *Sorter) sortByDigit(destination, source []Record, shift, digitBits int) {
	s.offsets = slices.Grow(s.offsets[:0], 1<<digitBits)[:1<<digitBits]
	offsets, mask := s.offsets, uint64(1)<<digitBits-1
	clear(offsets)
	for _, record := range source {
		offsets[record.Key>>(shift&63)&mask]++
	}
	var total uint32
	for digit, count := range offsets {
		offsets[digit], total = total, total+count
	}
	for _, record := range source {
		offset := &offsets[record.Key>>(shift&63)&mask]
		destination[*offset] = record
		*offset++
	}
}

func sortByInsertion(records []Record) {
	for index, record := range records {
		for ; index > 0 && records[index-1].Key > record.Key; index-- {
			records[index] = records[index-1]
		}
		records[index] = record
	}
}

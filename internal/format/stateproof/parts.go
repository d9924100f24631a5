package stateproof

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"sort"

	"marlowe.example/marrow/types"
)

// Under Rules.HasSectionParts, the records of a stripe or of a block's deltas are divided into parts, one for each
// range of pages. The state root has the hash of a directory of those parts, so a proof needs only the parts
// with its pages.
const (
	// rangeBits limits the pages of each array to 1<<rangeBits ranges.
	rangeBits = 7
	// directoryEntryBytes is the size of a part's first page index, size and hash.
	directoryEntryBytes = 4 + 4 + sha256.Size
)

// RecordLayout describes records that start with a big-endian 32-bit index.
type RecordLayout struct {
	sizeBytes int
	// pageShift converts the index of a record to that of its page.
	pageShift uint
}

// The layouts of a block's deltas, and of the page hashes of a stripe.
var (
	DeltaRecords  = RecordLayout{sizeBytes: DeltaBytes, pageShift: valueIndexBits}
	StripeRecords = RecordLayout{sizeBytes: StripeRecordBytes}
)

// locateRecord returns the array of the record's page, and the page's offset in it. No proof has pages
// of RecordArray, so they all count as its first.
func (l RecordLayout) locateRecord(record []byte) (array, offset uint32) {
	if array, offset = LocatePage(binary.BigEndian.Uint32(record) >> (l.pageShift & 31)); array == RecordArray {
		offset = 0
	}
	return array, offset
}

// computeRangeShift returns the logarithm of the pages per range, which the highest offset in records determines.
func (l RecordLayout) computeRangeShift(records []byte) uint {
	var offsetBits uint32
	for start := 0; start+l.sizeBytes <= len(records); start += l.sizeBytes {
		_, offset := l.locateRecord(records[start:])
		offsetBits |= offset
	}
	return uint(max(bits.Len32(offsetBits)-rangeBits, 0))
}

// findRange returns the number of the range of record. The numbers ascend with the page indexes.
func (l RecordLayout) findRange(record []byte, rangeShift uint) uint32 {
	array, offset := l.locateRecord(record)
	return (array<<rangeBits | offset>>(rangeShift&31)) % (ArrayCount << rangeBits)
}

// SortDeltas returns a copy of deltas in ascending ranges. The records of one range keep their order.
func SortDeltas(deltas []byte) []byte {
	rangeShift := DeltaRecords.computeRangeShift(deltas)
	var offsets [ArrayCount<<rangeBits + 1]int
	numbers := make([]uint16, len(deltas)/DeltaBytes)
	for position := range numbers {
		numbers[position] = uint16(DeltaRecords.findRange(deltas[position*DeltaBytes:], rangeShift))
		offsets[numbers[position]+1] += DeltaBytes
	}
	for number := 1; number < len(offsets); number++ {
		offsets[number] += offsets[number-1]
	}
	sorted := make([]byte, len(deltas))
	for position, number := range numbers {
		offset := &offsets[number]
		*(*[DeltaBytes]byte)(sorted[*offset:]) = [DeltaBytes]byte(deltas[position*DeltaBytes:])
		*offset += DeltaBytes
	}
	return sorted
}

// Directory lists the parts of a section, by ascending page index.
type Directory []byte

// BuildDirectory returns the directory of records, which must be in ascending ranges.
func (l RecordLayout) BuildDirectory(records []byte) (directory Directory) {
	rangeShift := l.computeRangeShift(records)
	for len(records) >= l.sizeBytes {
		number := l.findRange(records, rangeShift)
		end := l.sizeBytes * sort.Search(len(records)/l.sizeBytes, func(position int) bool {
			return position > 0 && l.findRange(records[position*l.sizeBytes:], rangeShift) != number
		})
		array, offset := l.locateRecord(records)
		hash := sha256.Sum256(records[:end])
		directory = binary.BigEndian.AppendUint32(directory, FirstPages[array]+offset>>rangeShift<<rangeShift)
		directory = append(binary.BigEndian.AppendUint32(directory, uint32(end)), hash[:]...)
		records = records[end:]
	}
	return directory
}

// part locates a part in its section.
type part struct {
	offset, sizeBytes int
	hash              types.Hash
}

func (d Directory) hasArray(expected uint32) bool {
	for ; len(d) >= directoryEntryBytes; d = d[directoryEntryBytes:] {
		if array, _ := LocatePage(binary.BigEndian.Uint32(d)); array == expected {
			return true
		}
	}
	return false
}

// selectParts returns the parts that can have records of the ascending pageIndexes.
func (d Directory) selectParts(pageIndexes []uint32) (parts []part) {
	if !d.hasArray(ReservedArray) {
		start, end := PageSubset{Indexes: pageIndexes}.locateReservedPages()
		pageIndexes = slices.Concat(pageIndexes[:start/PageBytes], pageIndexes[end/PageBytes:])
	}
	for offset := 0; len(d) >= directoryEntryBytes; d = d[directoryEntryBytes:] {
		entry := part{offset: offset, sizeBytes: int(binary.BigEndian.Uint32(d[4:])), hash: types.Hash(d[8:])}
		position, _ := slices.BinarySearch(pageIndexes, binary.BigEndian.Uint32(d))
		next := d[directoryEntryBytes:]
		array, _ := LocatePage(binary.BigEndian.Uint32(d))
		if array != RecordArray && position < len(pageIndexes) && (len(next) == 0 || pageIndexes[position] < binary.BigEndian.Uint32(next)) {
			parts = append(parts, entry)
		}
		offset += entry.sizeBytes
	}
	return parts
}

// BuildExcerpt returns the size of d, d itself, and the parts of records for the ascending pageIndexes.
func (d Directory) BuildExcerpt(records []byte, pageIndexes []uint32) []byte {
	excerpt := append(binary.BigEndian.AppendUint32(nil, uint32(len(d))), d...)
	for _, selected := range d.selectParts(pageIndexes) {
		excerpt = append(excerpt, records[selected.offset:][:selected.sizeBytes]...)
	}
	return excerpt
}

var errSectionMismatch = errors.New("its hash does not match the state root")

// verifyRecords returns records of the section with hash, which include all those of the ascending pageIndexes.
// encoded is an excerpt under Rules.HasSectionParts, and otherwise the whole section.
func verifyRecords(rules *types.Rules, encoded []byte, hash types.Hash, pageIndexes []uint32) ([]byte, error) {
	if !rules.HasSectionParts {
		if sha256.Sum256(encoded) != hash {
			return nil, errSectionMismatch
		}
		return encoded, nil
	}
	if len(encoded) < 4 || uint64(binary.BigEndian.Uint32(encoded)) > uint64(len(encoded)-4) {
		return nil, fmt.Errorf("its %d bytes do not contain a directory", len(encoded))
	}
	directory := Directory(encoded[4:][:binary.BigEndian.Uint32(encoded)])
	if sha256.Sum256(directory) != hash {
		return nil, errSectionMismatch
	}
	records := encoded[4+len(directory):]
	remaining := records
	for _, selected := range directory.selectParts(pageIndexes) {
		if len(remaining) < selected.sizeBytes || sha256.Sum256(remaining[:selected.sizeBytes]) != selected.hash {
			return nil, fmt.Errorf("the part at offset %d does not match the directory", selected.offset)
		}
		remaining = remaining[selected.sizeBytes:]
	}
	if len(remaining) > 0 {
		return nil, fmt.Errorf("%d bytes follow the last part", len(remaining))
	}
	return records, nil
}

// ListStripePages returns those of pageIndexes that belong to stripe.
func ListStripePages(pageIndexes []uint32, stripe uint32) []uint32 {
	isInOtherStripe := func(pageIndex uint32) bool { return pageIndex%StripeCount != stripe }
	return slices.DeleteFunc(slices.Clone(pageIndexes), isInOtherStripe)
}

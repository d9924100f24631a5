package table

import (
	"encoding/binary"
	"fmt"
	"math/bits"
)

const (
	// bucketLoadPercent leaves enough slack that fewer than one bucket in 10,000 overflows
	// beyond the next page, which the same read fetches.
	bucketLoadPercent = 90
	// recordsPerMergeStep keeps the working set of a merge in the L2 cache.
	recordsPerMergeStep = 2048
)

// Merge describes the content of a new Hashed extent.
type Merge struct {
	// Inputs start at Prefix.FirstKey. Their records beyond Prefix are not consumed.
	Inputs []Input
	Prefix Prefix
	// RecordCount estimates the total over Inputs, and Values contains their values.
	RecordCount uint64
	Values      ValueBounds
	HasFilter   bool
}

// planHashed selects the shortest records whose key distances can span two buckets.
func planHashed(merge *Merge) Hashed {
	hashed := Hashed{Prefix: merge.Prefix, Values: merge.Values}
	for recordBytes := 1; ; recordBytes++ {
		p := newPacking(merge.Values, recordBytes)
		hashed.BucketCount = merge.RecordCount*100/uint64(p.getRecordsPerPage()*bucketLoadPercent) + 1
		bucketSpan := (merge.Prefix.Keys().Last - merge.Prefix.FirstKey) / hashed.BucketCount
		if min(bits.Len64(bucketSpan)+1, 64)+merge.Values.countBits() <= 8*recordBytes {
			hashed.RecordBytes = uint8(recordBytes)
			return hashed
		}
	}
}

// WriteHashed merges the inputs into one extent, and omits repeated records. It gathers
// one narrow key range at a time and sorts that by interpolation, so the cost per record
// does not depend on the number of inputs.
func (w *Writer) WriteHashed(merge Merge) (_ Hashed, err error) {
	hashed := planHashed(&merge)
	buckets := bucketWriter{Writer: w, hashed: &hashed, packing: newPacking(hashed.Values, int(hashed.RecordBytes))}
	filter := filterWriter{hashed: &hashed}
	if merge.HasFilter {
		filter.Writer, hashed.Filter = w.reserveExtent(countFilterPages(merge.RecordCount))
	}
	var sorter Sorter
	var records []Record
	for step := range splitPrefix(merge.Prefix, merge.RecordCount) {
		records = records[:0]
		for _, input := range merge.Inputs {
			if records, err = input.AppendThrough(records, step.Keys().Last); err != nil {
				return Hashed{}, err
			}
		}
		sorted := sorter.SortUniform(records, step)
		if buckets.appendRecords(sorted); merge.HasFilter {
			filter.addKeys(sorted)
		}
		if w.err != nil {
			return Hashed{}, w.err
		}
	}
	if hashed.Extent = w.EndExtent(); merge.HasFilter {
		err = filter.finishExtent()
	}
	return hashed, err
}

// splitPrefix yields the ascending parts of prefix that have about recordsPerMergeStep of its records.
func splitPrefix(prefix Prefix, recordCount uint64) func(yield func(Prefix) bool) {
	stepBits := min(bits.Len64(recordCount/recordsPerMergeStep), 64-int(prefix.Bits))
	return func(yield func(Prefix) bool) {
		partBits := prefix.Bits + uint8(stepBits)
		for number := range uint64(1) << stepBits {
			if !yield(Prefix{prefix.FirstKey | number<<(64-partBits), partBits}) {
				return
			}
		}
	}
}

// bucketWriter fills the current extent with ascending records.
type bucketWriter struct {
	*Writer
	hashed  *Hashed
	packing packing
	// firstKey is that of the current page, unless that is empty.
	firstKey uint64
}

// appendRecords takes all records of each of its keys.
func (b *bucketWriter) appendRecords(sorted []Record) {
	p, hashed, page := &b.packing, b.hashed, b.getPage()
	values := hashed.Values
	for index, record := range sorted {
		if index > 0 && sorted[index-1].Key == record.Key && isRepeated(sorted[:index], record) {
			continue
		}
		for bucket := hashed.Prefix.scaleKey(record.Key, hashed.BucketCount); !b.canAppend(record.Key, bucket); {
			b.endPage()
			page = b.getPage()
		}
		if b.length == 0 {
			binary.LittleEndian.PutUint64(page, record.Key)
			b.firstKey, b.length = record.Key, wordBytes
		}
		p.writeRecord(page, b.length, record.Key-b.firstKey, record.Value)
		b.length, values = b.length+p.recordBytes, values.addValue(record.Value)
		hashed.RecordCount++
	}
	if values != hashed.Values && b.err == nil {
		b.err = fmt.Errorf("records have value bounds %+v, expected at most %+v", values, hashed.Values)
	}
}

func (b *bucketWriter) canAppend(key, bucket uint64) bool {
	fits := b.length+b.packing.recordBytes <= payloadBytes && key-b.firstKey <= b.packing.keyMask
	return bucket <= b.pageNumber-b.extentStart && (fits || b.length == 0)
}

// isRepeated reports whether sorted, which ends with the key of record, has record.
func isRepeated(sorted []Record, record Record) bool {
	for index := len(sorted) - 1; index >= 0 && sorted[index].Key == record.Key; index-- {
		if sorted[index].Value == record.Value {
			return true
		}
	}
	return false
}

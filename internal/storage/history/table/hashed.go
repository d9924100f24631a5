package table

import (
	"math"
	"math/bits"

	"marlowe.example/marrow/internal/base/codec"
)

const (
	// meanRecordsPerBucket leaves enough slack that a bucket rarely overflows
	// beyond the next page, which the same read fetches.
	meanRecordsPerBucket = recordsPerPage - 4
	// recordsPerMergeStep keeps the working set of a merge in the L2 cache.
	recordsPerMergeStep = 2048
)

// Hashed describes sorted records with uniformly distributed keys. The key space
// is divided into equal buckets, and bucket n starts in page n or, after an
// overflow, in a later page. A lookup is one read and needs no index in memory.
// Absent keys nearly always end at the filter, which is a thirteenth of the size
// and so stays in the page cache.
type Hashed struct {
	Extent, Filter Extent
	BucketCount    uint64
	RecordCount    uint64
}

// Code defines the binary layout.
func (h *Hashed) Code(c *codec.Coder) {
	h.Extent.Code(c)
	h.Filter.Code(c)
	c.Uint64(&h.BucketCount)
	c.Uint64(&h.RecordCount)
}

// scaleKey maps key to the range from 0 to limit-1, preserving order.
func scaleKey(key, limit uint64) uint64 {
	scaled, _ := bits.Mul64(key, limit)
	return scaled
}

// FindHashed calls visit for each record that has one of keys. resident is empty,
// or the content of hashed.Filter.
func (r Reader) FindHashed(hashed Hashed, resident Filter, keys []uint64, visit func(keyIndex int, value uint64)) error {
	cursor := r.acquireCursor()
	defer cursor.release()
	var matches []Record
	resident.prefetchKeys(keys)
	for keyIndex, key := range keys {
		isCandidate, err := cursor.mayContain(hashed.Filter, resident, key)
		if err != nil {
			return err
		} else if !isCandidate {
			continue
		}
		cursor.reset(hashed.Extent.skipPages(scaleKey(key, hashed.BucketCount)))
		if matches, err = cursor.appendRange(matches[:0], key, key); err != nil {
			return err
		}
		for _, match := range matches {
			visit(keyIndex, match.Value)
		}
	}
	return nil
}

// Input is a source of records.
type Input interface {
	// AppendThrough consumes the records with keys up to maxKey and appends them, in any order.
	AppendThrough(records []Record, maxKey uint64) ([]Record, error)
}

// Merge describes the content of a new Hashed extent.
type Merge struct {
	Inputs []Input
	// RecordCount is the total over Inputs.
	RecordCount uint64
}

// WriteHashed merges the inputs into one extent. It gathers one narrow key range
// at a time and sorts that by interpolation, so the cost per record does not
// depend on the number of inputs.
func (w *Writer) WriteHashed(merge Merge) (hashed Hashed, err error) {
	hashed.BucketCount = merge.RecordCount/meanRecordsPerBucket + 1
	prefixBits := bits.Len64(merge.RecordCount / recordsPerMergeStep)
	var filter filterWriter
	filter.Writer, filter.extent = w.reserveExtent(countFilterPages(merge.RecordCount))
	var sorter Sorter
	var records []Record
	for prefix := range uint64(1) << prefixBits {
		records = records[:0]
		for _, input := range merge.Inputs {
			if records, err = input.AppendThrough(records, prefix<<(64-prefixBits)|math.MaxUint64>>prefixBits); err != nil {
				return Hashed{}, err
			}
		}
		sorted := sorter.sortUniform(records, prefixBits)
		w.appendBuckets(sorted, hashed.BucketCount)
		filter.addKeys(sorted)
		if hashed.RecordCount += uint64(len(sorted)); w.err != nil {
			return Hashed{}, w.err
		}
	}
	hashed.Extent, hashed.Filter = w.EndExtent(), filter.extent
	return hashed, filter.finishExtent()
}

func (w *Writer) appendBuckets(records []Record, bucketCount uint64) {
	for len(records) > 0 {
		pageNumber := w.pageNumber
		count, maxCount := 0, min(len(records), recordsPerPage-w.length/recordBytes)
		for count < maxCount && scaleKey(records[count].Key, bucketCount) <= pageNumber-w.extentStart {
			count++
		}
		w.appendRecords(records[:count])
		if records = records[count:]; len(records) > 0 && w.pageNumber == pageNumber {
			w.endPage()
		}
	}
}

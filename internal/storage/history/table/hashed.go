package table

import (
	"encoding/binary"

	"marlowe.example/marrow/internal/base/codec"
)

// unpackedRecordBytes is the size of a record that an earlier release wrote: a big-endian key and value.
const unpackedRecordBytes = 16

// Hashed describes sorted records with uniformly distributed keys. The keys of Prefix
// are divided into equal buckets, and bucket n starts in page n or, after an
// overflow, in a later page. A lookup is one read and needs no index in memory.
type Hashed struct {
	// Filter is empty, or a stored filter.
	Extent, Filter Extent
	BucketCount    uint64
	RecordCount    uint64
	Prefix         Prefix
	Values         ValueBounds
	// RecordBytes is that of the packing, or 0 for unpacked records.
	RecordBytes uint8
}

// Code defines the binary layout.
func (h *Hashed) Code(c *codec.Coder) {
	h.CodeUnpacked(c)
	h.Prefix.Code(c)
	h.Values.Code(c)
	c.Uint8(&h.RecordBytes)
}

// CodeUnpacked defines the layout of earlier releases, which has only the first fields.
func (h *Hashed) CodeUnpacked(c *codec.Coder) {
	h.Extent.Code(c)
	h.Filter.Code(c)
	c.Uint64(&h.BucketCount)
	c.Uint64(&h.RecordCount)
}

// locateBucket returns the pages from the bucket of key on.
func (h *Hashed) locateBucket(key uint64) Extent {
	return h.Extent.skipPages(h.Prefix.scaleKey(key, h.BucketCount))
}

// FindHashed calls visit with the value of each record that has key, which must have hashed.Prefix.
// With usesFilter it reads the stored filter first, which is an eighth of the size and so more often cached.
func (r Reader) FindHashed(hashed *Hashed, key uint64, usesFilter bool, visit func(value uint64)) error {
	cursor := r.acquireCursor()
	defer cursor.release()
	if usesFilter && hashed.Filter.PageCount > 0 {
		if isCandidate, err := cursor.mayContain(hashed, key); err != nil || !isCandidate {
			return err
		}
	}
	input := newHashedInput(cursor, hashed, key)
	matches, err := input.AppendThrough(make([]Record, 0, 1), key)
	for _, match := range matches {
		visit(match.Value)
	}
	return err
}

// Input is a source of records.
type Input interface {
	// AppendThrough consumes the records with keys up to maxKey and appends them, in any order.
	AppendThrough(records []Record, maxKey uint64) ([]Record, error)
}

// hashedInput reads the records of a Hashed extent in key order.
type hashedInput struct {
	*Cursor
	packing packing
	minKey  uint64
	// offset is that of the next record in the cursor's payload.
	offset int
}

// NewHashedInput returns the records of hashed from minKey on, which must have hashed.Prefix.
func (r Reader) NewHashedInput(hashed *Hashed, minKey uint64) Input {
	return new(newHashedInput(&Cursor{reader: r}, hashed, minKey))
}

func newHashedInput(cursor *Cursor, hashed *Hashed, minKey uint64) hashedInput {
	cursor.reset(hashed.locateBucket(minKey))
	return hashedInput{Cursor: cursor, packing: newPacking(hashed.Values, int(hashed.RecordBytes)), minKey: minKey}
}

// AppendThrough implements Input.
func (h *hashedInput) AppendThrough(records []Record, maxKey uint64) ([]Record, error) {
	for {
		if h.packing.recordBytes == 0 {
			records = h.appendUnpacked(records, maxKey)
		} else if len(h.payload) > 0 {
			records = h.appendPacked(records, maxKey)
		}
		if len(h.payload) > 0 || h.remaining.PageCount == 0 {
			return records, nil
		}
		if err := h.advancePage(); err != nil {
			return nil, err
		}
		h.offset = 0
	}
}

// appendPacked leaves the payload empty unless it has a key above maxKey.
func (h *hashedInput) appendPacked(records []Record, maxKey uint64) []Record {
	page, p := h.payload[:pageBytes], &h.packing
	firstKey := binary.LittleEndian.Uint64(page)
	for offset := max(h.offset, wordBytes); offset+p.recordBytes <= len(h.payload); offset += p.recordBytes {
		if key := firstKey + p.readKeyDistance(page, offset); key > maxKey {
			h.offset = offset
			return records
		} else if key >= h.minKey {
			records = append(records, Record{key, p.readValue(page, offset)})
		}
	}
	h.payload = nil
	return records
}

// appendUnpacked is appendPacked for unpacked records.
func (h *hashedInput) appendUnpacked(records []Record, maxKey uint64) []Record {
	for ; len(h.payload) >= unpackedRecordBytes; h.payload = h.payload[unpackedRecordBytes:] {
		if key := binary.BigEndian.Uint64(h.payload); key > maxKey {
			return records
		} else if key >= h.minKey {
			records = append(records, Record{key, binary.BigEndian.Uint64(h.payload[wordBytes:])})
		}
	}
	h.payload = nil
	return records
}

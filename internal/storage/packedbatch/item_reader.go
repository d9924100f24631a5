package packedbatch

import (
	"encoding/binary"
	"io"
	"slices"

	"marlowe.example/marrow/types"
)

// maxSkippedBytes is the largest distance between two items that one read includes.
const maxSkippedBytes = 4 * pageBytes

// ItemReader reads parts of packed batches, and reuses its buffers. The zero value is ready.
type ItemReader struct {
	directory *Directory
	payload   io.ReaderAt
	ranges    []rowRange
	// offsets has the offset in the payload of each row, as far as they are needed.
	offsets []int
	// pages are the verified bytes of the payload from pagesOffset on.
	pages       []byte
	pagesOffset int
}

// ReadItems is Filter.SelectItems for the batch with directory and payload. It reads and verifies only
// the pages of those items, which alias new memory.
func (r *ItemReader) ReadItems(
	items []types.BlockItem, directory *Directory, payload io.ReaderAt, filter *Filter,
) ([]types.BlockItem, error) {
	r.ranges = directory.selectRows(r.ranges, filter)
	ranges := r.ranges
	if len(ranges) == 0 {
		return items, nil
	}
	r.directory, r.payload, r.pages = directory, payload, r.pages[:0]
	if !r.computeOffsets(ranges[len(ranges)-1].end) {
		return nil, ErrMalformed
	}
	u := unpacker{Directory: directory}
	for index, selected := range ranges {
		// A secondary ID is parsed after its transfer.
		firstRow := selected.first
		for firstRow > 0 && directory.getValue(columnKind, firstRow) == uint32(types.ItemSecondaryID) {
			firstRow--
		}
		var err error
		if u.approvals, err = r.readApprovals(firstRow); err == nil {
			u.data, err = r.readRows(rowRange{firstRow, selected.end}, ranges[index+1:])
		}
		if err != nil {
			return nil, err
		}
		// Earlier items alias the output, so it is never overwritten.
		u.output = slices.Grow(u.output[len(u.output):], len(u.data)+(selected.end-firstRow)*directory.getExpansionBytes())
		items = slices.Grow(items, selected.end-selected.first)
		u.appendRows(firstRow, selected.end)
		expectedCount := len(items) + selected.end - selected.first
		for itemIndex, item := range types.BatchItems(u.output) {
			if firstRow+itemIndex >= selected.first {
				items = append(items, types.BlockItem{RawItem: item, Index: firstRow + itemIndex})
			}
		}
		if u.isMalformed || len(items) != expectedCount {
			return nil, ErrMalformed
		}
	}
	return items, nil
}

// getExpansionBytes returns a little more than what unpacking adds to an average row.
func (d *Directory) getExpansionBytes() int {
	return max(d.batchBytes-d.payloadBytes, 0)/d.rowCount + 8
}

// computeOffsets reports whether the rows before endRow are within the payload.
func (r *ItemReader) computeOffsets(endRow int) bool {
	r.offsets = slices.Grow(r.offsets[:0], endRow+1)[:endRow+1]
	sizes, offset := &r.directory.columns[columnPayloadBytes], 0
	for index := range endRow {
		r.offsets[index] = offset
		offset += int(sizes.getValue(index))
	}
	r.offsets[endRow] = offset
	return offset <= r.directory.payloadBytes
}

// readApprovals returns the approvals section of the row's transaction, unless that starts with the row.
func (r *ItemReader) readApprovals(rowIndex int) ([]byte, error) {
	flags := r.directory.getValue(columnFlags, rowIndex)
	if flags&(flagApprovals|flagFirstItem) != flagApprovals {
		return nil, nil
	}
	for rowIndex > 0 && !r.directory.startsTransaction(rowIndex) {
		rowIndex--
	}
	data, err := r.readRows(rowRange{rowIndex, rowIndex + 1}, nil)
	_, approvals := (&input{data: data}).readEnvelope(flags)
	return slices.Clone(approvals), err
}

// readRows returns the payload of rows, which is valid until the next call. The same read
// fetches those of the later ranges that follow closely.
func (r *ItemReader) readRows(rows rowRange, later []rowRange) ([]byte, error) {
	start, end := r.offsets[rows.first], r.offsets[rows.end]
	if start < r.pagesOffset || end > r.pagesOffset+len(r.pages) {
		readEnd := end
		for ; len(later) > 0 && r.offsets[later[0].first]-readEnd <= maxSkippedBytes; later = later[1:] {
			readEnd = r.offsets[later[0].end]
		}
		if err := r.loadPages(start/pageBytes, countPages(readEnd)); err != nil {
			r.pages = r.pages[:0]
			return nil, err
		}
	}
	return r.pages[start-r.pagesOffset : end-r.pagesOffset], nil
}

func (r *ItemReader) loadPages(firstPage, endPage int) error {
	r.pagesOffset = firstPage * pageBytes
	sizeBytes := min(endPage*pageBytes, r.directory.payloadBytes) - r.pagesOffset
	r.pages = slices.Grow(r.pages[:0], sizeBytes)[:sizeBytes]
	if count, err := r.payload.ReadAt(r.pages, int64(r.pagesOffset)); count < sizeBytes {
		return err
	}
	checksums := r.directory.pageChecksums[4*firstPage:]
	for page := range slices.Chunk(r.pages, pageBytes) {
		if ComputeChecksum(page) != binary.LittleEndian.Uint32(checksums) {
			return ErrMalformed
		}
		checksums = checksums[4:]
	}
	return nil
}

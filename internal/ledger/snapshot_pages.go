package ledger

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"math/bits"

	"marlowe.example/marrow/internal/base/parallel"
	"marlowe.example/marrow/internal/format/stateproof"
)

// In a snapshot, a page is a 0 byte if it is all zero, and otherwise a 1 byte and its contents. Under
// Rules.HasSectionParts the contents are packed: each group of values has one byte with the size of
// its largest value, and then the values in that many bytes each, little-endian.
const (
	valuesPerGroup = 32
	groupBytes     = 8 * valuesPerGroup
	// maxPackedPageBytes includes 8 bytes of slack, because each value is stored and loaded as a whole word.
	maxPackedPageBytes = 1 + balancesPerPage/valuesPerGroup*(1+groupBytes) + 8
	// typicalPackedPageBytes is the mean of a page of balances and one of entry counts.
	typicalPackedPageBytes = 3 * balancesPerPage
	// pagesPerCopy bounds for how long the writer of a snapshot blocks a flush.
	pagesPerCopy = 64
)

// iteratePages yields the first pageCount pages of array as they were at s.Height. The table is not copied for
// a snapshot: this undoes the later blocks in a copy of a few pages at a time.
func (s *Snapshot) iteratePages(array *pageArray, pageCount uint32) iter.Seq[*page] {
	return func(yield func(*page) bool) {
		copies, undone := make([]page, min(pageCount, pagesPerCopy)), s.lastFlush
		laterDeltas := make([]deltaList, pageCount/pagesPerCopy+1)
		for first := uint32(0); first < pageCount; first += pagesPerCopy {
			copies = copies[:min(pageCount-first, pagesPerCopy)]
			for newest := s.copyPages(copies, array, first); undone != newest; {
				undone = undone.next
				distributeDeltas(laterDeltas, undone.deltas, array.firstPage, first, pageCount)
			}
			deltas := laterDeltas[first/pagesPerCopy]
			for position := range deltas.countRecords() {
				index, delta := deltas.getRecord(position)
				copies[index/balancesPerPage%pagesPerCopy].addDelta(index, -delta)
			}
			laterDeltas[first/pagesPerCopy] = nil
			for offset := range copies {
				if !yield(&copies[offset]) {
					return
				}
			}
		}
	}
}

func (s *Snapshot) writeSparsePages(writer *snapshotWriter, buffer *[maxPackedPageBytes]byte) {
	for position, array := range s.balances.listSparseArrays() {
		pageIndex := array.firstPage
		for p := range s.iteratePages(array, s.sparsePageCounts[position]) {
			if *p != zeroChunk[0] {
				writer.writeBytes(binary.BigEndian.AppendUint32(nil, pageIndex))
				writer.writeBytes(encodePage(buffer, p, true))
			}
			pageIndex++
		}
	}
}

// copyPages fills copies from the offset first of array on, and returns the last block that they include.
func (s *Snapshot) copyPages(copies []page, array *pageArray, first uint32) *flushRecord {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for offset := range copies {
		copies[offset] = *array.getPage(first + uint32(offset))
	}
	return s.balances.lastFlush
}

// distributeDeltas appends each record whose page has an offset from first up to end to the list for its copy.
func distributeDeltas(lists []deltaList, deltas deltaList, firstPage, first, end uint32) {
	for ; len(deltas) > 0; deltas = deltas[deltaBytes:] {
		if offset := binary.BigEndian.Uint32(deltas)/balancesPerPage - firstPage; first <= offset && offset < end {
			lists[offset/pagesPerCopy] = append(lists[offset/pagesPerCopy], deltas[:deltaBytes]...)
		}
	}
}

// encodePage returns the encoding of p, in buffer.
func encodePage(buffer *[maxPackedPageBytes]byte, p *page, isPacked bool) []byte {
	if *p == zeroChunk[0] {
		return append(buffer[:0], 0)
	}
	if buffer[0] = 1; !isPacked {
		return append(buffer[:1], p[:]...)
	}
	end := 1
	for start := 0; start < len(p); start += groupBytes {
		group := (*[groupBytes]byte)(p[start:])
		var union uint64
		for offset := 0; offset < groupBytes; offset += 16 {
			union |= binary.LittleEndian.Uint64(group[offset:]) | binary.LittleEndian.Uint64(group[offset+8:])
		}
		width, packed := measureValue(bits.ReverseBytes64(union)), (*[groupBytes + 8]byte)(buffer[end+1:])
		for offset, position := 0, uint8(0); offset < groupBytes; offset, position = offset+8, position+width {
			binary.LittleEndian.PutUint64(packed[position:], binary.BigEndian.Uint64(group[offset:]))
		}
		buffer[end] = width
		end += 1 + valuesPerGroup*int(width)
	}
	return buffer[:end]
}

// measureValue returns the size of value in bytes.
func measureValue(value uint64) uint8 { return uint8((bits.Len64(value) + 7) / 8) }

func readBalances(source io.Reader, registry *Registry) (*balanceTable, error) {
	balances := newBalanceTable()
	balances.grow(registry.balanceCount)
	bufferBytes := min(maxSnapshotIOBytes, int(balances.arrays[0].countPages())*stateproof.PageBytes)
	reader := pageReader{Reader: bufio.NewReaderSize(source, bufferBytes), isPacked: registry.Rules().HasSectionParts}
	for _, array := range balances.listArrays(registry.Rules()) {
		for offset := range array.countPages() {
			if err := reader.readPage(array, offset); err != nil {
				return nil, fmt.Errorf("page %d: %w", array.firstPage+offset, err)
			}
		}
	}
	if registry.Rules().HasOpenPayments {
		return balances, reader.readSparsePages(balances, registry.balanceCount)
	}
	return balances, checkEnd(reader)
}

// readSparsePages reads to the end of the snapshot.
func (r *pageReader) readSparsePages(balances *balanceTable, balanceCount uint32) error {
	for minIndex := stateproof.FirstPages[stateproof.RecordArray]; ; {
		var pageIndex uint32
		if err := binary.Read(r, binary.BigEndian, &pageIndex); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("data follows the last part: %w", err)
		}
		if pageIndex < minIndex || pageIndex >= stateproof.FirstCountPage || !hasIndex(pageIndex*balancesPerPage, balanceCount) {
			return fmt.Errorf("data follows the last part: page %d is out of order or does not exist", pageIndex)
		}
		balances.growToPage(pageIndex)
		if err := r.readPage(balances.locatePage(pageIndex)); err != nil {
			return fmt.Errorf("page %d: %w", pageIndex, err)
		}
		minIndex = pageIndex + 1
	}
}

// checkEnd returns an error unless source has no more bytes.
func checkEnd(source io.Reader) error {
	switch _, err := io.ReadFull(source, make([]byte, 1)); {
	case err == nil:
		return errors.New("data follows the last part")
	case !errors.Is(err, io.EOF):
		return err
	}
	return nil
}

type pageReader struct {
	*bufio.Reader
	isPacked bool
	// spareChunks are allocated and unused, and usedCount are in arrays.
	spareChunks []*chunk
	usedCount   int
}

// takeChunk allocates chunks in growing batches, on all cores.
func (r *pageReader) takeChunk() *chunk {
	const maxBatchSize, chunksPerTask = 512, 32
	if len(r.spareChunks) == 0 {
		r.spareChunks = make([]*chunk, min(r.usedCount/8+1, maxBatchSize))
		parallel.ForChunks(r.spareChunks, chunksPerTask, func(task []*chunk) {
			for index := range task {
				task[index] = new(chunk)
				for offset := range task[index] {
					touchMemory(task[index][offset][:])
				}
			}
		})
	}
	taken := r.spareChunks[0]
	r.spareChunks, r.usedCount = r.spareChunks[1:], r.usedCount+1
	return taken
}

func (r *pageReader) readPage(array *pageArray, offset uint32) error {
	if marker, err := r.ReadByte(); err != nil || marker == 0 {
		return err
	} else if marker > 1 {
		return fmt.Errorf("marker is %d, expected 0 or 1", marker)
	}
	if !array.isAllocated(offset) {
		array.chunks[offset/pagesPerChunk] = r.takeChunk()
	}
	if r.isPacked {
		return readPackedPage(r.Reader, array.editPage(offset))
	}
	_, err := io.ReadFull(r, array.editPage(offset)[:])
	return err
}

func readPackedPage(reader *bufio.Reader, p *page) error {
	var packed [groupBytes + 8]byte
	for start := 0; start < len(p); start += groupBytes {
		width, err := reader.ReadByte()
		if err != nil {
			return err
		} else if width > 8 {
			return fmt.Errorf("a group has values of %d bytes, the limit is 8", width)
		}
		encoded, err := reader.Peek(valuesPerGroup * int(width))
		if err != nil {
			return err
		}
		_, _ = reader.Discard(copy(packed[:], encoded)) // These bytes are buffered.
		group, mask := (*[groupBytes]byte)(p[start:]), uint64(1)<<(8*width)-1
		for offset, position := 0, uint8(0); offset < groupBytes; offset, position = offset+8, position+width {
			binary.BigEndian.PutUint64(group[offset:], binary.LittleEndian.Uint64(packed[position:])&mask)
		}
	}
	return nil
}

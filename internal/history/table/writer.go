package table

import (
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// stepsPerWriteback bounds the dirty pages of a file to 2 MiB, so that its final
// fsync does not delay an fsync on the voting path.
const stepsPerWriteback = 8

// Writer writes the extents of a new file. After its first error it discards
// all input, and Close returns that error.
type Writer struct {
	file                     vfs.File
	fileID                   uint64
	yield                    func() error
	buffer                   []byte
	bufferedBytes, stepCount int
	// pageNumber is the page being filled, and length is its payload so far.
	pageNumber  uint32
	length      int
	extentStart uint32
	err         error
}

// NewWriter returns a Writer that owns file. It calls yield between steps, and
// stops if yield returns an error.
func NewWriter(file vfs.File, fileID uint64, yield func() error) *Writer {
	return &Writer{file: file, fileID: fileID, yield: yield, buffer: make([]byte, pagesPerStep*pageBytes)}
}

// reserveExtent skips pageCount pages between two extents, and returns them with
// a Writer that fills them.
func (w *Writer) reserveExtent(pageCount uint32) (*Writer, Extent) {
	w.flushBuffer()
	reserved := *w
	reserved.buffer = make([]byte, min(pageCount, pagesPerStep)*pageBytes)
	w.pageNumber += pageCount
	return &reserved, w.EndExtent()
}

func (w *Writer) getPage() []byte { return w.buffer[w.bufferedBytes:][:pageBytes] }

func (w *Writer) endPage() {
	sealPage(w.getPage(), w.fileID, w.pageNumber, w.length)
	w.pageNumber, w.length = w.pageNumber+1, 0
	if w.bufferedBytes += pageBytes; w.bufferedBytes < len(w.buffer) {
		return
	}
	w.flushBuffer()
	if w.stepCount++; w.err == nil && w.stepCount%stepsPerWriteback == 0 {
		_, w.err = w.file.SyncTo(int64(w.pageNumber) * pageBytes)
	}
	if w.err == nil {
		w.err = w.yield()
	}
}

func (w *Writer) flushBuffer() {
	if w.err == nil && w.bufferedBytes > 0 {
		_, w.err = w.file.WriteAt(w.buffer[:w.bufferedBytes], int64(w.pageNumber)*pageBytes-int64(w.bufferedBytes))
	}
	w.bufferedBytes = 0
}

// AppendRecords adds records to the current extent, whose keys must ascend.
func (w *Writer) AppendRecords(records []Record) {
	for len(records) > 0 {
		free := w.getPage()[w.length:payloadBytes]
		count := min(len(records), len(free)/recordBytes)
		for _, record := range records[:count] {
			binary.BigEndian.PutUint64(free[8:], record.Value)
			binary.BigEndian.PutUint64(free, record.Key)
			free = free[recordBytes:]
		}
		records = records[count:]
		if w.length += count * recordBytes; w.length == payloadBytes {
			w.endPage()
		}
	}
}

// EndExtent returns the pages that were added since the previous extent.
func (w *Writer) EndExtent() Extent {
	if w.length > 0 {
		w.endPage()
	}
	extent := Extent{w.extentStart, w.pageNumber - w.extentStart}
	w.extentStart = w.pageNumber
	return extent
}

// WriteBytes writes data as one extent.
func (w *Writer) WriteBytes(data []byte) Extent {
	for len(data) > 0 {
		w.length = copy(w.getPage()[:payloadBytes], data)
		data = data[w.length:]
		w.endPage()
	}
	return w.EndExtent()
}

// Close makes the finished extents durable and closes the file.
func (w *Writer) Close() error {
	w.flushBuffer()
	if w.err == nil {
		w.err = w.file.Sync()
	}
	return errors.Join(w.err, w.file.Close())
}

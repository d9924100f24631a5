package table

import "io"

// initialBufferPages is the first size of a buffer, which grows to pagesPerStep. Most tables are small.
const initialBufferPages = 8

// Writer writes the extents of a new table. After its first error it discards
// all input, and Flush returns that error.
type Writer struct {
	file          io.WriterAt
	fileID        uint64
	yield         func() error
	buffer        []byte
	bufferedBytes int
	// pageNumber is the page being filled, and length is its payload so far.
	pageNumber  uint64
	length      int
	extentStart uint64
	err         error
}

// NewWriter returns a Writer that calls yield between steps, and stops if that
// fails. Only WriteHashed writes to file out of order.
func NewWriter(file io.WriterAt, fileID uint64, yield func() error) *Writer {
	return &Writer{file: file, fileID: fileID, yield: yield, buffer: make([]byte, initialBufferPages*pageBytes)}
}

// reserveExtent skips pageCount pages between two extents, and returns them with
// a Writer that fills them.
func (w *Writer) reserveExtent(pageCount uint64) (*Writer, Extent) {
	w.flushBuffer()
	reserved := *w
	reserved.buffer = make([]byte, initialBufferPages*pageBytes)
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
	if len(w.buffer) < pagesPerStep*pageBytes {
		w.buffer = append(w.buffer, make([]byte, min(3*len(w.buffer), pagesPerStep*pageBytes-len(w.buffer)))...)
		return
	}
	w.flushBuffer()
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

// Flush writes the finished extents, and returns the table's page count.
func (w *Writer) Flush() (pageCount uint64, _ error) {
	w.flushBuffer()
	return w.pageNumber, w.err
}

// Err returns the first error.
func (w *Writer) Err() error { return w.err }

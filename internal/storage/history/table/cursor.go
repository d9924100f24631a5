package table

import (
	"slices"
	"sync"
)

// firstReadPages has a bucket of a Hashed extent, and its overflow.
const firstReadPages = 2

// Cursor reads an extent from front to back. It starts with a small read and
// doubles the size of each further one.
type Cursor struct {
	reader Reader
	// remaining starts at the first page of unverified.
	remaining  Extent
	buffer     []byte
	unverified []byte
	payload    []byte
}

// reset moves the cursor to the start of extent and keeps its buffer.
func (c *Cursor) reset(extent Extent) {
	c.remaining, c.buffer, c.unverified, c.payload = extent, c.buffer[:0], nil, nil
}

// advancePage sets payload to that of the next page, which must exist.
func (c *Cursor) advancePage() (err error) {
	if len(c.unverified) == 0 {
		size := min(max(firstReadPages, 2*len(c.buffer)/pageBytes), pagesPerStep/4, int(c.remaining.PageCount)) * pageBytes
		c.buffer = slices.Grow(c.buffer[:0], size)[:size]
		// Pages that cannot be read fail verification, and are then repaired singly.
		if err := c.reader.readPages(c.buffer, c.remaining.FirstPage); err != nil && c.reader.repair == nil {
			return err
		}
		c.unverified = c.buffer
	}
	c.payload, err = c.reader.verifyPage(c.unverified, c.remaining.FirstPage)
	if err != nil && c.reader.repair != nil {
		if err = c.reader.repair(c.unverified[:pageBytes], c.remaining.FirstPage); err == nil {
			c.payload, err = c.reader.verifyPage(c.unverified, c.remaining.FirstPage)
		}
	}
	c.unverified, c.remaining = c.unverified[pageBytes:], c.remaining.skipPages(1)
	return err
}

// ReadBytes returns what Writer.WriteBytes stored in extent.
func (r Reader) ReadBytes(extent Extent) ([]byte, error) { return r.appendBytes(nil, extent) }

func (r Reader) appendBytes(data []byte, extent Extent) ([]byte, error) {
	cursor := r.acquireCursor()
	defer cursor.release()
	cursor.reset(extent)
	// The whole extent is needed, so the first read is as large as possible.
	sizeBytes := int(min(extent.PageCount, pagesPerStep/4)) * pageBytes
	cursor.buffer, data = slices.Grow(cursor.buffer, sizeBytes)[:sizeBytes], slices.Grow(data, sizeBytes)
	for cursor.remaining.PageCount > 0 {
		if err := cursor.advancePage(); err != nil {
			return nil, err
		}
		data = append(data, cursor.payload...)
	}
	return data, nil
}

// cursorPool saves a lookup the allocation of a buffer per read.
// VerifyPages reads and repairs the pages of extent. It calls yield between steps, and stops if that fails.
func (r Reader) VerifyPages(extent Extent, yield func() error) (err error) {
	cursor := r.acquireCursor()
	defer cursor.release()
	for cursor.reset(extent); cursor.remaining.PageCount > 0 && err == nil; {
		if err = cursor.advancePage(); err == nil && cursor.remaining.FirstPage%pagesPerStep == 0 {
			err = yield()
		}
	}
	return err
}

var cursorPool = sync.Pool{New: func() any { return new(Cursor) }}

func (r Reader) acquireCursor() *Cursor {
	cursor := cursorPool.Get().(*Cursor)
	cursor.reader = r
	return cursor
}

func (c *Cursor) release() {
	c.reader = Reader{}
	cursorPool.Put(c)
}

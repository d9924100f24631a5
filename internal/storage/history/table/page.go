// Package table implements the history index's immutable files: sequences of
// checksummed pages that hold byte strings, hash tables and B-trees.
package table

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/storage/recordlog"
)

// A page is a payload followed by the file ID, the payload's length, the format
// version and a CRC-32C that is seeded with the page number. A page that is
// stale, misplaced or from another file therefore fails verification. Pages are
// small because a lookup copies and verifies whole pages.
const (
	pageBytes      = 512
	payloadBytes   = 496
	fileIDOffset   = payloadBytes
	lengthOffset   = fileIDOffset + 8
	versionOffset  = lengthOffset + 2
	checksumOffset = versionOffset + 2

	formatVersion = 1
	// pagesPerStep bounds one read or write to 256 KiB.
	pagesPerStep = 512
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Record is a key and a value. Keys may repeat.
type Record struct{ Key, Value uint64 }

// Extent is a range of pages.
type Extent struct{ FirstPage, PageCount uint64 }

// Code defines the binary layout.
func (e *Extent) Code(c *codec.Coder) {
	c.Uint64(&e.FirstPage)
	c.Uint64(&e.PageCount)
}

// packedCountBits allows packed extents of 496 MiB in a table of 8 PiB.
const packedCountBits = 20

// Pack returns the extent as a record value.
func (e Extent) Pack() uint64 { return e.FirstPage<<packedCountBits | e.PageCount }

// UnpackExtent is the inverse of Extent.Pack.
func UnpackExtent(value uint64) Extent {
	return Extent{value >> packedCountBits, value % (1 << packedCountBits)}
}

func (e Extent) skipPages(count uint64) Extent {
	count = min(count, e.PageCount)
	return Extent{e.FirstPage + count, e.PageCount - count}
}

func sealPage(page []byte, fileID uint64, pageNumber uint64, length int) {
	clear(page[length:payloadBytes])
	binary.BigEndian.PutUint16(page[lengthOffset:], uint16(length))
	writeIdentity(page, fileID, pageNumber)
}

// writeIdentity sets the file ID, the version and the checksum.
func writeIdentity(page []byte, fileID, pageNumber uint64) {
	binary.BigEndian.PutUint64(page[fileIDOffset:], fileID)
	binary.BigEndian.PutUint16(page[versionOffset:], formatVersion)
	binary.BigEndian.PutUint32(page[checksumOffset:], computeChecksum(page, pageNumber))
}

func computeChecksum(page []byte, pageNumber uint64) uint32 {
	return crc32.Update(uint32(pageNumber^pageNumber>>32), castagnoli, page[:checksumOffset])
}

// ReadError reports a page that can be neither read nor reconstructed.
type ReadError struct {
	FileID, PageNumber uint64
	Cause              error
}

func (e *ReadError) Error() string {
	return fmt.Sprintf("read page %d of table %016x: %v", e.PageNumber, e.FileID, e.Cause)
}

func (e *ReadError) Unwrap() error { return e.Cause }

// Reader reads a table that a Writer finished. It is safe for concurrent use if File is.
type Reader struct {
	File   io.ReaderAt
	FileID uint64
	// repair, unless nil, reconstructs a page that fails verification.
	repair func(page []byte, pageNumber uint64) error
}

// readPages fills buffer with unverified pages.
func (r Reader) readPages(buffer []byte, firstPage uint64) error {
	count, err := r.File.ReadAt(buffer, int64(firstPage)*pageBytes)
	if count == len(buffer) {
		return nil
	}
	if clear(buffer[count:]); errors.Is(err, io.EOF) {
		err = recordlog.ErrDamaged
	}
	return &ReadError{r.FileID, firstPage, err}
}

// ProbePage returns the error of one read of the page, which it neither verifies nor repairs.
func (r Reader) ProbePage(pageNumber uint64) error {
	return r.readPages(make([]byte, pageBytes), pageNumber)
}

func (r Reader) isIntact(page []byte, pageNumber uint64) bool {
	return binary.BigEndian.Uint32(page[checksumOffset:]) == computeChecksum(page, pageNumber) &&
		binary.BigEndian.Uint64(page[fileIDOffset:]) == r.FileID &&
		binary.BigEndian.Uint16(page[versionOffset:]) == formatVersion
}

// verifyPage returns the payload of the first page in pages.
func (r Reader) verifyPage(pages []byte, pageNumber uint64) ([]byte, error) {
	length := binary.BigEndian.Uint16(pages[lengthOffset:])
	if !r.isIntact(pages, pageNumber) || length > payloadBytes {
		return nil, &ReadError{r.FileID, pageNumber, recordlog.ErrDamaged}
	}
	return pages[:length], nil
}

// Package table implements the history index's immutable files: sequences of
// checksummed pages that hold byte strings and sorted fixed-size records.
package table

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"marlowe.example/marrow/internal/codec"
	"marlowe.example/marrow/internal/recordlog"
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

	formatVersion  = 1
	recordBytes    = 16
	recordsPerPage = payloadBytes / recordBytes
	// pagesPerStep bounds one read or write to 256 KiB.
	pagesPerStep = 512
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Record is a key and a value. Keys may repeat.
type Record struct{ Key, Value uint64 }

func decodeRecord(data []byte) Record {
	return Record{Value: binary.BigEndian.Uint64(data[8:]), Key: binary.BigEndian.Uint64(data)}
}

// Extent is a range of pages.
type Extent struct{ FirstPage, PageCount uint32 }

// Code defines the binary layout.
func (e *Extent) Code(c *codec.Coder) {
	c.Uint32(&e.FirstPage)
	c.Uint32(&e.PageCount)
}

// Pack returns the extent as a record value.
func (e Extent) Pack() uint64 { return uint64(e.FirstPage)<<32 | uint64(e.PageCount) }

// UnpackExtent is the inverse of Extent.Pack.
func UnpackExtent(value uint64) Extent { return Extent{uint32(value >> 32), uint32(value)} }

func (e Extent) skipPages(count uint32) Extent {
	count = min(count, e.PageCount)
	return Extent{e.FirstPage + count, e.PageCount - count}
}

func sealPage(page []byte, fileID uint64, pageNumber uint32, length int) {
	clear(page[length:payloadBytes])
	binary.BigEndian.PutUint64(page[fileIDOffset:], fileID)
	binary.BigEndian.PutUint16(page[lengthOffset:], uint16(length))
	binary.BigEndian.PutUint16(page[versionOffset:], formatVersion)
	binary.BigEndian.PutUint32(page[checksumOffset:], crc32.Update(pageNumber, castagnoli, page[:checksumOffset]))
}

// Reader reads a file that a Writer finished. It is safe for concurrent use. An
// error that matches recordlog.ErrDamaged means that the file must be rebuilt.
type Reader struct {
	File   io.ReaderAt
	FileID uint64
}

// readPages fills buffer with unverified pages.
func (r Reader) readPages(buffer []byte, firstPage uint32) error {
	count, err := r.File.ReadAt(buffer, int64(firstPage)*pageBytes)
	if count < len(buffer) {
		return fmt.Errorf("read page %d of file %016x: %w", firstPage, r.FileID, errors.Join(recordlog.ErrDamaged, err))
	}
	return nil
}

// verifyPage returns the payload of the first page in pages.
func (r Reader) verifyPage(pages []byte, pageNumber uint32) ([]byte, error) {
	length := binary.BigEndian.Uint16(pages[lengthOffset:])
	if binary.BigEndian.Uint32(pages[checksumOffset:]) != crc32.Update(pageNumber, castagnoli, pages[:checksumOffset]) ||
		binary.BigEndian.Uint64(pages[fileIDOffset:]) != r.FileID ||
		binary.BigEndian.Uint16(pages[versionOffset:]) != formatVersion || length > payloadBytes {
		return nil, fmt.Errorf("verify page %d of file %016x: %w", pageNumber, r.FileID, recordlog.ErrDamaged)
	}
	return pages[:length], nil
}

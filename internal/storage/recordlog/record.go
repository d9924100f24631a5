// Package recordlog implements versioned, checksummed, append-only record files
// and atomically replaced files.
//
// A record is an 8-byte marker, a 4-byte payload length, a 4-byte CRC-32C and the
// payload. The checksum also covers the marker, the length and the record's
// offset. The marker is random per file, so a scan can resume after a damaged
// range and no payload can imitate a record. The first record names the Format.
package recordlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"marlowe.example/marrow/internal/base/codec"
)

const (
	// FrameBytes is the overhead of one record.
	FrameBytes = markerBytes + 8
	// FirstOffset is the offset of the first record after the format record.
	FirstOffset = FrameBytes + formatNameBytes + 4
	// MaxRecordBytes bounds a record's payload.
	MaxRecordBytes = 128 << 20

	markerBytes     = 8
	checksumOffset  = markerBytes + 4
	formatNameBytes = 28
)

// ErrDamaged reports stored data that is truncated or fails its checksum.
var ErrDamaged = errors.New("stored data is damaged")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Location identifies a record in its file. It includes the checksum, so it
// does not match another record that is later written at the same offset.
type Location struct {
	Offset uint64
	// Length is the size of the payload in bytes.
	Length   uint32
	Checksum uint32
}

// End returns the offset of the next record.
func (l Location) End() uint64 { return l.Offset + FrameBytes + uint64(l.Length) }

// Code defines the binary layout.
func (l *Location) Code(c *codec.Coder) {
	c.Uint64(&l.Offset)
	c.Uint32(&l.Length)
	c.Uint32(&l.Checksum)
}

type marker [markerBytes]byte

func computeChecksum(offset uint64, record []byte) uint32 {
	checksum := crc32.Update(^uint32(offset^offset>>32), castagnoli, record[:checksumOffset])
	// The constant keeps a range of zeros from passing as an empty record.
	return crc32.Update(checksum^0x6d617272, castagnoli, record[FrameBytes:])
}

// encodeRecord overwrites buffer with the record that holds parts at offset.
func encodeRecord(buffer []byte, fileMarker marker, offset uint64, parts ...[]byte) ([]byte, Location) {
	record := append(append(buffer[:0], fileMarker[:]...), make([]byte, FrameBytes-markerBytes)...)
	for _, part := range parts {
		record = append(record, part...)
	}
	binary.BigEndian.PutUint32(record[markerBytes:], uint32(len(record)-FrameBytes))
	binary.BigEndian.PutUint32(record[checksumOffset:], computeChecksum(offset, record))
	return record, parseFrame(offset, record)
}

func parseFrame(offset uint64, frame []byte) Location {
	return Location{Offset: offset, Length: binary.BigEndian.Uint32(frame[markerBytes:]), Checksum: binary.BigEndian.Uint32(frame[checksumOffset:])}
}

func readFull(file io.ReaderAt, buffer []byte, offset uint64) error {
	count, err := file.ReadAt(buffer, int64(offset))
	if count == len(buffer) {
		return nil
	}
	if errors.Is(err, io.EOF) {
		return fmt.Errorf("record at offset %d is truncated: %w", offset, ErrDamaged)
	}
	return err
}

// readRecord returns the verified record at location, with its frame. It
// overwrites buffer if that has the capacity.
func readRecord(file io.ReaderAt, location Location, buffer []byte) ([]byte, error) {
	if location.Length > MaxRecordBytes || int64(location.Offset) < 0 {
		return nil, fmt.Errorf("record at offset %d with length %d is out of range: %w", location.Offset, location.Length, ErrDamaged)
	}
	recordBytes := FrameBytes + int(location.Length)
	record := slices.Grow(buffer[:0], recordBytes)[:recordBytes]
	if err := readFull(file, record, location.Offset); err != nil {
		return nil, err
	}
	if parseFrame(location.Offset, record) != location || computeChecksum(location.Offset, record) != location.Checksum {
		return nil, fmt.Errorf("record at offset %d fails its checksum: %w", location.Offset, ErrDamaged)
	}
	return record, nil
}

// ReadWithBuffer returns the payload at location in file, or ErrDamaged, or an I/O error.
// The payload aliases *buffer, which it overwrites and grows as needed.
func ReadWithBuffer(file io.ReaderAt, location Location, buffer *[]byte) ([]byte, error) {
	record, err := readRecord(file, location, *buffer)
	if err != nil {
		return nil, err
	}
	*buffer = record
	return slices.Clip(record[FrameBytes:]), nil
}

// locateRecord returns the unverified location of the record that starts at offset. It
// returns ErrDamaged unless the record ends at or before endOffset.
func locateRecord(file io.ReaderAt, offset, endOffset uint64) (Location, error) {
	var frame [FrameBytes]byte
	if err := readFull(file, frame[:], offset); err != nil {
		return Location{}, err
	}
	location := parseFrame(offset, frame[:])
	if location.End() > endOffset {
		return Location{}, fmt.Errorf("record at offset %d ends after offset %d: %w", offset, endOffset, ErrDamaged)
	}
	return location, nil
}

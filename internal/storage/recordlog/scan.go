package recordlog

import (
	"bytes"
	"errors"
	"io"
)

const markerSearchBytes = 64 << 10

// Scan calls visit, in order, for each intact record at or after offset; visit
// may keep the payload. Damaged ranges are skipped. So after a power loss any
// subset of the records that followed the last Sync can appear.
func (l *Log) Scan(offset uint64, visit func(Location, []byte) error) error {
	offset = max(offset, FirstOffset)
	for searchOffset := offset + 1; offset < l.size; {
		location, record, err := readRecordAt(l.file, offset, l.size)
		if err == nil && marker(record) == l.marker {
			if record, err = l.format.Migrate(l.version, record[FrameBytes:]); err == nil {
				offset, err = location.End(), visit(location, record)
			}
			// A torn record becomes intact if the next one starts with the bytes that it lacked.
			searchOffset = offset - markerBytes + 1
		} else if err == nil || errors.Is(err, ErrDamaged) {
			offset, err = l.findMarker(searchOffset)
			searchOffset = offset + 1
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// AdoptMarker makes Scan of a read-only Log expect the marker of the record that starts at offset, if
// that is intact. An Open that cannot read the file's first page gives later records another marker.
func (l *Log) AdoptMarker(offset uint64) {
	if _, record, err := readRecordAt(l.file, max(offset, FirstOffset), l.size); err == nil {
		l.marker = marker(record)
	}
}

// findMarker returns the offset of the first marker at or after offset, or the
// file's size.
func (l *Log) findMarker(offset uint64) (uint64, error) {
	buffer := make([]byte, min(markerSearchBytes, l.size-offset))
	for ; offset+FrameBytes <= l.size; offset += markerSearchBytes - markerBytes {
		window := buffer[:min(markerSearchBytes, l.size-offset)]
		if err := readFull(l.file, window, offset); err != nil {
			return 0, err
		}
		if index := bytes.Index(window, l.marker[:]); index >= 0 {
			return offset + uint64(index), nil
		}
	}
	return l.size, nil
}

func readRecordAt(file io.ReaderAt, offset, endOffset uint64) (Location, []byte, error) {
	location, err := locateRecord(file, offset, endOffset)
	if err != nil {
		return Location{}, nil, err
	}
	record, err := readRecord(file, location, nil)
	return location, record, err
}

package recordlog

import (
	"bytes"
	"encoding/binary"
)

// sectorBytes is the least unit that a power loss leaves unwritten.
const sectorBytes = 512

// HasDamagedTail reports whether the bytes from offset on, among which Scan has found no
// record, are more than the start of one record, as an interrupted write or copy leaves it.
func (l *Log) HasDamagedTail(offset uint64) (bool, error) {
	return l.exceedsRecordPrefix(offset, l.size)
}

func (l *Log) exceedsRecordPrefix(offset, endOffset uint64) (bool, error) {
	if offset+FrameBytes > endOffset || endOffset-offset > FrameBytes+MaxRecordBytes {
		return offset+FrameBytes <= endOffset, nil
	}
	tail := make([]byte, endOffset-offset)
	if err := readFull(l.file, tail, offset); err != nil {
		return false, err
	}
	location := parseFrame(offset, tail)
	// A whole record whose length is damaged passes its checksum with the actual length.
	binary.BigEndian.PutUint32(tail[markerBytes:], uint32(len(tail)-FrameBytes))
	return location.End() <= endOffset || marker(tail) != l.marker || computeChecksum(offset, tail) == location.Checksum, nil
}

// InspectTail is HasDamagedTail, but also allows final zeros, which a power loss leaves in place of unsynced
// writes. Those start at offset or at a sector. sizeBytes is the length of the tail without them.
func (l *Log) InspectTail(offset uint64) (sizeBytes uint64, isDamaged bool, _ error) {
	buffer := make([]byte, markerSearchBytes)
	for endOffset := l.size; endOffset > offset; {
		window := buffer[:min(markerSearchBytes, endOffset-offset)]
		endOffset -= uint64(len(window))
		if err := readFull(l.file, window, endOffset); err != nil {
			return 0, false, err
		}
		if dataBytes := uint64(len(bytes.TrimRight(window, "\x00"))); dataBytes > 0 {
			endOffset = min((endOffset+dataBytes+sectorBytes-1)/sectorBytes*sectorBytes, l.size)
			isDamaged, err := l.exceedsRecordPrefix(offset, endOffset)
			return endOffset - offset, isDamaged, err
		}
	}
	return 0, false, nil
}

// DiscardTornTail makes the next Append overwrite what follows the last intact record, unless
// InspectTail finds that damaged. It keeps all bytes before syncedOffset.
func (l *Log) DiscardTornTail(syncedOffset uint64) error {
	endOffset := max(syncedOffset, FirstOffset)
	if err := l.Scan(endOffset, func(location Location, _ []byte) error {
		endOffset = location.End()
		return nil
	}); err != nil {
		return err
	}
	sizeBytes, isDamaged, err := l.InspectTail(endOffset)
	if isDamaged || err != nil {
		return err
	}
	// After a shorter record, the rest of the torn one would be a damaged tail.
	if sizeBytes > 0 {
		if _, err := l.file.WriteAt(make([]byte, sizeBytes), int64(endOffset)); err != nil {
			return l.recordError("write", err)
		}
	}
	l.SetAppendOffset(endOffset)
	return nil
}

package blockstore

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"math"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/storage/recordlog"
)

// An increment has the changes of the state since its base, which is a snapshot or an earlier increment. Only
// the node's own start reads it. Its first record has the height of the base, and the others have its bytes.
const incrementExtension = "increment"

type incrementHeader struct{ baseHeight uint64 }

func (h *incrementHeader) Code(c *codec.Coder) { c.Uint64(&h.baseHeight) }

func (l *layout) getIncrementPath(height uint64) string {
	return l.joinPath(snapshotsDirectory, formatFileName(height, incrementExtension))
}

// pacedLog appends one record per write, after the writeback of the previous one.
type pacedLog struct{ *recordlog.Log }

func (l pacedLog) Write(data []byte) (int, error) {
	if _, err := l.Append(data); err != nil {
		return 0, err
	}
	return len(data), l.StartWriteback(recordlog.WritebackPaced)
}

// WriteIncrement atomically stores the changes from the state at baseHeight to that at height.
// Its errors are not sticky, because the blocks have the same changes.
func (s *Store) WriteIncrement(baseHeight, height uint64, changes io.WriterTo) error {
	if err := s.Err(); err != nil {
		return err
	}
	return recordlog.Replace(s.fs, s.getIncrementPath(height), incrementFormat, func(log *recordlog.Log) error {
		if _, err := log.Append(codec.Encode(&incrementHeader{baseHeight})); err != nil {
			return err
		}
		writer := bufio.NewWriterSize(pacedLog{log}, SnapshotChunkBytes)
		_, err := changes.WriteTo(writer)
		return errors.Join(err, writer.Flush())
	})
}

// IncrementReader reads the bytes of one increment.
type IncrementReader struct {
	Height uint64

	log    *recordlog.Log
	header incrementHeader
	// offset is that of the record after unread, which is a part of buffer.
	offset         uint64
	buffer, unread []byte
}

func (r *IncrementReader) readRecord() (err error) {
	if r.offset >= r.log.Size() {
		r.buffer = nil
		return io.EOF
	}
	r.unread, err = r.log.ReadAtWithBuffer(r.offset, &r.buffer)
	r.offset += recordlog.FrameBytes + uint64(len(r.unread))
	return err
}

func (r *IncrementReader) Read(buffer []byte) (int, error) {
	if len(r.unread) == 0 {
		if err := r.readRecord(); err != nil {
			return 0, err
		}
	}
	count := copy(buffer, r.unread)
	r.unread = r.unread[count:]
	return count, nil
}

// Close closes the file.
func (r *IncrementReader) Close() error { return r.log.Close() }

func (s *Store) openIncrement(height uint64) (*IncrementReader, error) {
	log, err := recordlog.OpenReadOnly(s.fs, s.getIncrementPath(height), incrementFormat)
	if err != nil {
		return nil, err
	}
	reader := &IncrementReader{Height: height, log: log, offset: recordlog.FirstOffset}
	if err = reader.readRecord(); err == nil {
		err = decodeStored(reader.unread, &reader.header)
	}
	if reader.unread = nil; err != nil {
		return nil, errors.Join(err, log.Close())
	}
	return reader, nil
}

// OpenIncrements returns the increments below the tip that continue the state at baseHeight, one after the other.
// The caller closes them, also if an error has ended the list.
func (s *Store) OpenIncrements(baseHeight uint64) (readers []*IncrementReader, _ error) {
	heights, err := s.listFileNumbers(snapshotsDirectory, incrementExtension)
	for _, height := range heights {
		if height <= baseHeight || height >= s.Tip().Header.Height {
			continue
		}
		reader, err := s.openIncrement(height)
		if err != nil {
			return readers, fmt.Errorf("increment %d: %w", height, err)
		}
		if reader.header.baseHeight == baseHeight {
			readers, baseHeight = append(readers, reader), height
		} else if err := reader.Close(); err != nil {
			return readers, err
		}
	}
	return readers, err
}

// DeleteIncrementsAbove removes the increments that end after height.
func (s *Store) DeleteIncrementsAbove(height uint64) error {
	return s.deleteIncrements(height+1, math.MaxUint64)
}

func (s *Store) deleteIncrements(firstHeight, lastHeight uint64) error {
	heights, err := s.listFileNumbers(snapshotsDirectory, incrementExtension)
	for _, height := range heights {
		if firstHeight <= height && height <= lastHeight {
			err = errors.Join(err, s.removeIfExists(s.getIncrementPath(height)))
		}
	}
	return err
}

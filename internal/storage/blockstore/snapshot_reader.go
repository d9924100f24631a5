package blockstore

import (
	"errors"
	"fmt"
	"io"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/storage/recordlog"
	"marlowe.example/marrow/types"
)

// maxSnapshotExtents exceeds twice the sections of any ledger state.
const maxSnapshotExtents = 1 << 18

// extent is a part of a snapshot's bytes in consecutive records. All but the last have SnapshotChunkBytes.
type extent struct {
	// pack is the number of the pack with the records, or 0 for the snapshot's own file.
	pack              uint64
	offset, sizeBytes uint64
	// sectionHash identifies the content of an extent in a pack.
	sectionHash types.Hash
}

func (e *extent) Code(c *codec.Coder) {
	c.Uint64(&e.pack)
	c.Uint64(&e.offset)
	c.Uint64(&e.sizeBytes)
	e.sectionHash.Code(c)
}

type extentList []extent

func (l *extentList) Code(c *codec.Coder) { codec.Slice(c, (*[]extent)(l), maxSnapshotExtents) }

// storedManifest is the manifest record of a snapshot file.
type storedManifest struct {
	SnapshotManifest
	// chunkHashes is empty from version 2 of snapshotFormat on.
	chunkHashes []types.Hash
}

func (m *storedManifest) Code(c *codec.Coder) {
	m.SnapshotManifest.Code(c)
	codec.Slice(c, &m.chunkHashes, MaxSnapshotChunks)
}

// snapshotReader reads the concatenation of a snapshot's extents.
type snapshotReader struct {
	store    *Store
	height   uint64
	manifest storedManifest
	extents  extentList
	// logs has the open files by extent.pack.
	logs map[uint64]*recordlog.Log
	// position is that of the first byte after unread, which is a part of buffer.
	position       uint64
	buffer, unread []byte
}

func (r *snapshotReader) loadManifest() error {
	var location recordlog.Location
	log := r.logs[0]
	trailerOffset := log.Size() - snapshotTrailerBytes
	payload, err := log.ReadAt(trailerOffset)
	if err == nil {
		err = decodeStored(payload, &location)
	}
	if err == nil {
		payload, err = log.Read(location)
	}
	if err == nil {
		err = decodeStored(payload, &r.manifest)
	}
	if err != nil {
		return err
	}
	if height := r.manifest.Finality.Header.Height; height != r.height {
		return fmt.Errorf("manifest has height %d: %w", height, ErrDamaged)
	}
	if location.End() == trailerOffset {
		// Version 1 has no extentList, and all bytes in its own file.
		sizeBytes := location.Offset - recordlog.FirstOffset - uint64(len(r.manifest.chunkHashes))*recordlog.FrameBytes
		r.extents = extentList{{offset: recordlog.FirstOffset, sizeBytes: sizeBytes}}
		return nil
	}
	if payload, err = log.ReadAt(location.End()); err != nil {
		return err
	}
	return decodeStored(payload, &r.extents)
}

// readRecord returns the bytes from position to the end of their record.
func (r *snapshotReader) readRecord(position uint64) ([]byte, error) {
	for index := range r.extents {
		if part := &r.extents[index]; position < part.sizeBytes {
			data, err := r.readExtent(part, position)
			return data, r.store.handleSnapshotError(r.height, err)
		}
		position -= r.extents[index].sizeBytes
	}
	return nil, io.EOF
}

func (r *snapshotReader) readExtent(part *extent, position uint64) ([]byte, error) {
	if r.logs[part.pack] == nil {
		log, err := recordlog.OpenReadOnly(r.store.fs, r.store.getPackPath(part.pack), packFormat)
		if err != nil {
			return nil, err
		}
		r.logs[part.pack] = log
	}
	index := position / SnapshotChunkBytes
	offset := part.offset + index*(recordlog.FrameBytes+SnapshotChunkBytes)
	chunk, err := r.logs[part.pack].ReadAtWithBuffer(offset, &r.buffer)
	if err != nil {
		return nil, err
	}
	if expected := min(part.sizeBytes-index*SnapshotChunkBytes, SnapshotChunkBytes); uint64(len(chunk)) != expected {
		return nil, fmt.Errorf("record at offset %d has %d bytes, expected %d: %w", offset, len(chunk), expected, ErrDamaged)
	}
	return chunk[position%SnapshotChunkBytes:], nil
}

func (r *snapshotReader) Read(buffer []byte) (count int, err error) {
	if len(r.unread) == 0 {
		if r.unread, err = r.readRecord(r.position); err != nil {
			return 0, err
		}
		r.position += uint64(len(r.unread))
	}
	count = copy(buffer, r.unread)
	r.unread = r.unread[count:]
	return count, nil
}

func (r *snapshotReader) Close() (err error) {
	for _, log := range r.logs {
		err = errors.Join(err, log.Close())
	}
	return err
}

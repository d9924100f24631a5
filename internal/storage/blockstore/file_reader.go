package blockstore

import (
	"errors"
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/storage/recordlog"
	"marlowe.example/marrow/types"
)

// fileReader serves one read operation with at most one open file, so readers
// share no descriptor and no lock. An absent file, a checksum failure and an
// unreadable sector match ErrNotFound. Other errors, such as EMFILE, do not.
type fileReader struct {
	*layout
	openID fileID
	file   vfs.File
}

func wrapNotFound(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrNotFound, err)
}

func (r *fileReader) openFile(id fileID) error {
	if r.file != nil && r.openID == id {
		return nil
	}
	r.closeFile()
	file, err := r.fs.Open(r.getPath(id))
	if errors.Is(err, os.ErrNotExist) {
		return ErrNotFound
	} else if err == nil {
		r.file, r.openID = file, id
	}
	return err
}

func (r *fileReader) closeFile() {
	if r.file != nil {
		_ = r.file.Close() // The descriptor is read-only.
		r.file = nil
	}
}

func (r *fileReader) readIndexEntry(key indexKey) (indexEntry, error) {
	id, offset := r.locateIndexEntry(key)
	if err := r.openFile(id); err != nil {
		return indexEntry{}, err
	}
	var encoded [indexEntryBytes]byte
	if count, _ := r.file.ReadAt(encoded[:], offset); count < indexEntryBytes {
		return indexEntry{}, ErrNotFound
	}
	entry, err := decodeIndexEntry(&encoded, key)
	return entry, wrapNotFound(err)
}

// readTypedPayload returns a verified payload, which aliases *buffer.
func (r *fileReader) readTypedPayload(ref recordRef, buffer *[]byte) ([]byte, error) {
	if err := r.openFile(ref.file); err != nil {
		return nil, err
	}
	payload, err := recordlog.ReadWithBuffer(r.file, ref.location, buffer)
	return payload, wrapNotFound(err)
}

// readPayload is readTypedPayload without the type.
func (r *fileReader) readPayload(ref recordRef, recordType byte, buffer *[]byte) ([]byte, error) {
	payload, err := r.readTypedPayload(ref, buffer)
	if err == nil {
		err = wrapNotFound(checkRecordType(payload, recordType))
	}
	if err != nil {
		return nil, err
	}
	return payload[1:], nil
}

func (r *fileReader) readRecord(ref recordRef, recordType byte, value codec.Value) error {
	payload, err := r.readPayload(ref, recordType, new([]byte))
	if err != nil {
		return err
	}
	return wrapNotFound(decodeStored(payload, value))
}

func (r *fileReader) readBlockRecord(ref recordRef, record *blockRecord) error {
	payload, err := r.readTypedPayload(ref, new([]byte))
	if err != nil {
		return err
	}
	return wrapNotFound(record.decode(payload))
}

func (r *fileReader) readBlock(ref recordRef) (*types.Block, error) {
	var body BodyCache
	if err := body.load(r, ref); err != nil {
		return nil, err
	}
	return body.readBlock(r)
}

// readFinality returns nil if entry has no finality record.
func (r *fileReader) readFinality(entry indexEntry) (*types.EraProof, error) {
	if !entry.finality.isSet() {
		return nil, nil
	}
	proof := new(types.EraProof)
	return proof, r.readRecord(entry.finality, recordFinality, proof)
}

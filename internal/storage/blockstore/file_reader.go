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

func (r *fileReader) readRecord(ref recordRef, recordType byte, value codec.Value) error {
	if err := r.openFile(ref.file); err != nil {
		return err
	}
	payload, err := recordlog.Read(r.file, ref.location)
	if err == nil {
		err = decodeRecord(payload, recordType, value)
	}
	return wrapNotFound(err)
}

func (r *fileReader) readUnprunedRecord(ref recordRef) (*blockRecord, error) {
	record := new(blockRecord)
	if err := r.readRecord(ref, recordBlock, record); err != nil {
		return nil, err
	}
	if !record.results.isSet() {
		return nil, ErrNotFound
	}
	return record, nil
}

func (r *fileReader) readBlock(ref recordRef) (*types.Block, error) {
	record, err := r.readUnprunedRecord(ref)
	if err != nil {
		return nil, err
	}
	block := &types.Block{Header: record.header, Votes: record.votes}
	for _, batchRef := range record.batches {
		var batch batchRecord
		if err := r.readRecord(batchRef.recordRef, recordBatch, &batch); err != nil {
			return nil, err
		}
		block.Batches = append(block.Batches, batch)
	}
	return block, r.readRecord(record.results, recordResults, &block.Results)
}

// readFinality returns nil if entry has no finality record.
func (r *fileReader) readFinality(entry indexEntry) (*types.EraProof, error) {
	if !entry.finality.isSet() {
		return nil, nil
	}
	proof := new(types.EraProof)
	return proof, r.readRecord(entry.finality, recordFinality, proof)
}

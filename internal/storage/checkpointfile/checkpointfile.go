// Package checkpointfile stores a trusted checkpoint in the JSON of "marrow checkpoint".
package checkpointfile

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/storage/recordlog"
	"marlowe.example/marrow/types"
	"marlowe.example/marrow/verify"
)

// File has one writer at a time.
type File struct {
	FS   vfs.FS
	Path string
}

// Read returns the stored checkpoint, or nil if the file does not exist.
func (f File) Read(genesis *types.Genesis) (*verify.Checkpoint, error) {
	file, err := f.FS.Open(f.Path)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, verify.MaxDocumentBytes+1))
	if err != nil {
		return nil, err
	}
	checkpoint, err := verify.ParseCheckpoint(genesis, data)
	if err != nil {
		return nil, fmt.Errorf("trusted checkpoint %s: %w\nReplace it with the output of 'marrow checkpoint', or delete it to trust the genesis file alone", f.Path, err)
	}
	return checkpoint, nil
}

// Write replaces the file atomically and durably, and creates its directory.
func (f File) Write(checkpoint *verify.Checkpoint) error {
	data, err := json.Marshal(checkpoint)
	if err == nil {
		err = recordlog.MakeDirectory(f.FS, f.FS.PathDir(f.Path))
	}
	if err != nil {
		return err
	}
	file, err := f.FS.Create(f.Path+recordlog.TemporarySuffix, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(append(data, '\n'))
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := f.FS.Rename(f.Path+recordlog.TemporarySuffix, f.Path); err != nil {
		return err
	}
	return recordlog.SyncDirectory(f.FS, f.FS.PathDir(f.Path))
}

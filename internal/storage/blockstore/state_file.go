package blockstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/storage/recordlog"
)

const (
	// MaxStateBytes bounds the record of a StateFile.
	MaxStateBytes = 4 << 20

	statePageBytes = 4096
	sequenceBytes  = 8
)

// stateFormat is that of the container. The record has its own version.
// StateFile holds one small record that is replaced often. Each version
// overwrites pages that the previous version does not occupy, so a power loss
// during Save leaves one of the two. It is safe for concurrent use.
type StateFile struct {
	fs   vfs.FS
	path string

	mutex sync.Mutex
	// log is nil until the file exists. The first Save creates it, so that an
	// empty file always means damage.
	log      *recordlog.Log
	sequence uint64
	latest   recordlog.Location
	err      error
}

// OpenStateFile returns the last saved record, which is nil only if nothing was
// ever saved. If the file exists but has no intact record, it returns a usable
// StateFile and ErrDamaged.
func OpenStateFile(fs vfs.FS, path string) (*StateFile, []byte, error) {
	f := &StateFile{fs: fs, path: path}
	if _, err := fs.Stat(path); errors.Is(err, os.ErrNotExist) {
		return f, nil, nil
	} else if err != nil {
		return nil, nil, err
	}
	var latest []byte
	log, err := recordlog.Open(fs, path, stateFormat, func(location recordlog.Location, payload []byte) error {
		if len(payload) >= sequenceBytes && binary.BigEndian.Uint64(payload) > f.sequence {
			f.sequence, f.latest, latest = binary.BigEndian.Uint64(payload), location, payload[sequenceBytes:]
		}
		return nil
	})
	if err != nil {
		return nil, nil, err
	}
	// A process that was killed during Save leaves a record that is not durable.
	if err := log.Sync(); err != nil {
		return nil, nil, errors.Join(err, log.Close())
	}
	f.log = log
	if latest == nil {
		return f, nil, fmt.Errorf("%s has no intact record: %w", path, ErrDamaged)
	}
	return f, latest, nil
}

// Save durably replaces the record, with one write and one fdatasync. After an
// I/O error, every later call returns that error.
func (f *StateFile) Save(record []byte) error {
	if len(record) > MaxStateBytes {
		return fmt.Errorf("state record of %d bytes exceeds the limit of %d", len(record), MaxStateBytes)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.err == nil && f.log == nil {
		f.err = f.createFile(record)
	} else if f.err == nil {
		f.err = f.writeRecord(record)
	}
	return f.err
}

// createFile is atomic, because a crash must not leave a file without a record.
func (f *StateFile) createFile(record []byte) error {
	err := recordlog.MakeDirectory(f.fs, f.fs.PathDir(f.path))
	if err == nil {
		err = recordlog.Replace(f.fs, f.path, stateFormat, func(replacement *recordlog.Log) error {
			f.log = replacement
			return f.writeRecord(record)
		})
	}
	if f.log = nil; err == nil {
		f.log, err = recordlog.Open(f.fs, f.path, stateFormat, nil)
	}
	return err
}

func (f *StateFile) writeRecord(record []byte) (err error) {
	// The first page holds only the format record.
	offset := uint64(statePageBytes)
	if offset+recordlog.FrameBytes+sequenceBytes+uint64(len(record)) > f.latest.Offset {
		offset = (f.latest.End() + statePageBytes - 1) / statePageBytes * statePageBytes
	}
	f.log.SetAppendOffset(offset)
	f.sequence++
	if f.latest, err = f.log.Append(binary.BigEndian.AppendUint64(nil, f.sequence), record); err != nil {
		return err
	}
	return f.log.Sync()
}

// Close closes the file. Later calls of Save fail.
func (f *StateFile) Close() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	log := f.log
	f.log, f.err = nil, os.ErrClosed
	if log == nil {
		return nil
	}
	return log.Close()
}

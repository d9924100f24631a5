package recordlog

import (
	"errors"
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// TemporarySuffix ends the name of a Replacement that is not committed.
const TemporarySuffix = ".tmp"

// Replacement is a temporary Log that Commit renames to its final path. Exactly
// one of Commit and Abort must be called.
type Replacement struct {
	*Log
	fs vfs.FS
}

// CreateReplacement creates an empty Log at path plus TemporarySuffix.
func CreateReplacement(fs vfs.FS, path string, format Format) (*Replacement, error) {
	file, err := fs.Create(path+TemporarySuffix, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	log, err := newLog(file, path+TemporarySuffix, format, nil)
	if err != nil {
		return nil, err
	}
	return &Replacement{Log: log, fs: fs}, nil
}

// Commit closes the Log, and atomically and durably renames it to path.
func (r *Replacement) Commit(path string) error {
	if err := r.Sync(); err != nil {
		return errors.Join(err, r.Abort())
	}
	if err := r.Close(); err != nil {
		return err
	}
	if err := r.fs.Rename(r.path, path); err != nil {
		return err
	}
	return SyncDirectory(r.fs, r.fs.PathDir(path))
}

// Abort closes and removes the Log.
func (r *Replacement) Abort() error { return errors.Join(r.Close(), r.fs.Remove(r.path)) }

// Replace atomically and durably replaces the file at path with the records that
// write appends.
func Replace(fs vfs.FS, path string, format Format, write func(*Log) error) error {
	replacement, err := CreateReplacement(fs, path, format)
	if err != nil {
		return err
	}
	if err := write(replacement.Log); err != nil {
		return errors.Join(err, replacement.Abort())
	}
	return replacement.Commit(path)
}

// WriteFile atomically and durably replaces the file at path with one record.
func WriteFile(fs vfs.FS, path string, format Format, payload []byte) error {
	return Replace(fs, path, format, func(log *Log) error {
		_, err := log.Append(payload)
		return err
	})
}

// ReadFile returns the payload that WriteFile stored. Its error matches
// os.ErrNotExist for a missing file, and ErrDamaged for a damaged one.
func ReadFile(fs vfs.FS, path string, format Format) ([]byte, error) {
	log, err := OpenReadOnly(fs, path, format)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	payload, err := log.ReadAt(FirstOffset)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return payload, nil
}

// SyncDirectory makes the directory's entries durable.
func SyncDirectory(fs vfs.FS, directory string) error {
	file, err := fs.OpenDir(directory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// MakeDirectory durably creates directory and its missing parents. It also syncs
// the entry of the deepest existing directory, whose creator may have been killed
// before that fsync. Each entry is durable before a child is created, so no
// higher entry needs one.
func MakeDirectory(fs vfs.FS, directory string) error {
	return MakeDirectoryWithMode(fs, directory, 0o700)
}

// MakeDirectoryWithMode is MakeDirectory with the mode of the new directories, before the umask.
func MakeDirectoryWithMode(fs vfs.FS, directory string, mode os.FileMode) error {
	parent := fs.PathDir(directory)
	_, err := fs.Stat(directory)
	exists := err == nil
	if !exists && parent != directory {
		if err := MakeDirectoryWithMode(fs, parent, mode); err != nil {
			return err
		}
	}
	if err := fs.MkdirAll(directory, mode); err != nil {
		return err
	}
	if err = SyncDirectory(fs, parent); exists && errors.Is(err, os.ErrPermission) {
		return nil // Another user created directory, in a parent that this user cannot open.
	}
	return err
}

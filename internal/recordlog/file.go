package recordlog

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// TemporarySuffix ends the name of a file that Replace has not finished.
const TemporarySuffix = ".tmp"

// Replace atomically and durably replaces the file at path with the records that
// write appends.
func Replace(fs vfs.FS, path string, format Format, write func(*Log) error) error {
	temporaryPath := path + TemporarySuffix
	file, err := fs.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	log, err := newLog(file, temporaryPath, format)
	if err == nil {
		err = write(log)
	}
	if err == nil {
		err = log.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return errors.Join(err, fs.Remove(temporaryPath))
	}
	if err := fs.Rename(temporaryPath, path); err != nil {
		return err
	}
	return SyncDirectory(fs, fs.PathDir(path))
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
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	_, record, err := readRecordAt(file, FirstOffset, uint64(info.Size()))
	if formatErr := CheckFormat(file, format); formatErr != nil {
		err = formatErr
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return record[FrameBytes:], nil
}

// SyncDirectory makes the directory's entries durable.
func SyncDirectory(fs vfs.FS, directory string) error {
	file, err := fs.OpenDir(directory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// MakeDirectory durably creates directory and its missing parents.
func MakeDirectory(fs vfs.FS, directory string) error {
	parent := fs.PathDir(directory)
	if _, err := fs.Stat(parent); err != nil && parent != directory {
		if err := MakeDirectory(fs, parent); err != nil {
			return err
		}
	}
	if err := fs.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	return SyncDirectory(fs, parent)
}

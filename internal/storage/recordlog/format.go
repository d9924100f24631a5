package recordlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrFormatMismatch reports a file with another format name, or with a version
// that has no migration.
var ErrFormatMismatch = errors.New("format mismatch")

// Migration converts one record's payload to the next version of its format.
type Migration func(payload []byte) ([]byte, error)

// Format identifies a file's content. Only the first 28 bytes of Name count.
type Format struct {
	Name    string
	Version uint32
	// Migrations maps each supported older version to its migration. A nil value
	// means that the version's records are valid unchanged, and keep their Locations.
	// Reads of a read-only file convert each payload. Open converts the file.
	Migrations map[uint32]Migration
	// IsReplaceable makes unreadable sectors read as damaged ranges. Set it only if the
	// records can be derived or fetched again, since a Scan skips them.
	IsReplaceable bool
}

// Migrate converts a payload from version to f.Version.
func (f Format) Migrate(version uint32, payload []byte) ([]byte, error) {
	migrations, err := f.listMigrations(version)
	for index := 0; index < len(migrations) && err == nil; index++ {
		if payload, err = migrations[index](payload); err != nil {
			err = fmt.Errorf("migrate format %q from version %d: %w", f.Name, version, err)
		}
	}
	return payload, err
}

// listMigrations returns the migrations from version that change payloads.
func (f Format) listMigrations(version uint32) (migrations []Migration, _ error) {
	for next := version; next != f.Version; next++ {
		migration, isSupported := f.Migrations[next]
		if !isSupported {
			return nil, fmt.Errorf("%w: file has format %q version %d, expected version %d", ErrFormatMismatch, f.Name, version, f.Version)
		}
		if migration != nil {
			migrations = append(migrations, migration)
		}
	}
	return migrations, nil
}

func (f Format) encode() []byte {
	name := make([]byte, formatNameBytes, formatNameBytes+4)
	copy(name, f.Name)
	return binary.BigEndian.AppendUint32(name, f.Version)
}

// readFormat checks the format record, and returns the file's marker and version.
func readFormat(file io.ReaderAt, format Format) (_ marker, version uint32, _ error) {
	location, record, err := readRecordAt(file, 0, FirstOffset)
	if err != nil {
		return marker{}, 0, err
	}
	if location.End() != FirstOffset {
		return marker{}, 0, fmt.Errorf("format record has length %d: %w", location.Length, ErrDamaged)
	}
	name, version := record[FrameBytes:][:formatNameBytes], binary.BigEndian.Uint32(record[FrameBytes+formatNameBytes:])
	if !bytes.HasPrefix(format.encode(), name) {
		return marker{}, 0, fmt.Errorf("%w: file has format %q, expected %q", ErrFormatMismatch, bytes.TrimRight(name, "\x00"), format.Name)
	}
	_, err = format.listMigrations(version)
	return marker(record), version, err
}

// writeFormat overwrites the format record with the current version.
func (l *Log) writeFormat() error {
	record, _ := encodeRecord(nil, l.marker, 0, l.format.encode())
	_, err := l.file.WriteAt(record, 0)
	return err
}

// migrateFile durably converts the file to the current version, and closes it. A
// crash leaves the old version or the new one.
func (l *Log) migrateFile(fs vfs.FS) error {
	if migrations, _ := l.format.listMigrations(l.version); len(migrations) == 0 {
		return errors.Join(l.writeFormat(), l.Sync(), l.Close())
	}
	return errors.Join(Replace(fs, l.path, l.format, func(replacement *Log) error {
		return l.Scan(FirstOffset, func(_ Location, payload []byte) error {
			_, err := replacement.Append(payload)
			return err
		})
	}), l.Close())
}

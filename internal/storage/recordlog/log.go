package recordlog

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// maxRetainedBufferBytes bounds the encoding buffer kept between appends.
	maxRetainedBufferBytes = 2 << 20
	// writebackBytes is the least dirty data for which StartWriteback starts I/O.
	writebackBytes = 256 << 10
	pageBytes      = 4096
	// A writer keeps only its last cachedBytes in the page cache, so that it reuses pages. In
	// a virtual machine, the first use of a page costs several times as much as filling it.
	cachedBytes   = 128 << 20
	evictionBytes = 8 << 20
)

var errReadOnly = errors.New("file is open read-only")

// Log is an open record file. Read may run concurrently with any method but
// Close; the other methods need external synchronization. After a failed write
// or fsync, every later Append and Sync returns that error.
type Log struct {
	file            vfs.File
	path            string
	marker          marker
	format          Format
	version         uint32
	size            uint64
	writebackOffset uint64
	isDirty         bool
	buffer          []byte
	err             error
}

// Open opens the file at path, or creates it in an existing directory. Unless
// visit is nil, it is called as by Scan for all records. A file with another
// format is refused, and one with an older version is migrated.
func Open(fs vfs.FS, path string, format Format, visit func(Location, []byte) error) (*Log, error) {
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	log, err := newLog(file, path, format, nil)
	if err != nil {
		return nil, err
	}
	if log.version != format.Version {
		if err := log.migrateFile(fs); err != nil {
			return nil, fmt.Errorf("migrate %s: %w", path, err)
		}
		return Open(fs, path, format, visit)
	}
	if visit != nil {
		err = log.Scan(FirstOffset, visit)
	}
	if err == nil && log.size == FirstOffset {
		err = SyncDirectory(fs, fs.PathDir(path))
	}
	if err != nil {
		return nil, log.abortOpen(err)
	}
	return log, nil
}

// OpenReadOnly opens an existing file and never modifies it.
func OpenReadOnly(fs vfs.FS, path string, format Format) (*Log, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	return newLog(file, path, format, errReadOnly)
}

// newLog takes ownership of file. All writes return writeErr unless it is nil.
func newLog(file vfs.File, path string, format Format, writeErr error) (*Log, error) {
	if format.IsReplaceable {
		file = &zeroFillingFile{File: file}
	}
	// The file counts as dirty, because a killed process leaves unsynced pages.
	log := &Log{file: file, path: path, format: format, isDirty: true, err: writeErr}
	info, err := file.Stat()
	if err != nil {
		return nil, log.abortOpen(err)
	}
	log.SetAppendOffset(max(uint64(info.Size()), FirstOffset))
	if log.marker, log.version, err = readFormat(file, format); errors.Is(err, ErrDamaged) {
		err = log.restoreFormat()
	}
	if err != nil {
		return nil, log.abortOpen(err)
	}
	return log, nil
}

func (l *Log) abortOpen(err error) error {
	return errors.Join(fmt.Errorf("open %s: %w", l.path, err), l.Close())
}

// restoreFormat replaces a missing or damaged format record. It keeps the marker
// of an intact first record.
func (l *Log) restoreFormat() error {
	l.version = l.format.Version
	switch _, record, err := readRecordAt(l.file, FirstOffset, l.size); {
	case err == nil:
		l.marker = marker(record)
	case errors.Is(err, ErrDamaged):
		_, _ = rand.Read(l.marker[:]) // It never returns an error.
	default:
		return err
	}
	if errors.Is(l.err, errReadOnly) {
		return nil
	}
	return l.writeFormat()
}

// SetAppendOffset makes the next Append write at offset, which is at least
// FirstOffset. The records that it overlaps become damaged ranges.
func (l *Log) SetAppendOffset(offset uint64) { l.size, l.writebackOffset = offset, offset }

// Size returns the offset of the next record.
func (l *Log) Size() uint64 { return l.size }

// Append writes one record whose payload is the concatenation of parts. It is
// readable at once, and durable after Sync.
func (l *Log) Append(parts ...[]byte) (Location, error) {
	if l.err != nil {
		return Location{}, l.err
	}
	record, location := encodeRecord(l.buffer, l.marker, l.size, parts...)
	if payloadBytes := len(record) - FrameBytes; payloadBytes > MaxRecordBytes {
		return Location{}, fmt.Errorf("record of %d bytes exceeds the limit of %d", payloadBytes, MaxRecordBytes)
	}
	if cap(record) <= maxRetainedBufferBytes {
		l.buffer = record
	}
	if _, err := l.file.WriteAt(record, int64(l.size)); err != nil {
		return Location{}, l.recordError("write", err)
	}
	l.size, l.isDirty = location.End(), true
	return location, nil
}

// WritebackMode selects whether writeback applies backpressure to the writer.
type WritebackMode int

// The modes.
const (
	// WritebackAsync does not wait for the disk.
	WritebackAsync WritebackMode = iota
	// WritebackPaced waits for the previous writeback, so that a background writer
	// never queues much data ahead of an fsync on the voting path.
	WritebackPaced
)

// StartWriteback starts writing complete dirty pages to the disk, which shortens
// the next Sync. It makes nothing durable.
func (l *Log) StartWriteback(mode WritebackMode) error {
	end := l.size / pageBytes * pageBytes
	if l.err != nil || end < l.writebackOffset+writebackBytes {
		return l.err
	}
	if step := end / evictionBytes; step != l.writebackOffset/evictionBytes && end >= cachedBytes+evictionBytes {
		evictPages(l.file, (step-1)*evictionBytes-cachedBytes, evictionBytes)
	}
	l.writebackOffset = end
	return l.recordError("write back", StartFileWriteback(l.file, end, mode))
}

// Sync makes all records durable. It does no I/O if they already are.
func (l *Log) Sync() error {
	if l.err != nil || !l.isDirty {
		return l.err
	}
	l.isDirty, l.writebackOffset = false, l.size
	return l.recordError("sync", l.file.SyncData())
}

func (l *Log) recordError(operation string, err error) error {
	if _, hasPath := errors.AsType[*os.PathError](err); hasPath {
		l.err = err
	} else if err != nil {
		l.err = fmt.Errorf("%s %s: %w", operation, l.path, err)
	}
	return l.err
}

// Read returns the payload at location, or ErrDamaged, or an I/O error.
func (l *Log) Read(location Location) ([]byte, error) { return l.ReadWithBuffer(location, new([]byte)) }

// ReadWithBuffer is like Read, but the payload aliases *buffer, which it
// overwrites and grows as needed.
func (l *Log) ReadWithBuffer(location Location, buffer *[]byte) ([]byte, error) {
	payload, err := ReadWithBuffer(l.file, location, buffer)
	if err != nil {
		return nil, err
	}
	return l.format.Migrate(l.version, payload)
}

// ReadAt is like Read for the record that starts at offset.
func (l *Log) ReadAt(offset uint64) ([]byte, error) { return l.ReadAtWithBuffer(offset, new([]byte)) }

// ReadAtWithBuffer is like ReadWithBuffer for the record that starts at offset.
func (l *Log) ReadAtWithBuffer(offset uint64, buffer *[]byte) ([]byte, error) {
	location, err := locateRecord(l.file, offset, l.size)
	if err != nil {
		return nil, err
	}
	return l.ReadWithBuffer(location, buffer)
}

// Close closes the file without a Sync.
func (l *Log) Close() error {
	l.err = fmt.Errorf("%s is closed", l.path)
	return l.file.Close()
}

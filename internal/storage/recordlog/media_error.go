package recordlog

import (
	"errors"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// IsMediaError reports whether a read failed because the file's sectors or the file system's checksums of them are damaged.
func IsMediaError(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG)
}

// zeroFillingFile reads zeros, which fail every checksum, from the pages that have a media error.
type zeroFillingFile struct {
	vfs.File
	hasMediaError atomic.Bool
}

func (f *zeroFillingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(buffer, offset)
	if !IsMediaError(err) {
		return count, err
	}
	for count = 0; count < len(buffer); {
		position := offset + int64(count)
		page := buffer[count:min(len(buffer), count+int(pageBytes-position%pageBytes))]
		if pageCount, err := f.File.ReadAt(page, position); IsMediaError(err) {
			f.hasMediaError.Store(true)
			clear(page)
		} else if pageCount < len(page) {
			return count + pageCount, err
		}
		count += len(page)
	}
	return count, nil
}

// HasMediaError reports whether a read of a replaceable Format has met an unreadable sector.
func (l *Log) HasMediaError() bool {
	file, isReplaceable := l.file.(*zeroFillingFile)
	return isReplaceable && file.hasMediaError.Load()
}

package recordlog

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// StartFileWriteback starts writing file's dirty pages below endOffset. It avoids
// vfs.File.SyncTo, which is a full fdatasync on every file system but ext4.
func StartFileWriteback(file vfs.File, endOffset uint64, mode WritebackMode) error {
	if file.Fd() == vfs.InvalidFd {
		return nil
	}
	flags := unix.SYNC_FILE_RANGE_WRITE
	if mode == WritebackPaced {
		flags |= unix.SYNC_FILE_RANGE_WAIT_BEFORE
	}
	if err := unix.SyncFileRange(int(file.Fd()), 0, int64(endOffset), flags); !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	return nil
}

// evictPages advises the kernel to drop the clean cached pages of a range.
func evictPages(file vfs.File, offset, sizeBytes uint64) {
	if file.Fd() != vfs.InvalidFd {
		_ = unix.Fadvise(int(file.Fd()), int64(offset), int64(sizeBytes), unix.FADV_DONTNEED)
	}
}

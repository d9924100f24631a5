package inject

import (
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// NewFillableDisk returns a file system whose operations that allocate space
// fail with ENOSPC while isFull returns true.
func NewFillableDisk(base vfs.FS, isFull func() bool) vfs.FS {
	return errorfs.Wrap(base, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		switch operation.Kind {
		case errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileWriteAt, errorfs.OpFilePreallocate:
			if isFull() {
				return &fs.PathError{Op: "write", Path: operation.Path, Err: syscall.ENOSPC}
			}
		}
		return nil
	}))
}

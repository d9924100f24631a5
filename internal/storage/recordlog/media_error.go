package recordlog

import (
	"errors"
	"syscall"
)

// IsMediaError reports whether a read failed because the file's sectors or the file system's checksums of them are damaged.
func IsMediaError(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG)
}

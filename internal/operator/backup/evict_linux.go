package backup

import (
	"os"

	"golang.org/x/sys/unix"
)

// evictPages advises the kernel to drop the clean cached pages of file.
func evictPages(file *os.File) { _ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) }

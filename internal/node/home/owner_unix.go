//go:build unix

package home

import (
	"io/fs"
	"os"
	"syscall"
)

// CopyOwner gives path the owner and the group of reference, if the process runs as root.
func CopyOwner(path string, reference fs.FileInfo) error {
	if os.Geteuid() != 0 {
		return nil
	}
	status := reference.Sys().(*syscall.Stat_t)
	return os.Lchown(path, int(status.Uid), int(status.Gid))
}

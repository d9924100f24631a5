//go:build unix

package backup

import (
	"io"
	"io/fs"
	"os"
	"syscall"

	"marlowe.example/marrow/internal/node"
	"marlowe.example/marrow/internal/node/home"
)

func lockHome(h *home.Home) (io.Closer, error) { return node.LockHome(h) }

// copyOwner gives path the owner and the group of reference, if the process runs as root.
func copyOwner(path string, reference fs.FileInfo) error {
	if os.Geteuid() != 0 {
		return nil
	}
	status := reference.Sys().(*syscall.Stat_t)
	return os.Lchown(path, int(status.Uid), int(status.Gid))
}

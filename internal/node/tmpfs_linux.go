package node

import "golang.org/x/sys/unix"

func isOnTmpfs(path string) bool {
	var info unix.Statfs_t
	return unix.Statfs(path, &info) == nil && info.Type == unix.TMPFS_MAGIC
}

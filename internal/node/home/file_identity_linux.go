package home

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// ReadFileIdentity returns an attribute of the file at path that a write or a rename keeps, and a copy does not.
// It prefers the creation time, because file systems reuse inode numbers.
func ReadFileIdentity(path string) string {
	var info unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &info) != nil {
		return unknownFileIdentity
	}
	if info.Mask&unix.STATX_BTIME == 0 || info.Btime.Sec == 0 {
		return fmt.Sprint("inode ", info.Ino)
	}
	return fmt.Sprintf("created %d.%09d", info.Btime.Sec, info.Btime.Nsec)
}

package home

import (
	"fmt"
	"os"
	"time"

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

const keepAccessTimeFlag = unix.O_NOATIME

// initialAccessSeconds precedes every modification time, so the first read updates it under relatime too.
const initialAccessSeconds = 1

func resetAccessTime(path string) error {
	return os.Chtimes(path, time.Unix(initialAccessSeconds, 0), time.Time{})
}

// hasNewAccessTime reports whether the file at path may have been read since resetAccessTime. It misses reads on a noatime mount.
func hasNewAccessTime(path string) bool {
	var info unix.Stat_t
	return unix.Stat(path, &info) != nil || info.Atim.Sec != initialAccessSeconds
}

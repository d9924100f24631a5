package node

import (
	"encoding/binary"
	"time"

	"golang.org/x/sys/unix"
)

// sequenceAttribute belongs to the inode, so a copy that rewrites only the content leaves the latest value.
const sequenceAttribute = "user.marrow.sequence"

func readFileTimes(path string) fileTimes {
	var info unix.Stat_t
	if unix.Stat(path, &info) != nil {
		return fileTimes{}
	}
	times := fileTimes{modifiedAt: info.Mtim.Nano(), changedAt: info.Ctim.Nano()}
	var extended unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &extended) == nil && extended.Mask&unix.STATX_BTIME != 0 {
		times.createdAt = time.Unix(extended.Btime.Sec, int64(extended.Btime.Nsec)).UnixNano()
	}
	return times
}

// readSequenceAttribute returns zero if the file has none.
func readSequenceAttribute(path string) uint64 {
	var value [8]byte
	if size, err := unix.Getxattr(path, sequenceAttribute, value[:]); err != nil || size != len(value) {
		return 0
	}
	return binary.BigEndian.Uint64(value[:])
}

// writeSequenceAttribute returns false on any error, as on a file system without extended attributes.
func writeSequenceAttribute(path string, sequence uint64) bool {
	return unix.Setxattr(path, sequenceAttribute, binary.BigEndian.AppendUint64(nil, sequence), 0) == nil
}

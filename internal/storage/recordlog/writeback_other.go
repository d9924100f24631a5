//go:build !linux

package recordlog

import "github.com/cockroachdb/pebble/v2/vfs"

// StartFileWriteback does nothing: only Linux can start writeback without waiting for it.
func StartFileWriteback(vfs.File, uint64, WritebackMode) error { return nil }

func evictPages(vfs.File, uint64, uint64) {}

//go:build !amd64 || purego

package ledger

import (
	"sync/atomic"
	"unsafe"
)

// prefetchMemory loads the cache line at address, which is 4-byte aligned. The load
// is atomic so that the compiler keeps it although its result is unused.
func prefetchMemory(address unsafe.Pointer) { atomic.LoadUint32((*uint32)(address)) }

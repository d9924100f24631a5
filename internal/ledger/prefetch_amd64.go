//go:build !purego

package ledger

import "unsafe"

// prefetchMemory starts loading the cache line at address and does not wait for it.
//
//go:noescape
func prefetchMemory(address unsafe.Pointer)

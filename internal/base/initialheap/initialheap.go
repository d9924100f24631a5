// Package initialheap postpones the first garbage collection of a program that imports
// it until the heap has 32 MiB. With the runtime's 4 MiB, a short command collects
// several times, once during package initialization. GOGC overrides it.
package initialheap

import (
	"os"
	"runtime"
	"runtime/debug"
)

const initialGCPercent = 800

func init() {
	if os.Getenv("GOGC") == "" {
		// The first collection frees the unreferenced pointer, which restores the percentage.
		runtime.AddCleanup(new(*byte), func(percent int) { debug.SetGCPercent(percent) }, debug.SetGCPercent(initialGCPercent))
	}
}

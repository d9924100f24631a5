package history

import (
	"context"
	"math/rand/v2"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/types"
)

// environment has the arguments of Open, and what follows from them alone.
type environment struct {
	fs        vfs.FS
	directory string
	genesis   *types.Genesis
	source    Source
	// allHeaders is source, except that it waits for the archive nodes for a pruned header.
	allHeaders headerReader
	ledger     Ledger
	options    Options
	members    atomic.Pointer[memberTable]
	// lifetime ends at Close.
	lifetime context.Context
}

func (x *environment) drawRandom() uint64 {
	if x.options.Random != nil {
		return x.options.Random.Uint64()
	}
	return rand.Uint64()
}

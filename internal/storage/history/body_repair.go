package history

import (
	"errors"

	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/types"
)

// errNoSource delays the next attempt, and is not logged: every peer may have pruned the data.
var errNoSource = errors.New("neither the archive nor a peer has the missing data")

// restoreMissingBody copies one body into the store from an archive, the node's own or a
// peer's. Backfill fetches only the bodies that peers have on their disks.
func (x *ownArchive) restoreMissingBody() (hasProgress bool, err error) {
	missing, _ := x.source.ListMissing()
	for _, height := range x.selectProbeHeights(interval.Set(missing).Remove(interval.New(1, x.source.PrunedHeight()))) {
		header, headerErr := x.source.ReadHeader(height)
		if headerErr != nil || x.isStored(height) {
			continue
		}
		if yieldErr := x.yield(); yieldErr != nil {
			return false, yieldErr
		}
		if block := x.fetchBody(header); block != nil {
			return true, x.options.RestoreBody(block)
		}
		err = errNoSource
	}
	return false, err
}

// fetchBody returns the verified block of header, or nil.
func (x *ownArchive) fetchBody(header *types.Header) *types.Block {
	if x.options.Archive != nil && x.probeFailure.get() == nil {
		if block, err := x.readArchivedBlock(header.Height); err == nil {
			return block
		}
	}
	if x.options.FetchBlock == nil {
		return nil
	}
	return x.options.FetchBlock(x.lifetime, header)
}

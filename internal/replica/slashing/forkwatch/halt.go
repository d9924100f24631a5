package forkwatch

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/storage/checkpointfile"
	"marlowe.example/marrow/types"
)

// listLocations returns directory, and then the directory of the copy beside checkpoint, if the
// node has one. That copy survives a restore of the data directory. Its name has genesisHash,
// so it does not halt a successor network.
func listLocations(fs vfs.FS, directory string, checkpoint checkpointfile.File, genesisHash types.Hash) []files {
	locations := []files{{fs: fs, directory: directory}}
	if trustFS := checkpoint.FS; trustFS != nil {
		locations = append(locations, files{fs: trustFS, directory: trustFS.PathJoin(trustFS.PathDir(checkpoint.Path), fmt.Sprintf("fork-%v", genesisHash))})
	}
	return locations
}

// recordedFork is what all locations together know.
type recordedFork struct {
	storedFork
	// report is nil if no location has a valid one, and reportErr says why one was unusable.
	report    *types.ForkReport
	reportErr error
}

// readLocations prefers a fork that halts the node to one that does not.
func readLocations(locations []files, genesis *types.Genesis, scheme bls.Scheme) (*recordedFork, error) {
	recorded := new(recordedFork)
	for _, location := range locations {
		stored, err := location.readFork()
		if err != nil {
			return nil, err
		}
		if stored == nil || (recorded.isHalted && !stored.isHalted) {
			continue
		}
		if stored.isHalted && !recorded.isHalted {
			recorded = &recordedFork{storedFork: storedFork{isHalted: true}}
		}
		if recorded.conflict == nil {
			recorded.conflict = stored.conflict
		}
		if stored.hasReport && recorded.report == nil {
			recorded.report, recorded.reportErr = location.readReport(genesis, scheme)
		}
	}
	return recorded, nil
}

// writeLocations writes every marker before any larger file, and continues after an error.
// isHaltDurable tells that at least one marker was written to a disk.
func writeLocations(locations []files, stored *storedFork, report *types.ForkReport) (isHaltDurable bool, err error) {
	if !stored.isHalted {
		return false, locations[0].writeFork(stored, report)
	}
	for _, location := range locations {
		markerErr := location.writeMarker()
		isHaltDurable, err = isHaltDurable || (markerErr == nil && !location.isVolatile), errors.Join(err, markerErr)
	}
	for _, location := range locations {
		if !location.holdsOnlyMarker {
			err = errors.Join(err, location.writeFork(stored, report))
		}
	}
	return isHaltDurable, err
}

// storeFork uses LaneDisk, which does not yield. A failure does not stop the process, because
// a restart could lose the halt. ContinueHalt repeats the attempt instead.
func (w *Watcher) storeFork() {
	stored, report := &storedFork{isHalted: w.isHalted, hasReport: w.report != nil, conflict: w.conflict}, w.report
	var isHaltDurable bool
	var storeErr error
	w.nextStoreAt = 0
	w.ctx.RunChecked(loop.LaneDisk, func() (err error) {
		isHaltDurable, err = writeLocations(w.locations, stored, report)
		if stored.isHalted && w.haltStore != nil {
			storeErr = w.haltStore.StoreHalt(encodeHaltRecord(stored, report))
		}
		return errors.Join(err, storeErr)
	}, func(err error) {
		if err == nil {
			return
		}
		w.nextStoreAt = w.ctx.Elapsed() + w.ctx.Slot
		if isHaltDurable && storeErr != nil {
			w.nextStoreAt += haltStoreRetrySlots * w.ctx.Slot
		} else if isHaltDurable {
			w.nextStoreAt += storeRetrySlots * w.ctx.Slot
		}
		w.ctx.Logger.Error("cannot write every file of the fork; do not restore this node", "halt_is_durable", isHaltDurable, "error", err)
	})
}

// Halt describes the fork that has halted a node.
type Halt struct {
	// DisputedHeight is the lowest height that the fork may affect.
	DisputedHeight uint64
	// Report is nil if its file is missing or damaged.
	Report *types.ForkReport
}

// ReadHalt returns the halt that directory or the directory of checkpoint records, or nil. It does not write.
func ReadHalt(fs vfs.FS, directory string, checkpoint checkpointfile.File, genesis *types.Genesis, scheme bls.Scheme) (*Halt, error) {
	recorded, err := readLocations(listLocations(fs, directory, checkpoint, genesis.Hash()), genesis, scheme)
	if err != nil || !recorded.isHalted {
		return nil, err
	}
	return &Halt{DisputedHeight: recorded.report.FindDisputedHeight(), Report: recorded.report}, nil
}

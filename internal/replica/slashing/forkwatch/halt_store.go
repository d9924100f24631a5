package forkwatch

import (
	"bytes"
	"encoding/json"
	"errors"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/types"
)

const (
	// MaxHaltRecordBytes bounds a record of a HaltStore. A node rebuilds a report that does not fit from its peers.
	MaxHaltRecordBytes = 4 << 20
	haltRecordVersion  = 1
	// haltStoreRetrySlots paces the calls of a store that is down.
	haltStoreRetrySlots = 4
)

// HaltStore is the part of a persistent signer.DigestStore that keeps a halt across a restore of the whole machine.
type HaltStore interface {
	LoadHalt() ([]byte, error)
	StoreHalt(record []byte) error
}

func encodeHaltRecord(stored *storedFork, report *types.ForkReport) []byte {
	record := haltRecord{version: haltRecordVersion, fork: *stored}
	if report != nil {
		record.report, _ = json.Marshal(report) // Without a report, the record still halts the node.
	}
	if encoded := codec.Encode(&record); len(encoded) <= MaxHaltRecordBytes {
		return encoded
	}
	return codec.Encode(&haltRecord{version: haltRecordVersion, fork: storedFork{isHalted: true}})
}

type haltRecord struct {
	version uint8
	fork    storedFork
	// report is JSON, or empty.
	report []byte
}

func (r *haltRecord) Code(c *codec.Coder) {
	c.Uint8(&r.version)
	r.fork.Code(c)
	c.Bytes(&r.report, MaxHaltRecordBytes)
}

// loadStoredHalt blocks. It returns nil if the store has no halt. Any record is one, even if it does not decode.
func (w *Watcher) loadStoredHalt() (*recordedFork, error) {
	encoded, err := w.haltStore.LoadHalt()
	if err != nil || encoded == nil {
		return nil, err
	}
	recorded := &recordedFork{storedFork: storedFork{isHalted: true}}
	var record haltRecord
	if codec.Decode(encoded, &record) == nil && record.version == haltRecordVersion {
		if recorded.conflict = record.fork.conflict; len(record.report) > 0 {
			recorded.report, recorded.reportErr = parseReport(bytes.NewReader(record.report), w.ctx.Genesis, w.ctx.Scheme)
		}
	}
	return recorded, nil
}

// mergeStoredHalt returns the stored halt if it says more than local. If the store fails, the node starts
// without it, as a validator does without its digest, and retryHaltLoad continues.
func (w *Watcher) mergeStoredHalt(local *recordedFork) *recordedFork {
	if w.haltStore == nil || (local.isHalted && local.report != nil) {
		return local
	}
	stored, err := w.loadStoredHalt()
	if err != nil {
		w.ctx.Logger.Warn("cannot read whether the digest store records a halt; the node retries", "error", err)
		w.retryHaltLoad(w.loadStoredHalt)
	}
	if stored == nil || (local.isHalted && stored.report == nil) {
		return local
	}
	return stored
}

// retryTmpFSLoad reads the markers on tmpfs once isMissing returns false.
func (w *Watcher) retryTmpFSLoad(isMissing func() bool) {
	w.retryHaltLoad(func() (*recordedFork, error) {
		if isMissing() {
			return nil, errors.New("tmpfs is unusable")
		}
		return readLocations(w.locations, w.ctx.Genesis, w.ctx.Scheme)
	})
}

// retryHaltLoad calls loadHalt until it succeeds, on a lane that no signature waits for.
func (w *Watcher) retryHaltLoad(loadHalt func() (*recordedFork, error)) {
	w.ctx.After(haltStoreRetrySlots*w.ctx.Slot, func() {
		var stored *recordedFork
		w.ctx.RunChecked(loop.LaneArchive, func() (err error) {
			stored, err = loadHalt()
			return err
		}, func(err error) {
			switch {
			case w.isHalted:
			case err != nil:
				w.retryHaltLoad(loadHalt)
			case stored != nil && stored.isHalted:
				w.ctx.Logger.Error("the digest store records a halt on a fork")
				w.adoptRecordedFork(stored)
				w.onHalt()
			}
		})
	})
}

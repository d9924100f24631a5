// Package rollback finds the signs that a home has lost its latest blocks, outside its block store.
package rollback

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/replica"
	"marlowe.example/marrow/internal/replica/signer"
	"marlowe.example/marrow/internal/replica/slashing/forkwatch"
)

// The paths are relative to a home.
var (
	// MarkerPath makes a validator refuse a plain confirmation until it has registered again.
	MarkerPath = filepath.Join(home.DataSubdirectory, replica.WatermarksFile+signer.RollbackMarkerSuffix)
	// RestoredHeightPath has the decimal height of the backup that was last restored, also on an observer.
	RestoredHeightPath = filepath.Join(home.DataSubdirectory, "restored-height")
)

// CheckRestore fails if h, whose tip has tipHeight, was rolled back and has not recovered since.
func CheckRestore(h *home.Home, tipHeight uint64) error {
	describeRollback := func(path string) error {
		return fmt.Errorf("%s shows a restore or a rollback, so blocks after height %d may be lost", path, tipHeight)
	}
	if _, err := os.Lstat(h.ResolvePath(MarkerPath)); err == nil {
		return describeRollback(MarkerPath)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	text, err := os.ReadFile(h.ResolvePath(RestoredHeightPath))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if height, err := strconv.ParseUint(string(text), 10, 64); err != nil || tipHeight <= height {
		return describeRollback(RestoredHeightPath)
	}
	return nil
}

// CheckTrustedHeight fails if the trusted checkpoint of h is above tipHeight, unless a fork has halted the node:
// that checkpoint may be of another branch. It ignores a damaged checkpoint.
func CheckTrustedHeight(h *home.Home, scheme bls.Scheme, tipHeight uint64) error {
	file := h.LocateCheckpoint(vfs.Default)
	checkpoint, _ := file.Read(h.Genesis)
	if checkpoint == nil || checkpoint.Header == nil || checkpoint.Header.Height <= tipHeight {
		return nil
	}
	forkDirectory := filepath.Join(h.DataDirectory(), replica.ForkDirectory)
	if halt, err := forkwatch.ReadHalt(vfs.Default, forkDirectory, file, h.Genesis, scheme); halt != nil || err != nil {
		return err
	}
	return fmt.Errorf("%s shows that block %d is final, but the blocks after height %d are missing",
		home.CheckpointFile, checkpoint.Header.Height, tipHeight)
}

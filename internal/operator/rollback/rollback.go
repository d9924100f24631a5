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

// BackupManifestFile marks the directory of a backup. A restore does not copy it.
const BackupManifestFile = "backup.json"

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
	checkpoint, _ := h.LocateCheckpoint(vfs.Default).Read(h.Genesis)
	if checkpoint == nil || checkpoint.Header == nil || checkpoint.Header.Height <= tipHeight {
		return nil
	}
	if halt, err := ReadHalt(h, scheme); halt != nil || err != nil {
		return err
	}
	return fmt.Errorf("%s shows that block %d is final, but the blocks after height %d are missing",
		home.CheckpointFile, checkpoint.Header.Height, tipHeight)
}

// CheckBackup fails if h, whose tip has tipHeight, is a backup of a node that could finalize later blocks.
func CheckBackup(h *home.Home, scheme bls.Scheme, tipHeight uint64) error {
	if _, err := os.Lstat(h.ResolvePath(BackupManifestFile)); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if halt, err := ReadHalt(h, scheme); halt != nil || err != nil {
		return err
	}
	return fmt.Errorf("%s shows a backup, so its node may have finalized blocks after height %d", BackupManifestFile, tipHeight)
}

// ReadHalt returns nil unless a fork has halted the node of h.
func ReadHalt(h *home.Home, scheme bls.Scheme) (*forkwatch.Halt, error) {
	directory := filepath.Join(h.DataDirectory(), replica.ForkDirectory)
	return forkwatch.ReadHalt(vfs.Default, directory, h.LocateCheckpoint(vfs.Default), h.Genesis, scheme)
}

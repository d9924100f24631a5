// Package rollback finds the signs that a home has lost its latest blocks, outside its block store.
package rollback

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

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
	// BackupHeightPath has the decimal height of a backup, and marks a copy of only its data. A restore does not copy it.
	BackupHeightPath = filepath.Join(home.DataSubdirectory, "backup-height")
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
	if isCovered, err := coversHeight(h.ResolvePath(RestoredHeightPath), tipHeight); !isCovered {
		return err
	}
	return describeRollback(RestoredHeightPath)
}

// coversHeight reports whether the file at path exists, and has no decimal height below tipHeight.
func coversHeight(path string, tipHeight uint64) (bool, error) {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	height, err := strconv.ParseUint(string(text), 10, 64)
	isBelow := err == nil && height < tipHeight
	return !isBelow, nil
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
	var paths []string
	if _, err := os.Lstat(h.ResolvePath(BackupManifestFile)); err == nil {
		paths = append(paths, BackupManifestFile)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if isCovered, err := coversHeight(h.ResolvePath(BackupHeightPath), tipHeight); isCovered {
		paths = append(paths, BackupHeightPath)
	} else if err != nil || len(paths) == 0 {
		return err
	}
	if halt, err := ReadHalt(h, scheme); halt != nil || err != nil {
		return err
	}
	return fmt.Errorf("it is a backup, marked by %s, so its node may have finalized blocks after height %d", strings.Join(paths, " and "), tipHeight)
}

// ReadHalt returns nil unless a fork has halted the node of h.
func ReadHalt(h *home.Home, scheme bls.Scheme) (*forkwatch.Halt, error) {
	directory := filepath.Join(h.DataDirectory(), replica.ForkDirectory)
	return forkwatch.ReadHalt(vfs.Default, directory, h.LocateCheckpoint(vfs.Default), h.Genesis, scheme)
}

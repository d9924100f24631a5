package signer

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/types"
)

// These suffixes are appended to Config.Path to name empty files.
const (
	// RollbackMarkerSuffix names the file that exists from the detection of a rollback until the signer is active.
	RollbackMarkerSuffix = "-rolled-back"
	// restoreMarkerSuffix names the file that exists from `marrow restore` until the record has a new incarnation.
	restoreMarkerSuffix = "-restored"
)

// ListRestoreMarkers returns the empty files that a restore must create beside the watermarks at path.
// The next start then resumes no incarnation of the record, and the signer knows of the rollback.
func ListRestoreMarkers(path string) []string {
	return []string{path + RollbackMarkerSuffix, path + restoreMarkerSuffix}
}

// IsRestored reports whether no signer has opened the watermarks at path since a restore. It needs both
// markers, because commit 6412435f removes only that of the rollback, once it has registered the home.
func IsRestored(fs vfs.FS, path string) bool {
	return hasMarker(fs, path+restoreMarkerSuffix) && hasMarker(fs, path+RollbackMarkerSuffix)
}

func hasMarker(fs vfs.FS, path string) bool {
	_, err := fs.Stat(path)
	return err == nil
}

// loadRollback sets isRolledBack if this start or an earlier one has detected a rollback. The marker
// survives a reboot. In version 4, a digest that matches no record survives a further restore.
func (s *Signer) loadRollback(isDetected bool) error {
	path := s.config.Path + RollbackMarkerSuffix
	_, err := s.config.FS.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		if !isDetected {
			return nil
		}
		err = s.createRollbackMarker(path)
	}
	if err != nil {
		return fmt.Errorf("store the rollback marker: %w", err)
	}
	if s.isRolledBack = true; !s.record.incarnation.ID.IsZero() {
		return nil
	}
	if invalidRecord := []byte(RollbackMarkerSuffix); s.config.Digest.write(invalidRecord, invalidRecord) {
		return nil
	}
	return s.config.Digest.remove()
}

// RecordRollback durably records a rollback that the caller has detected. It must precede any other call.
func (s *Signer) RecordRollback() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isActive = false
	return s.loadRollback(true)
}

// locateOutdatedDigest returns the file on tmpfs that names the last record which a store has contradicted. A new
// incarnation replaces the entry of a volatile store, which then cannot show a second restore of the same snapshot.
func (s *Signer) locateOutdatedDigest() Digest {
	return Digest{FS: s.config.Digest.FS, Path: s.config.Digest.Path + RollbackMarkerSuffix}
}

// recordOutdatedDigest records a rollback. It ignores errors of tmpfs, whose file only guards against a false confirmation.
func (s *Signer) recordOutdatedDigest(digest types.Hash) error {
	s.locateOutdatedDigest().write(digest[:], digest[:])
	return s.loadRollback(true)
}

func (s *Signer) isKnownToBeOutdated(digest types.Hash) bool {
	isMatch, _ := s.locateOutdatedDigest().compareRecord(digest[:])
	return isMatch
}

func (s *Signer) createRollbackMarker(path string) error {
	file, err := s.config.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(file.Sync(), file.Close()); err != nil {
		return err
	}
	return s.syncDirectory()
}

func (s *Signer) clearRollback() error {
	if !s.isRolledBack {
		return nil
	}
	s.isRolledBack = false
	_ = s.locateOutdatedDigest().remove() // The file stays true.
	return s.removeMarker(RollbackMarkerSuffix)
}

func (s *Signer) removeMarker(suffix string) error {
	if err := s.config.FS.Remove(s.config.Path + suffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return s.syncDirectory()
}

func (s *Signer) syncDirectory() error {
	directory, err := s.config.FS.OpenDir(s.config.FS.PathDir(s.config.Path))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

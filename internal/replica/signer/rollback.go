package signer

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// RollbackMarkerSuffix is appended to Config.Path to name the empty file that
// exists from the detection of a rollback until the signer is active.
const RollbackMarkerSuffix = "-rolled-back"

// loadRollback sets isRolledBack if this start or an earlier one has detected a rollback. The marker
// survives a reboot. A copy on tmpfs, or in version 4 a digest that matches no record, survives a further restore.
func (s *Signer) loadRollback(isDetected bool) error {
	path := s.config.Path + RollbackMarkerSuffix
	_, err := s.config.FS.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		if !isDetected && !s.hasVolatileMarker() {
			return nil
		}
		err = s.createRollbackMarker(path)
	}
	if err != nil {
		return fmt.Errorf("store the rollback marker: %w", err)
	}
	if s.isRolledBack = true; !s.record.incarnation.ID.IsZero() {
		s.setVolatileMarker(true)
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

func (s *Signer) hasVolatileMarker() bool {
	if s.config.Digest.FS == nil {
		return false
	}
	_, err := s.config.Digest.FS.Stat(s.config.Digest.Path + RollbackMarkerSuffix)
	return err == nil
}

// setVolatileMarker ignores errors, because the marker only guards against a false confirmation.
func (s *Signer) setVolatileMarker(isSet bool) {
	tmpfs, path := s.config.Digest.FS, s.config.Digest.Path+RollbackMarkerSuffix
	switch {
	case tmpfs == nil:
	case !isSet:
		_ = tmpfs.Remove(path)
	default:
		if file, err := tmpfs.Create(path, vfs.WriteCategoryUnspecified); err == nil {
			_ = file.Close()
		}
	}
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
	if err := s.config.FS.Remove(s.config.Path + RollbackMarkerSuffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	s.isRolledBack = false
	s.setVolatileMarker(false)
	return s.syncDirectory()
}

func (s *Signer) syncDirectory() error {
	directory, err := s.config.FS.OpenDir(s.config.FS.PathDir(s.config.Path))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

package signer

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"io"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/base/codec"
)

// This file serves package recovery, and is deleted with it.

// Version 1 has one hash, and version 2 has two.
const digestVersion = 2

// Digest locates a hash of the stored record on a file system that a reboot
// clears and a restore does not touch (rule V2). The zero value keeps none.
type Digest struct {
	FS   vfs.FS
	Path string
}

// encodeDigest has two hashes, which differ while next is being stored. A process can be
// killed at any point of that, and has signed nothing that rests on next.
func encodeDigest(stored, next []byte) []byte {
	storedHash, nextHash := sha256.Sum256(stored), sha256.Sum256(next)
	return slices.Concat([]byte{digestVersion}, storedHash[:], nextHash[:])
}

// compareRecord reports whether the digest has the hash of record, and whether it has any hash.
func (d Digest) compareRecord(record []byte) (isMatch, hasDigest bool) {
	if d.FS == nil {
		return false, false
	}
	file, err := d.FS.Open(d.Path)
	if err != nil {
		return false, false
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, 1+2*sha256.Size))
	if err != nil || len(content) <= sha256.Size || content[0] > digestVersion {
		return false, false
	}
	hash := sha256.Sum256(record)
	return bytes.HasPrefix(content[1:], hash[:]) || (content[0] == digestVersion && bytes.HasSuffix(content, hash[:])), true
}

// write reports whether the digest of the two records was written.
func (d Digest) write(stored, next []byte) bool {
	if d.FS == nil {
		return false
	}
	file, err := d.FS.OpenReadWrite(d.Path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return false
	}
	_, err = file.WriteAt(encodeDigest(stored, next), 0)
	return errors.Join(err, file.Close()) == nil
}

func (d Digest) remove() error {
	if d.FS == nil {
		return nil
	}
	if err := d.FS.Remove(d.Path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// checkVersion4Digest runs at the start of a signer without an incarnation, and reports whether its record is current.
func (s *Signer) checkVersion4Digest(isDamaged bool) (isCurrent bool, err error) {
	isProvisioned := s.record.incarnation.location == locationUnclaimed
	isMatch, hasDigest := s.config.Digest.compareRecord(s.saved)
	if err := s.loadRollback(isDamaged || (hasDigest && !isMatch)); err != nil {
		return false, err
	}
	s.record.incarnation = incarnation{}
	isCurrent = (isMatch || isProvisioned) && s.saved != nil && !s.isRolledBack
	if err := s.SetActive(isCurrent); err != nil || !isProvisioned {
		return isCurrent, err
	}
	return isCurrent, s.saveVersion4Record()
}

func (s *Signer) saveVersion4Record() error {
	encoded := codec.Encode(&s.record)
	if bytes.Equal(encoded, s.saved) {
		return nil
	}
	if err := s.updateDigest(encoded); err != nil {
		return err
	}
	if err := s.writeRecord(); err != nil {
		return err
	}
	return s.updateDigest(encoded)
}

// endVersion4Digest precedes the first incarnation, whose volatile store may use the same file.
func (s *Signer) endVersion4Digest() error {
	s.isActive = false
	return s.config.Digest.remove()
}

// SetActive starts or stops vouching for the stored record with the digest.
func (s *Signer) SetActive(isActive bool) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.record.incarnation.ID.IsZero() {
		return s.err
	}
	s.isActive = isActive
	if s.err == nil && isActive {
		s.err = s.clearRollback()
	}
	if s.err == nil {
		s.err = s.updateDigest(s.saved)
	}
	return s.err
}

// updateDigest leaves no digest of an older record, which a restored disk could
// match. Having none is always safe, so only a failed removal is an error.
// next is the record that is about to be stored, or else the stored one.
func (s *Signer) updateDigest(next []byte) error {
	if s.isActive {
		s.hasDigest = true
		if s.config.Digest.write(s.saved, next) {
			return nil
		}
	}
	if !s.hasDigest || s.isRolledBack {
		return nil
	}
	s.hasDigest = false
	return s.config.Digest.remove()
}

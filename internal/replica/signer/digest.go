package signer

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"io"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Version 1 has one hash, and version 2 has two.
const digestVersion = 2

// Digest locates a hash of the stored record on a file system that a reboot
// clears and a restore does not touch (rule 12). The zero value keeps none.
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

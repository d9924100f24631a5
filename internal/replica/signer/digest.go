package signer

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const digestVersion = 1

// Digest locates a hash of the stored record on a file system that a reboot
// clears and a restore does not touch (rule 12). The zero value keeps none.
type Digest struct {
	FS   vfs.FS
	Path string
}

func encodeDigest(record []byte) []byte {
	hash := sha256.Sum256(record)
	return append([]byte{digestVersion}, hash[:]...)
}

func (d Digest) matches(record []byte) bool {
	if d.FS == nil {
		return false
	}
	file, err := d.FS.Open(d.Path)
	if err != nil {
		return false
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, 2*sha256.Size))
	return err == nil && bytes.Equal(content, encodeDigest(record))
}

// write reports whether the digest of record was written.
func (d Digest) write(record []byte) bool {
	if d.FS == nil {
		return false
	}
	file, err := d.FS.OpenReadWrite(d.Path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return false
	}
	_, err = file.WriteAt(encodeDigest(record), 0)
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

// Package usedids carries the IDs that a network has used over to its successor, in
// one file that is identical for everyone who exports the same blocks.
package usedids

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/storage/history/table"
	"marlowe.example/marrow/types"
)

// The file is a table file with one tree, whose keys and positions are the two
// halves of each digest, followed by a trailer.
const (
	formatVersion = 1
	// tableID is "used-ids" in ASCII.
	tableID = 0x757365642d696473
)

type trailer struct {
	tree    table.Tree
	version uint32
}

func (t *trailer) Code(c *codec.Coder) {
	t.tree.Code(c)
	if c.Uint32(&t.version); t.version != formatVersion {
		c.Fail(fmt.Errorf("file has version %d, expected %d", t.version, formatVersion))
	}
}

func newRow(id types.IDDigest) table.Row {
	return table.Row{Key: binary.BigEndian.Uint64(id[:]), Position: binary.BigEndian.Uint64(id[8:])}
}

// Set is an open file of used IDs. It is safe for concurrent use.
type Set struct {
	file vfs.File
	tree table.Tree
}

func hashFile(file vfs.File) (hash types.Hash, sizeBytes int64, err error) {
	hasher := sha256.New()
	sizeBytes, err = io.Copy(hasher, io.NewSectionReader(file, 0, math.MaxInt64))
	return types.Hash(hasher.Sum(nil)), sizeBytes, err
}

// Open reads the whole file at path, and refuses it unless its SHA-256 is expectedHash.
func Open(fs vfs.FS, path string, expectedHash types.Hash) (*Set, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	stored := trailer{version: formatVersion}
	encoded := codec.Encode(&stored)
	hash, sizeBytes, err := hashFile(file)
	if err == nil && hash != expectedHash {
		err = fmt.Errorf("file has SHA-256 %v, expected %v", hash, expectedHash)
	}
	if err == nil {
		_, err = file.ReadAt(encoded, sizeBytes-int64(len(encoded)))
	}
	if err == nil {
		err = codec.Decode(encoded, &stored)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open %s: %w", path, err), file.Close())
	}
	return &Set{file, stored.tree}, nil
}

func (s *Set) newCursor() *table.TreeCursor {
	return table.Reader{File: s.file, FileID: tableID}.NewTreeCursor(s.tree)
}

// FindUsed returns the ascending indexes of those ids that are in the set.
func (s *Set) FindUsed(ids []types.IDDigest) (indexes []int, _ error) {
	cursor := s.newCursor()
	for index, id := range ids {
		if row := newRow(id); cursor.Seek(row.Key, row.Position) && cursor.Row() == row {
			indexes = append(indexes, index)
		}
	}
	return indexes, cursor.Err()
}

// Close closes the file. s may be nil.
func (s *Set) Close() error {
	if s == nil {
		return nil
	}
	return s.file.Close()
}

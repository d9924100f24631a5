package blockstore

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/base/codec"
)

const (
	// indexEntryBytes divides a sector, so a power loss cannot tear an entry.
	indexEntryBytes     = 64
	indexChecksumOffset = indexEntryBytes - crc32.Size
)

// indexKey is a height in fileBlockIndex or an era in fileEraIndex.
type indexKey struct {
	kind   fileKind
	number uint64
}

func newHeightKey(height uint64) indexKey { return indexKey{kind: fileBlockIndex, number: height} }

func newEraKey(era uint64) indexKey { return indexKey{kind: fileEraIndex, number: era} }

func (k indexKey) String() string {
	if k.kind == fileEraIndex {
		return fmt.Sprintf("proof of era %d", k.number)
	}
	return fmt.Sprintf("block %d", k.number)
}

// indexEntry locates the records of a finalized block, or an era's proof.
type indexEntry struct {
	key   indexKey
	block recordRef
	// finality is not set for a block that was stored as an ancestor of another.
	finality recordRef
}

func (e *indexEntry) Code(c *codec.Coder) {
	version := uint8(indexEntryVersion)
	c.Uint8(&version)
	if version != indexEntryVersion {
		c.Fail(fmt.Errorf("index entry has version %d, expected %d", version, indexEntryVersion))
	}
	c.Uint8((*uint8)(&e.key.kind))
	c.Uint64(&e.key.number)
	e.block.Code(c)
	e.finality.Code(c)
}

func encodeIndexEntry(entry indexEntry) []byte {
	encoded := codec.Encode(&entry)
	return binary.BigEndian.AppendUint32(encoded, crc32.ChecksumIEEE(encoded))
}

func decodeIndexEntry(encoded *[indexEntryBytes]byte, key indexKey) (indexEntry, error) {
	var entry indexEntry
	fields, checksum := encoded[:indexChecksumOffset], binary.BigEndian.Uint32(encoded[indexChecksumOffset:])
	if crc32.ChecksumIEEE(fields) != checksum || codec.Decode(fields, &entry) != nil || entry.key != key {
		return indexEntry{}, errors.New("index entry is absent or damaged")
	}
	return entry, nil
}

func (l *layout) locateIndexEntry(key indexKey) (file fileID, offset int64) {
	return l.getFile(key.kind, key.number), int64(key.number % l.groupSize * indexEntryBytes)
}

// writeIndexEntries writes and syncs entries, but not the directory.
func (l *layout) writeIndexEntries(entries map[indexKey]indexEntry) error {
	sorted := slices.SortedFunc(maps.Values(entries), func(left, right indexEntry) int {
		return cmp.Or(cmp.Compare(left.key.kind, right.key.kind), cmp.Compare(left.key.number, right.key.number))
	})
	for len(sorted) > 0 {
		id, _ := l.locateIndexEntry(sorted[0].key)
		file, err := l.fs.OpenReadWrite(l.getPath(id), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		for ; len(sorted) > 0 && err == nil; sorted = sorted[1:] {
			entryFile, offset := l.locateIndexEntry(sorted[0].key)
			if entryFile != id {
				break
			}
			_, err = file.WriteAt(encodeIndexEntry(sorted[0]), offset)
		}
		if err := errors.Join(err, file.SyncData(), file.Close()); err != nil {
			return err
		}
	}
	return nil
}

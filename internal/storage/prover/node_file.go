package prover

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/mod/sumdb/tlog"

	"marlowe.example/marrow/types"
)

const (
	nodeFormatVersion = 1
	nodeBytes         = len(types.Hash{}) + crc32.Size
)

// nodeFile caches the nodes from minStoredLevel up, in tlog's order. It is never
// synced: an entry that is absent, torn, or of another network or format version
// fails its checksum and is computed again.
type nodeFile struct {
	fs          vfs.FS
	path        string
	genesisHash types.Hash
}

func computeOffset(id nodeID) int64 {
	return tlog.StoredHashIndex(id.level-minStoredLevel, int64(id.index)) * int64(nodeBytes)
}

func (f *nodeFile) encodeNode(id nodeID, hash types.Hash) []byte {
	context := binary.BigEndian.AppendUint64(append(f.genesisHash[:], nodeFormatVersion), uint64(computeOffset(id)))
	return binary.BigEndian.AppendUint32(hash[:], crc32.ChecksumIEEE(append(context, hash[:]...)))
}

func (f *nodeFile) readNode(id nodeID) (hash types.Hash, exists bool) {
	if id.level < minStoredLevel {
		return hash, false
	}
	file, err := f.fs.Open(f.path)
	if err != nil {
		return hash, false
	}
	defer file.Close()
	encoded := make([]byte, nodeBytes)
	readBytes, _ := file.ReadAt(encoded, computeOffset(id)) // A short read fails the comparison.
	hash = types.Hash(encoded)
	return hash, bytes.Equal(encoded[:readBytes], f.encodeNode(id, hash))
}

// listAbsentNodes returns the nodes that the file lacks among those that the blocks from firstHeight below
// endHeight complete. Each follows its descendants.
func (f *nodeFile) listAbsentNodes(firstHeight, endHeight uint64) (absent []nodeID) {
	firstIndex := tlog.StoredHashCount(int64(firstHeight >> minStoredLevel))
	endIndex := max(firstIndex, tlog.StoredHashCount(int64(endHeight>>minStoredLevel)))
	content := make([]byte, (endIndex-firstIndex)*int64(nodeBytes))
	if file, err := f.fs.Open(f.path); err == nil {
		defer file.Close()
		_, _ = file.ReadAt(content, firstIndex*int64(nodeBytes)) // A short read fails the comparison.
	}
	for storedIndex := firstIndex; storedIndex < endIndex; storedIndex, content = storedIndex+1, content[nodeBytes:] {
		level, index := tlog.SplitStoredHashIndex(storedIndex)
		id := nodeID{level: level + minStoredLevel, index: uint64(index)}
		if !bytes.Equal(content[:nodeBytes], f.encodeNode(id, types.Hash(content))) {
			absent = append(absent, id)
		}
	}
	return absent
}

func (f *nodeFile) writeNode(id nodeID, hash types.Hash) error {
	if id.level < minStoredLevel {
		return nil
	}
	file, err := f.fs.OpenReadWrite(f.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(f.encodeNode(id, hash), computeOffset(id))
	return errors.Join(err, file.Close())
}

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

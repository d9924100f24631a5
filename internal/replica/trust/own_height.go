package trust

import (
	"bytes"
	"encoding/binary"

	"marlowe.example/marrow/internal/storage/recordlog"
	"marlowe.example/marrow/types"
)

// ownHeightSuffix names the file with Keeper.ownHeightPrefix and the height and hash of the last checkpoint that the node
// itself has written. The checkpoint alone shows no rollback, since an operator can give a later one to an intact node.
const ownHeightSuffix = ".own-height"

var ownHeightFormat = recordlog.Format{Name: "own-checkpoint-height", Version: 1}

// writeOwnBlock takes the header of a published block, whose finality the chain has fsynced.
func (k *Keeper) writeOwnBlock(header *types.Header) error {
	hash := header.Hash()
	payload := append(binary.BigEndian.AppendUint64(bytes.Clone(k.ownHeightPrefix), header.Height), hash[:]...)
	return recordlog.WriteFile(k.file.FS, k.file.Path+ownHeightSuffix, ownHeightFormat, payload)
}

// ReadOwnHeight returns a height that the data directory has had durably, or zero if the file is missing or unreadable.
func (k *Keeper) ReadOwnHeight() uint64 {
	height, _ := k.readOwnBlock()
	return height
}

// readOwnBlock returns zero values for what the file lacks.
func (k *Keeper) readOwnBlock() (height uint64, hash types.Hash) {
	if k.file.FS == nil {
		return 0, hash
	}
	payload, err := recordlog.ReadFile(k.file.FS, k.file.Path+ownHeightSuffix, ownHeightFormat)
	fields, hasPrefix := bytes.CutPrefix(payload, k.ownHeightPrefix)
	if err != nil || !hasPrefix || len(fields) < binary.Size(height) {
		return 0, hash
	}
	copy(hash[:], fields[binary.Size(height):])
	return binary.BigEndian.Uint64(fields), hash
}

package trust

import (
	"bytes"
	"encoding/binary"

	"marlowe.example/marrow/internal/storage/recordlog"
)

// ownHeightSuffix names the file with Keeper.ownHeightPrefix and the height of the last checkpoint that the node
// itself has written. The checkpoint alone shows no rollback, since an operator can give a later one to an intact node.
const ownHeightSuffix = ".own-height"

var ownHeightFormat = recordlog.Format{Name: "own-checkpoint-height", Version: 1}

// writeOwnHeight takes the height of a published block, whose finality the chain has fsynced.
func (k *Keeper) writeOwnHeight(height uint64) error {
	payload := binary.BigEndian.AppendUint64(bytes.Clone(k.ownHeightPrefix), height)
	return recordlog.WriteFile(k.file.FS, k.file.Path+ownHeightSuffix, ownHeightFormat, payload)
}

// ReadOwnHeight returns a height that the data directory has had durably, or zero if the file is missing or unreadable.
func (k *Keeper) ReadOwnHeight() uint64 {
	if k.file.FS == nil {
		return 0
	}
	payload, err := recordlog.ReadFile(k.file.FS, k.file.Path+ownHeightSuffix, ownHeightFormat)
	height, hasPrefix := bytes.CutPrefix(payload, k.ownHeightPrefix)
	if err != nil || !hasPrefix || len(height) != binary.Size(uint64(0)) {
		return 0
	}
	return binary.BigEndian.Uint64(height)
}

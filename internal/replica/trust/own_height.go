package trust

import (
	"bytes"
	"encoding/binary"

	"marlowe.example/marrow/internal/storage/recordlog"
	"marlowe.example/marrow/types"
)

// ownHeightSuffix names the file with CheckpointStore.ownHeightPrefix and the height and hash of the last checkpoint that the node
// itself has written. The checkpoint alone shows no rollback, since an operator can give a later one to an intact node.
const ownHeightSuffix = ".own-height"

var ownHeightFormat = recordlog.Format{Name: "own-checkpoint-height", Version: 1}

// writeOwnBlock takes the header of a published block, whose finality the chain has fsynced.
func (s *CheckpointStore) writeOwnBlock(header *types.Header) error {
	hash := header.Hash()
	payload := append(binary.BigEndian.AppendUint64(bytes.Clone(s.ownHeightPrefix), header.Height), hash[:]...)
	return recordlog.WriteFile(s.file.FS, s.file.Path+ownHeightSuffix, ownHeightFormat, payload)
}

// ReadOwnHeight returns a height that the data directory has had durably, or zero if the file is missing or unreadable.
func (s *CheckpointStore) ReadOwnHeight() uint64 {
	height, _ := s.readOwnBlock()
	return height
}

// readOwnBlock returns zero values for what the file lacks.
func (s *CheckpointStore) readOwnBlock() (height uint64, hash types.Hash) {
	if s.file.FS == nil {
		return 0, hash
	}
	payload, err := recordlog.ReadFile(s.file.FS, s.file.Path+ownHeightSuffix, ownHeightFormat)
	fields, hasPrefix := bytes.CutPrefix(payload, s.ownHeightPrefix)
	if err != nil || !hasPrefix || len(fields) < binary.Size(height) {
		return 0, hash
	}
	copy(hash[:], fields[binary.Size(height):])
	return binary.BigEndian.Uint64(fields), hash
}

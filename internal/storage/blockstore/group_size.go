package blockstore

import (
	"encoding/binary"

	"marlowe.example/marrow/internal/storage/recordlog"
)

// groupSizeName exists only in a store of OpenWithGroupSize, so that OpenReadOnly finds its files.
const groupSizeName = "group-size"

var groupSizeFormat = recordlog.Format{Name: "marrow-group-size", Version: 1, IsReplaceable: true}

func (l *layout) saveGroupSize() error {
	if l.groupSize == defaultGroupSize {
		return nil
	}
	return recordlog.WriteFile(l.fs, l.joinPath(groupSizeName), groupSizeFormat, binary.BigEndian.AppendUint64(nil, l.groupSize))
}

// withSavedGroupSize keeps the default size if the file is absent or damaged.
func (l layout) withSavedGroupSize() layout {
	if encoded, err := recordlog.ReadFile(l.fs, l.joinPath(groupSizeName), groupSizeFormat); err == nil && len(encoded) == 8 {
		l.groupSize = binary.BigEndian.Uint64(encoded)
	}
	return l
}

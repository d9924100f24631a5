package home

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/storage/usedids"
	"marlowe.example/marrow/types"
)

// OpenInheritedIDs returns the IDs that the network's predecessor has used, or nil if it has none.
func (h *Home) OpenInheritedIDs() (*usedids.Set, error) {
	if h.Genesis.Predecessor == nil {
		return nil, nil
	}
	return usedids.Open(vfs.Default, h.ResolvePath(types.GenesisIDsFile), h.Genesis.Predecessor.IDsHash)
}

package node

import (
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/replica"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/storage/recordlog"
)

// dataIdentityFile has the result of readFileIdentity for the watermarks at the end of the last recovery.
// Unlike the digest it survives a reboot, and no file-level restore or copy matches it (rule 12).
const dataIdentityFile = replica.WatermarksFile + "-identity"

const unknownFileIdentity = "unknown"

var dataIdentityFormat = recordlog.Format{Name: "data-identity", Version: 1}

func readDataIdentity(h *home.Home) (path, identity string) {
	directory := h.DataDirectory()
	return filepath.Join(directory, dataIdentityFile), readFileIdentity(filepath.Join(directory, replica.WatermarksFile))
}

func hasOriginalData(fs vfs.FS, h *home.Home) bool {
	path, identity := readDataIdentity(h)
	stored, err := recordlog.ReadFile(fs, path, dataIdentityFormat)
	return err == nil && string(stored) == identity
}

// StoreDataIdentity records that the present data of h is no backup.
func StoreDataIdentity(fs vfs.FS, h *home.Home) error {
	if hasOriginalData(fs, h) {
		return nil
	}
	path, identity := readDataIdentity(h)
	return recordlog.WriteFile(fs, path, dataIdentityFormat, []byte(identity))
}

// handleRole uses LaneDisk, so that the identity is durable before the first approval.
func (n *node) handleRole() {
	if role := n.replica.Peers.Role(); role == peers.RoleActive || role == peers.RoleStandby {
		n.replica.Context.RunOrFail(loop.LaneDisk, func() error { return StoreDataIdentity(n.options.FS, n.home) }, nil)
	}
	n.publishReport()
}

package node

import (
	"path/filepath"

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

func (n *node) readDataIdentity() (path, identity string) {
	directory := n.home.DataDirectory()
	return filepath.Join(directory, dataIdentityFile), readFileIdentity(filepath.Join(directory, replica.WatermarksFile))
}

func (n *node) hasOriginalData() bool {
	path, identity := n.readDataIdentity()
	stored, err := recordlog.ReadFile(n.options.FS, path, dataIdentityFormat)
	return err == nil && string(stored) == identity
}

func (n *node) storeDataIdentity() error {
	if n.hasOriginalData() {
		return nil
	}
	path, identity := n.readDataIdentity()
	return recordlog.WriteFile(n.options.FS, path, dataIdentityFormat, []byte(identity))
}

// handleRole uses LaneDisk, so that the identity is durable before the first approval.
func (n *node) handleRole() {
	if role := n.replica.Peers.Role(); role == peers.RoleActive || role == peers.RoleStandby {
		n.replica.Context.RunOrFail(loop.LaneDisk, n.storeDataIdentity, nil)
	}
	n.publishReport()
}

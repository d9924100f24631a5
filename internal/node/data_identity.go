package node

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/replica"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/storage/recordlog"
)

// dataIdentityFile has the result of readDataIdentity at the end of the last recovery. Unlike the digest it survives a reboot (rule 12).
const dataIdentityFile = replica.WatermarksFile + "-identity"

// overwriteMarkerFile is written only before dataIdentityFile, so a new change time shows a copy over the existing files.
const overwriteMarkerFile = "overwrite-marker"

const unknownFileIdentity = "unknown"

var dataIdentityFormat = recordlog.Format{Name: "data-identity", Version: 1}

// fileTimes are in Unix nanoseconds, and zero if unknown. No program can set changedAt, the inode's change time.
type fileTimes struct{ modifiedAt, changedAt int64 }

func locateDataFile(h *home.Home, name string) string { return filepath.Join(h.DataDirectory(), name) }

// readDataIdentity returns a value that the node's writes keep. A restore changes it by creating the
// watermarks, by overwriting the marker or, if it skips unchanged files, by setting the watermarks' modification time.
func readDataIdentity(h *home.Home) string {
	watermarksPath := locateDataFile(h, replica.WatermarksFile)
	changedAt := readFileTimes(locateDataFile(h, overwriteMarkerFile)).changedAt
	if watermarks := readFileTimes(watermarksPath); watermarks.modifiedAt != watermarks.changedAt {
		changedAt = max(changedAt, watermarks.changedAt)
	}
	return fmt.Sprintf("%s, changed %d", readFileIdentity(watermarksPath), changedAt)
}

func hasOriginalData(fs vfs.FS, h *home.Home) bool {
	stored, err := recordlog.ReadFile(fs, locateDataFile(h, dataIdentityFile), dataIdentityFormat)
	return err == nil && string(stored) == readDataIdentity(h)
}

// detectCopiedData deletes an identity that does not match, because the next write of the watermarks could make it match again.
func detectCopiedData(fs vfs.FS, h *home.Home) (isCopied bool, err error) {
	if hasOriginalData(fs, h) {
		return false, nil
	}
	if err := fs.Remove(locateDataFile(h, dataIdentityFile)); errors.Is(err, os.ErrNotExist) {
		return true, nil
	} else if err != nil {
		return true, err
	}
	return true, recordlog.SyncDirectory(fs, h.DataDirectory())
}

// StoreDataIdentity records that the present data of h is no backup.
func StoreDataIdentity(fs vfs.FS, h *home.Home) error {
	if hasOriginalData(fs, h) {
		return nil
	}
	if err := recordlog.WriteFile(fs, locateDataFile(h, overwriteMarkerFile), dataIdentityFormat, []byte(overwriteMarkerFile)); err != nil {
		return err
	}
	return recordlog.WriteFile(fs, locateDataFile(h, dataIdentityFile), dataIdentityFormat, []byte(readDataIdentity(h)))
}

// recordDataIdentity uses LaneDisk, so that the identity is durable before the first approval. The standby role alone
// does not suffice: of two restored instances of a key, one becomes a standby while no validator has recovered.
func (n *node) recordDataIdentity() {
	table := n.replica.Peers
	if !n.isIdentityRecorded && (table.Role() == peers.RoleActive || (table.Role() == peers.RoleStandby && table.IsNetworkActive())) {
		n.isIdentityRecorded = true
		n.replica.Context.RunOrFail(loop.LaneDisk, func() error { return StoreDataIdentity(n.options.FS, n.home) }, nil)
	}
}

func (n *node) handleRole() {
	n.isIdentityRecorded = false
	n.recordDataIdentity()
	n.publishReport()
}

package node

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/replica"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/internal/storage/recordlog"
)

// dataIdentityFile has the result of readDataIdentity at the end of the last recovery. Unlike the digest it survives a reboot (rule 12).
const dataIdentityFile = replica.WatermarksFile + "-identity"

// overwriteMarkerFile is written only before dataIdentityFile, so a new change time shows a copy over the existing files.
// Only new data, and that of a release before protocol version 4, lacks it.
const overwriteMarkerFile = "overwrite-marker"

// maxCopyDuration bounds the time from the creation of a copy of the watermarks to the end of its content.
const maxCopyDuration = 500 * time.Millisecond

var dataIdentityFormat = recordlog.Format{Name: "data-identity", Version: 1}

// fileTimes are in Unix nanoseconds, and zero if unknown. No program can set changedAt, the inode's change time.
type fileTimes struct{ createdAt, modifiedAt, changedAt int64 }

func locateDataFile(h *home.Home, name string) string { return filepath.Join(h.DataDirectory(), name) }

// readDataIdentity returns a value that the node's writes keep. A restore changes it by creating the
// watermarks, by overwriting the marker or, if it skips unchanged files, by setting the watermarks' modification time.
func readDataIdentity(h *home.Home) string {
	watermarksPath := locateDataFile(h, replica.WatermarksFile)
	changedAt := readFileTimes(locateDataFile(h, overwriteMarkerFile)).changedAt
	if watermarks := readFileTimes(watermarksPath); watermarks.modifiedAt != watermarks.changedAt {
		changedAt = max(changedAt, watermarks.changedAt)
	}
	return fmt.Sprintf("%s, changed %d", home.ReadFileIdentity(watermarksPath), changedAt)
}

func hasOriginalData(fs vfs.FS, h *home.Home) bool {
	stored, err := recordlog.ReadFile(fs, locateDataFile(h, dataIdentityFile), dataIdentityFormat)
	return err == nil && string(stored) == readDataIdentity(h)
}

// hasOutdatedWatermarks reports whether the watermarks are older than those that a process has stored in the same file.
func hasOutdatedWatermarks(fs vfs.FS, h *home.Home) (bool, error) {
	file, _, err := blockstore.OpenStateFile(fs, locateDataFile(h, replica.WatermarksFile))
	if err != nil && !errors.Is(err, blockstore.ErrDamaged) {
		return false, err
	}
	return file.GetSequence() < readSequenceAttribute(locateDataFile(h, dataIdentityFile)), file.Close()
}

// hasOriginalFileTimes judges the data of a release that records no identity. A node rewrites its watermarks
// long after their creation. A copy either sets their modification time, or writes them only once.
func hasOriginalFileTimes(h *home.Home) bool {
	times := readFileTimes(locateDataFile(h, replica.WatermarksFile))
	return times.modifiedAt == times.changedAt && time.Duration(times.modifiedAt-times.createdAt) > maxCopyDuration && !hasOverwrittenFile(h)
}

// hasOverwrittenFile checks files that a node replaces only by a rename, which modifies their
// directory after their content. A copy over the existing file modifies only the content.
func hasOverwrittenFile(h *home.Home) bool {
	return slices.ContainsFunc([]string{"blocks/blocks/checkpoint", "history/manifest"}, func(name string) bool {
		path := locateDataFile(h, name)
		return readFileTimes(path).modifiedAt > readFileTimes(filepath.Dir(path)).modifiedAt
	})
}

// detectCopiedData stores its result, because the next write of the watermarks could make a copy appear original.
func detectCopiedData(fs vfs.FS, h *home.Home) (isCopied bool, err error) {
	if hasOriginalData(fs, h) {
		if isOutdated, err := hasOutdatedWatermarks(fs, h); err != nil || !isOutdated {
			return false, err
		}
	}
	removalErr := fs.Remove(locateDataFile(h, dataIdentityFile))
	_, markerErr := fs.Stat(locateDataFile(h, overwriteMarkerFile))
	switch {
	case removalErr != nil && !errors.Is(removalErr, os.ErrNotExist):
		return true, removalErr
	case !errors.Is(markerErr, os.ErrNotExist):
		return true, errors.Join(markerErr, recordlog.SyncDirectory(fs, h.DataDirectory()))
	case removalErr != nil && hasOriginalFileTimes(h):
		return false, StoreDataIdentity(fs, h)
	}
	return true, writeOverwriteMarker(fs, h)
}

func writeOverwriteMarker(fs vfs.FS, h *home.Home) error {
	return recordlog.WriteFile(fs, locateDataFile(h, overwriteMarkerFile), dataIdentityFormat, []byte(overwriteMarkerFile))
}

// StoreDataIdentity records that the present data of h is no backup.
func StoreDataIdentity(fs vfs.FS, h *home.Home) error {
	if hasOriginalData(fs, h) {
		return nil
	}
	if err := writeOverwriteMarker(fs, h); err != nil {
		return err
	}
	return recordlog.WriteFile(fs, locateDataFile(h, dataIdentityFile), dataIdentityFormat, []byte(readDataIdentity(h)))
}

// identityRecorder keeps the identity of a running node's data up to date. It belongs to LaneDisk.
type identityRecorder struct {
	fs   vfs.FS
	home *home.Home
	// watermarksIdentity is that of the file which the process writes.
	watermarksIdentity string
}

// storeIdentity takes the sequence number of the process's last write of the watermarks.
func (r *identityRecorder) storeIdentity(sequence uint64) error {
	r.watermarksIdentity = cmp.Or(r.watermarksIdentity, r.readWatermarksIdentity())
	err := StoreDataIdentity(r.fs, r.home)
	r.storeSequence(sequence)
	return err
}

func (r *identityRecorder) readWatermarksIdentity() string {
	return home.ReadFileIdentity(locateDataFile(r.home, replica.WatermarksFile))
}

func (r *identityRecorder) storeSequence(sequence uint64) bool {
	return writeSequenceAttribute(locateDataFile(r.home, dataIdentityFile), sequence)
}

// renewIdentity accepts new change times, as those of a chown. If they come from a restore instead,
// that has either replaced the watermarks, or the next start finds them below sequence.
func (r *identityRecorder) renewIdentity(sequence uint64) error {
	if !r.storeSequence(sequence) || hasOriginalData(r.fs, r.home) || r.readWatermarksIdentity() != r.watermarksIdentity {
		return nil
	}
	return r.storeIdentity(sequence)
}

// recordDataIdentity uses LaneDisk, so that the identity is durable before the first approval. The standby role alone
// does not suffice: of two restored instances of a key, one becomes a standby while no validator has recovered.
func (n *node) recordDataIdentity() {
	table := n.replica.Peers
	if table.Role() != peers.RoleActive && (table.Role() != peers.RoleStandby || n.isIdentityRecorded || !table.IsNetworkActive()) {
		return
	}
	isRenewal := n.isIdentityRecorded
	n.isIdentityRecorded = true
	n.replica.Context.RunOrFail(loop.LaneDisk, func() error {
		sequence, err := n.replica.Consensus.Signer.GetSequence()
		switch {
		case err != nil:
			return err
		case isRenewal:
			return n.identity.renewIdentity(sequence)
		}
		return errors.Join(n.home.RemoveLaunchMarker(), n.identity.storeIdentity(sequence))
	}, nil)
}

func (n *node) handleRole() {
	n.isIdentityRecorded = false
	n.recordDataIdentity()
	n.publishReport()
}

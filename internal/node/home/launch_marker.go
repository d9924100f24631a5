package home

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/storage/recordlog"
)

// launchMarkerFile shows that the home's vote key has not been active yet, which tells a launch from a restore (rule 12).
const launchMarkerFile = "launch-marker"

const unknownFileIdentity = "unknown"

// buildLaunchMarker returns content that is valid neither in a copy of the marker nor for another vote key.
func (h *Home) buildLaunchMarker() (string, error) {
	key, err := os.ReadFile(h.ResolvePath(ValidatorKeyFile))
	return fmt.Sprintf("%s, key file %x\n", ReadFileIdentity(h.ResolvePath(launchMarkerFile)), sha256.Sum256(key)), err
}

// WriteLaunchMarker records that the vote key, if the home has one, has signed nothing on its network.
// It does not sync the file, whose loss costs at most a confirmation.
func (h *Home) WriteLaunchMarker() error {
	if _, err := os.Stat(h.ResolvePath(ValidatorKeyFile)); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	path := h.ResolvePath(launchMarkerFile)
	if err := os.WriteFile(path, nil, 0o600); err != nil {
		return err
	}
	content, err := h.buildLaunchMarker()
	if err != nil {
		return err
	}
	return errors.Join(os.WriteFile(path, []byte(content), 0o600), resetAccessTime(path))
}

// HasLaunchMarker reports whether the home has the original file of WriteLaunchMarker, and no other
// program has read it. A read can be a copy of the home, in which the key may have been active.
func (h *Home) HasLaunchMarker() bool {
	return h.hasOriginalLaunchMarker() && !hasNewAccessTime(h.ResolvePath(launchMarkerFile))
}

// hasOriginalLaunchMarker ignores a marker in a read-only home, because no process could have removed it.
func (h *Home) hasOriginalLaunchMarker() bool {
	file, err := os.OpenFile(h.ResolvePath(launchMarkerFile), os.O_RDWR|keepAccessTimeFlag, 0)
	if err != nil {
		return false
	}
	defer file.Close()
	stored, readErr := io.ReadAll(file)
	expected, err := h.buildLaunchMarker()
	return readErr == nil && err == nil && string(stored) == expected
}

// RemoveLaunchMarker durably removes the marker. If the directory is read-only, it truncates the file.
func (h *Home) RemoveLaunchMarker() error {
	if !h.hasOriginalLaunchMarker() {
		return nil
	}
	path := h.ResolvePath(launchMarkerFile)
	if os.Remove(path) != nil {
		return os.Truncate(path, 0)
	}
	return recordlog.SyncDirectory(vfs.Default, h.Directory)
}

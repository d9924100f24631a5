package home

import (
	"crypto/sha256"
	"errors"
	"fmt"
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
	return os.WriteFile(path, []byte(content), 0o600)
}

// HasLaunchMarker reports whether the home has the original file of WriteLaunchMarker. One in a
// read-only home does not count, because no process could have removed it.
func (h *Home) HasLaunchMarker() bool {
	path := h.ResolvePath(launchMarkerFile)
	if file, err := os.OpenFile(path, os.O_WRONLY, 0); err != nil || file.Close() != nil {
		return false
	}
	stored, readErr := os.ReadFile(path)
	expected, err := h.buildLaunchMarker()
	return readErr == nil && err == nil && string(stored) == expected
}

// RemoveLaunchMarker durably removes the marker. If the directory is read-only, it truncates the file.
func (h *Home) RemoveLaunchMarker() error {
	if !h.HasLaunchMarker() {
		return nil
	}
	path := h.ResolvePath(launchMarkerFile)
	if os.Remove(path) != nil {
		return os.Truncate(path, 0)
	}
	return recordlog.SyncDirectory(vfs.Default, h.Directory)
}

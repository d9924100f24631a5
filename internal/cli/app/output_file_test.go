package app

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestOutputFileSyncsItsDirectoryAfterTheRename(t *testing.T) {
	directory := t.TempDir()
	path, isSynced := filepath.Join(directory, "genesis.json"), false
	directorySyncFS = vfs.WithLogging(vfs.Default, func(format string, arguments ...any) {
		if line := fmt.Sprintf(format, arguments...); strings.HasPrefix(line, "sync") && strings.HasSuffix(line, directory) {
			_, err := os.Stat(path)
			isSynced = err == nil
		}
	})
	t.Cleanup(func() { directorySyncFS = vfs.Default })
	if err := (OutputFile{Path: path}).WriteJSON(1); err != nil || !isSynced {
		t.Errorf("the error is %v and the directory is synced: %t, expected an fsync after the rename", err, isSynced)
	}
}

package history

import (
	"fmt"
	"log/slog"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/storage/history/table"
	"marlowe.example/marrow/types"
)

// CheckFiles fails if a table that the manifest in directory lists is missing or truncated. It writes
// nothing, and verifies no page. The index must not be open.
func CheckFiles(fs vfs.FS, directory string, genesis *types.Genesis) error {
	listed, err := readManifest(fs, directory, genesis.Hash(), slog.New(slog.DiscardHandler))
	if listed == nil {
		return err
	}
	for _, r := range slices.Concat(listed.runs[:familyArchived]...) {
		name := formatTableName(r.fileID)
		file, err := table.OpenFile(table.FileOptions{FS: fs, Path: fs.PathJoin(directory, name), FileID: r.fileID})
		if err == nil {
			if r.pageCount > 0 {
				err = file.ProbePage(r.pageCount - 1)
			}
			file.Release()
		}
		if err != nil {
			return fmt.Errorf("the history index's file %s is missing or truncated", name)
		}
	}
	return nil
}

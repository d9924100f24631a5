package history

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/storage/history/table"
	"marlowe.example/marrow/types"
)

// CheckFiles reads every page of the tables that the manifest in directory lists, and returns one error for each
// file with damage that its parity cannot repair. It writes nothing. The index must not be open.
func CheckFiles(ctx context.Context, fs vfs.FS, directory string, genesis *types.Genesis) (damage []error) {
	listed, err := readManifest(fs, directory, genesis.Hash(), slog.New(slog.DiscardHandler))
	if err != nil {
		return []error{err}
	} else if listed == nil && HasManifest(fs, directory) {
		return []error{errors.New("the history index has no intact manifest")}
	} else if listed == nil {
		return nil
	}
	for _, r := range slices.Concat(listed.runs[:familyArchived]...) {
		file, err := table.OpenFile(r.getFileOptions(fs, directory, true))
		if err == nil {
			err = file.VerifyPages(table.Extent{PageCount: r.pageCount}, ctx.Err)
			file.Release()
		}
		if err != nil {
			damage = append(damage, fmt.Errorf("the history index's file %s, of the heights %d to %d, is missing or damaged",
				formatTableName(r.fileID), r.heights.First, r.heights.Last))
		}
	}
	return damage
}

// HasManifest reports whether directory has a copy of the manifest, which may be damaged. A new index has none.
func HasManifest(fs vfs.FS, directory string) bool {
	return slices.ContainsFunc(manifestNames[:], func(name string) bool {
		_, err := fs.Stat(fs.PathJoin(directory, name))
		return !errors.Is(err, os.ErrNotExist)
	})
}

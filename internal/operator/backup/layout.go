package backup

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/replica"
	"marlowe.example/marrow/internal/replica/signer"
	"marlowe.example/marrow/types"
)

const (
	// replacedPrefix starts the name of a directory with the files that a restore has replaced.
	replacedPrefix = "old-"
	// stagingName is the directory in which a restore assembles the new files.
	stagingName      = "restore.tmp"
	lostAndFoundName = "lost+found"
)

var (
	trustDirectory     = filepath.Dir(home.CheckpointFile)
	blocksDirectory    = filepath.Join(home.DataSubdirectory, replica.BlocksDirectory)
	historyDirectory   = filepath.Join(home.DataSubdirectory, home.HistoryDirectory)
	snapshotsDirectory = filepath.Join(blocksDirectory, "snapshots")

	watermarksPath = filepath.Join(home.DataSubdirectory, replica.WatermarksFile)
	// restoreMarkerPaths make a node start a new incarnation, and refuse a plain confirmation until that is registered.
	restoreMarkerPaths = signer.ListRestoreMarkers(watermarksPath)

	// volumePaths are the directories that may be mount points or symbolic links. Parents precede their children.
	volumePaths = []string{
		trustDirectory, home.DataSubdirectory, historyDirectory,
		filepath.Join(home.DataSubdirectory, replica.SlasherDirectory),
		blocksDirectory, filepath.Join(blocksDirectory, "blocks"), snapshotsDirectory,
	}
	// publicFiles are copied even if they are symbolic links. Any other link may lead to a secret that
	// the operator keeps off the home's disk.
	publicFiles = []string{home.ConfigFile, home.GenesisFile, types.GenesisBalancesFile, types.GenesisIDsFile}
)

// isReservedName reports whether a directory entry belongs to the file system or to a restore.
func isReservedName(name string) bool {
	return name == lostAndFoundName || name == stagingName || strings.HasPrefix(name, replacedPrefix)
}

// externalStores are the directories that config.toml names as the archive and the digest store. Neither
// a backup nor a restore accesses them, even if they are inside the home.
type externalStores []fs.FileInfo

func findExternalStores(h *home.Home) (stores externalStores, _ error) {
	var paths []string
	if h.Config.Archive != "" && !strings.Contains(h.Config.Archive, "://") {
		paths = append(paths, h.Config.Archive)
	}
	if h.Config.GetDigestStoreKind() == apitypes.DigestStoreDirectory {
		paths = append(paths, h.Config.DigestStore)
	}
	for _, path := range paths {
		if info, err := os.Stat(h.ResolvePath(path)); err == nil {
			stores = append(stores, info)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return stores, nil
}

func (s externalStores) hasDirectory(info fs.FileInfo) bool {
	return slices.ContainsFunc(s, func(store fs.FileInfo) bool { return os.SameFile(store, info) })
}

// checkDisjoint fails if backupDirectory is inside the home or one of its volumes, or contains the home.
func checkDisjoint(backupDirectory, homeDirectory string) error {
	for _, path := range append([]string{"."}, volumePaths...) {
		volume := filepath.Join(homeDirectory, path)
		if home.IsInside(backupDirectory, volume) || home.IsInside(volume, backupDirectory) {
			return fmt.Errorf("the backup %s overlaps %s, expected a directory outside the home",
				backupDirectory, volume)
		}
	}
	return nil
}

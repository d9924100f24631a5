package backup

import (
	"context"
	"fmt"
	"path/filepath"

	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/types"
)

// openedBackup is a backup whose manifest, configuration and genesis are intact.
type openedBackup struct {
	*Manifest
	home *home.Home
}

// openBackup refuses a backup of another network than that of genesis, unless that is nil.
func openBackup(ctx context.Context, directory string, genesis *types.Genesis) (*openedBackup, error) {
	manifest, err := readManifest(directory)
	if err != nil {
		return nil, err
	}
	b := &openedBackup{Manifest: manifest, home: &home.Home{Directory: directory}}
	if genesis != nil {
		if err := b.checkNetwork(genesis, "the given genesis"); err != nil {
			return nil, err
		}
	}
	var parsedFiles []File
	for _, file := range manifest.Files {
		if file.Path == home.ConfigFile || file.Path == home.GenesisFile {
			parsedFiles = append(parsedFiles, file)
		}
	}
	if err := verifyFiles(ctx, parsedFiles, b.locateFile, nil); err != nil {
		return nil, err
	}
	if b.home, err = readPublicFiles(directory); err != nil {
		return nil, err
	}
	return b, b.checkNetwork(b.home.Genesis, "its own "+home.GenesisFile)
}

func (b *openedBackup) locateFile(path string) string { return filepath.Join(b.home.Directory, path) }

func (b *openedBackup) checkNetwork(genesis *types.Genesis, origin string) error {
	if hash := genesis.Hash(); hash != b.GenesisHash {
		return fmt.Errorf("the backup is of another network: its genesis hash is %v, but %s has %v",
			b.GenesisHash, origin, hash)
	}
	return nil
}

// Verify compares every file of the backup in directory with its manifest. genesis may be nil.
func Verify(ctx context.Context, directory string, genesis *types.Genesis, report ProgressFunc) (*Manifest, error) {
	b, err := openBackup(ctx, directory, genesis)
	if err != nil {
		return nil, err
	}
	return b.Manifest, verifyFiles(ctx, b.Files, b.locateFile, report)
}

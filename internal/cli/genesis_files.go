package cli

import (
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/types"
)

// installGenesis writes genesis, which was read from sourcePath, into a home. For a
// successor it also copies the files beside sourcePath.
func installGenesis(genesis *types.Genesis, sourcePath, homeDirectory string) error {
	if err := writeGenesis(filepath.Join(homeDirectory, home.GenesisFile), genesis); err != nil || genesis.Predecessor == nil {
		return err
	}
	copyFile := func(name string, expectedHash types.Hash) error {
		return outputFile{path: filepath.Join(homeDirectory, name)}.write(func(output io.Writer) error {
			return copyVerifiedFile(output, filepath.Join(filepath.Dir(sourcePath), name), expectedHash)
		})
	}
	if err := copyFile(types.GenesisBalancesFile, genesis.Predecessor.BalancesHash); err != nil {
		return err
	}
	return copyFile(types.GenesisIDsFile, genesis.Predecessor.IDsHash)
}

func copyVerifiedFile(output io.Writer, path string, expectedHash types.Hash) error {
	file, err := os.Open(path)
	if err != nil {
		return fmt.Errorf("a node of a successor network needs all files of 'marrow genesis export': %w", err)
	}
	defer file.Close()
	hasher := sha256.New()
	if _, err := io.Copy(io.MultiWriter(output, hasher), file); err != nil {
		return err
	}
	if hash := types.Hash(hasher.Sum(nil)); hash != expectedHash {
		return fmt.Errorf("%s has SHA-256 %v, but the genesis expects %v", path, hash, expectedHash)
	}
	return nil
}

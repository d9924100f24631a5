package app

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/types"
)

func ReadVerifiedGenesis(path string) (*types.Genesis, error) {
	genesis, err := home.ReadGenesis(path)
	if err != nil {
		return nil, err
	}
	return genesis, genesis.VerifyPossession(bls.NewScheme())
}

// WriteGenesis never replaces a file, because receipts cannot be verified without their genesis.
func WriteGenesis(path string, genesis *types.Genesis) error {
	existing, err := home.ReadGenesis(path)
	if errors.Is(err, fs.ErrNotExist) {
		return OutputFile{Path: path}.WriteJSON(genesis)
	}
	if err != nil || existing.Hash() != genesis.Hash() {
		return fmt.Errorf("%s exists with other content: move it away if no network uses it", path)
	}
	return nil
}

// InstallGenesis writes genesis, which was read from sourcePath, into a home. For a
// successor it also copies the files beside sourcePath.
func InstallGenesis(genesis *types.Genesis, sourcePath, homeDirectory string) error {
	if err := WriteGenesis(filepath.Join(homeDirectory, home.GenesisFile), genesis); err != nil || genesis.Predecessor == nil {
		return err
	}
	copyFile := func(name string, expectedHash types.Hash) error {
		return OutputFile{Path: filepath.Join(homeDirectory, name)}.Write(func(output io.Writer) error {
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

// AddHomeFlag adds a required flag.
func AddHomeFlag(command *cobra.Command, directory *string) {
	command.Flags().StringVar(directory, "home", "", "`DIRECTORY` with the node's config.toml, genesis.json and keys")
	RequireFlags(command, "home")
}

// LoadNodeKeys reads a home that may have no genesis yet, and checks its role.
func LoadNodeKeys(directory string, isObserver bool) (*home.Home, error) {
	h := &home.Home{Directory: directory}
	switch err := h.LoadConfigAndKeys(); {
	case err != nil:
		return nil, ExplainMissingHome(err)
	case isObserver && h.ValidatorKey != nil:
		return nil, fmt.Errorf("%s is a validator's home: create an observer's with 'marrow init --observer'", directory)
	case !isObserver && h.ValidatorKey == nil:
		return nil, fmt.Errorf("%s is an observer's home: create a validator's with 'marrow init'", directory)
	}
	return h, nil
}

func ExplainMissingHome(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w\n'marrow init' creates a home, and 'marrow genesis install' adds the network's genesis to it", err)
	}
	return err
}

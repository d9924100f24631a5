package app

import (
	"cmp"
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

// AddHashFlag adds --hash. Without the flag, *hash stays nil.
func AddHashFlag(command *cobra.Command, hash **types.Hash) {
	command.Flags().Func("hash", "fail unless the genesis has this `HASH`", func(text string) error {
		*hash = new(types.Hash)
		return (*hash).UnmarshalText([]byte(text))
	})
}

// ReadAgreedGenesis is ReadVerifiedGenesis for a genesis that must have expectedHash, unless that is nil.
func ReadAgreedGenesis(path string, expectedHash *types.Hash) (*types.Genesis, error) {
	genesis, err := ReadVerifiedGenesis(path)
	if err == nil && expectedHash != nil && genesis.Hash() != *expectedHash {
		return nil, fmt.Errorf("%s has the hash %v, expected %v: do not use it, and ask the cooperative for the agreed file",
			path, genesis.Hash(), *expectedHash)
	}
	return genesis, err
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
// successor it also copies the files beside sourcePath. The files get the owner of the home.
func InstallGenesis(genesis *types.Genesis, sourcePath, homeDirectory string) error {
	homeInfo, err := os.Stat(homeDirectory)
	if err != nil {
		return err
	}
	genesisPath := filepath.Join(homeDirectory, home.GenesisFile)
	_, missingErr := os.Lstat(genesisPath)
	// An existing file may be in a read-only home.
	if err = WriteGenesis(genesisPath, genesis); err == nil && missingErr != nil {
		err = home.CopyOwner(genesisPath, homeInfo)
	}
	if err != nil || genesis.Predecessor == nil {
		return err
	}
	copyFile := func(name string, expectedHash types.Hash) error {
		path := filepath.Join(homeDirectory, name)
		err := OutputFile{Path: path}.Write(func(output io.Writer) error {
			return copyVerifiedFile(output, filepath.Join(filepath.Dir(sourcePath), name), expectedHash)
		})
		return cmp.Or(err, home.CopyOwner(path, homeInfo))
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

func ExplainMissingHome(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w\n'marrow init' creates a home, and 'marrow genesis install' adds the network's genesis to it", err)
	}
	return err
}

// Package home reads and creates a node's home: its configuration, genesis and
// keys. Everything that a running node changes, except its trusted checkpoint, is in
// the data subdirectory.
package home

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/pelletier/go-toml/v2"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/base/crypto/ed25519"
	"marlowe.example/marrow/internal/storage/checkpointfile"
	"marlowe.example/marrow/internal/storage/recordlog"
	"marlowe.example/marrow/types"
)

// The files of a home.
const (
	ConfigFile       = "config.toml"
	GenesisFile      = "genesis.json"
	TransportKeyFile = "transport.key"
	ValidatorKeyFile = "validator.key"
	DataSubdirectory = "data"
	// CheckpointFile has a directory of its own, which can be writable in a read-only home.
	CheckpointFile = "trust/checkpoint.json"
)

// Home is a loaded home directory.
type Home struct {
	// Directory is an absolute path.
	Directory    string
	Config       Config
	Genesis      *types.Genesis
	TransportKey *ed25519.PrivateKey
	// ValidatorKey is nil for an observer.
	ValidatorKey *bls.SecretKey
}

// Load reads the home in directory. Encrypted keys use ReadPassphrase.
func Load(directory string) (*Home, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	h := &Home{Directory: directory}
	if err := h.LoadConfigAndKeys(); err != nil {
		return nil, err
	}
	if h.Genesis, err = ReadGenesis(h.ResolvePath(GenesisFile)); err != nil {
		return nil, err
	}
	return h, nil
}

// LoadConfigAndKeys reads everything in h.Directory except the genesis.
func (h *Home) LoadConfigAndKeys() (err error) {
	if h.Config, err = ReadConfig(h.Directory); err != nil {
		return err
	}
	if h.TransportKey, err = ReadSigningKey(h.ResolvePath(TransportKeyFile)); err != nil {
		return err
	}
	// Lstat, so that a dangling link is an error and does not select the observer role.
	if _, err = os.Lstat(h.ResolvePath(ValidatorKeyFile)); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	h.ValidatorKey, err = ReadValidatorKey(h.ResolvePath(ValidatorKeyFile))
	return err
}

// Create writes the configuration and keys of h, and overwrites nothing. An
// empty passphrase leaves the keys unencrypted. The caller adds genesis.json,
// which in a ceremony depends on these keys.
func Create(h *Home, passphrase string) error {
	if err := h.Config.Validate(); err != nil {
		return err
	}
	if err := recordlog.MakeDirectory(vfs.Default, h.Directory); err != nil {
		return err
	}
	for _, name := range []string{ConfigFile, TransportKeyFile, ValidatorKeyFile} {
		if _, err := os.Lstat(h.ResolvePath(name)); err == nil {
			return fmt.Errorf("%s: %w", h.ResolvePath(name), fs.ErrExist)
		}
	}
	if err := WriteSigningKey(h.ResolvePath(TransportKeyFile), h.TransportKey, passphrase); err != nil {
		return err
	}
	if h.ValidatorKey != nil {
		if err := WriteValidatorKey(h.ResolvePath(ValidatorKeyFile), h.ValidatorKey, passphrase); err != nil {
			return err
		}
	}
	config, err := toml.Marshal(h.Config)
	if err != nil {
		return err
	}
	return WritePrivateFile(h.ResolvePath(ConfigFile), config)
}

// HistoryDirectory is the history index's entry in a data directory.
const HistoryDirectory = "history"

// DataDirectory returns the directory of everything that the node writes.
func (h *Home) DataDirectory() string { return h.ResolvePath(DataSubdirectory) }

// LocateCheckpoint returns the file of the node's trusted checkpoint in fileSystem.
func (h *Home) LocateCheckpoint(fileSystem vfs.FS) checkpointfile.File {
	return checkpointfile.File{FS: fileSystem, Path: h.ResolvePath(CheckpointFile)}
}

// ResolvePath interprets a relative path as starting at the home.
func (h *Home) ResolvePath(path string) string {
	if filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(h.Directory, path)
}

// ReadConfig reads the config.toml of the home in directory.
func ReadConfig(directory string) (Config, error) {
	return ParseFile(filepath.Join(directory, ConfigFile), ParseConfig)
}

// WriteConfig replaces the config.toml of the home in directory.
func WriteConfig(directory string, config Config) error {
	data, err := toml.Marshal(config)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(directory, ConfigFile), data, 0o644)
}

// ReadGenesis reads a genesis file.
func ReadGenesis(path string) (*types.Genesis, error) { return ParseFile(path, types.ParseGenesis) }

// Package devnet creates and runs test networks with one process per validator.
package devnet

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"marlowe.example/marrow/internal/base/strictjson"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/types"
)

const (
	// DefaultDirectory holds the network unless the user names another.
	DefaultDirectory = "marrow-devnet"
	// LogDirectory holds one log per process, inside the network's directory.
	LogDirectory = "logs"

	manifestFile    = "devnet.json"
	manifestVersion = 1
)

// Manifest is the content of devnet.json. Its paths are relative to its directory.
type Manifest struct {
	Version        int    `json:"version"`
	GenesisFile    string `json:"genesis"`
	CooperativeKey string `json:"cooperative_key"`
	// TokenFile and AuthorityFile are set if the APIs are reachable from other machines.
	TokenFile     string   `json:"token_file,omitempty"`
	AuthorityFile string   `json:"ca,omitempty"`
	Nodes         []Node   `json:"nodes"`
	Members       []Member `json:"members"`
	Spec          Spec     `json:"spec"`
}

// Node is one instance of a validator.
type Node struct {
	// Index is the validator's index, which a failover pair shares.
	Index types.NodeID `json:"index"`
	Home  string       `json:"home"`
	Host  string       `json:"host"`
	API   string       `json:"api"`
	Peer  string       `json:"peer"`
}

// Member is a member with the file of its owner and payment key.
type Member struct {
	Name string `json:"name"`
	Key  string `json:"key"`
}

// Network is a devnet directory.
type Network struct {
	Manifest
	Directory string
	Genesis   *types.Genesis
}

// Open reads the network in directory.
func Open(directory string) (*Network, error) {
	manifest, err := home.ParseFile(filepath.Join(directory, manifestFile), parseManifest)
	if err != nil {
		return nil, err
	}
	n := &Network{Manifest: manifest, Directory: directory}
	if n.Genesis, err = home.ReadGenesis(n.ResolvePath(n.GenesisFile)); err != nil {
		return nil, err
	}
	return n, nil
}

func parseManifest(data []byte) (manifest Manifest, err error) {
	if err := strictjson.Decode(data, &manifest); err != nil {
		return manifest, err
	}
	if manifest.Version != manifestVersion || len(manifest.Nodes) == 0 || len(manifest.Members) < 2 {
		return manifest, fmt.Errorf("expected version %d with at least 1 node and 2 members, got version %d with %d and %d",
			manifestVersion, manifest.Version, len(manifest.Nodes), len(manifest.Members))
	}
	return manifest, nil
}

// ErrInvalidSpec reports a spec that is out of range or contradicts an existing network.
var ErrInvalidSpec = errors.New("invalid network parameters")

// OpenOrCreate reopens the network in directory, which must match spec, or else
// creates it. With needsFreePorts it creates no network that cannot start here,
// because genesis fixes the addresses.
func OpenOrCreate(directory string, spec Spec, needsFreePorts bool) (*Network, error) {
	if _, err := os.Stat(filepath.Join(directory, manifestFile)); errors.Is(err, fs.ErrNotExist) {
		if spec, err = spec.Complete(); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrInvalidSpec, err)
		}
		if needsFreePorts {
			if err := spec.checkPorts(); err != nil {
				return nil, err
			}
		}
		return Create(directory, spec)
	}
	n, err := Open(directory)
	if err != nil {
		return nil, err
	}
	if err := spec.checkMatches(&n.Spec); err != nil {
		return nil, fmt.Errorf("%w: %w: omit the flag to reopen %s, or use another --dir", ErrInvalidSpec, err, directory)
	}
	return n, nil
}

// ResolvePath joins the network's directory and the elements of a relative path.
func (n *Network) ResolvePath(elements ...string) string {
	return filepath.Join(n.Directory, filepath.Join(elements...))
}

// ReadMemberKeys returns the key of every member, by index.
func (n *Network) ReadMemberKeys() (keys []*types.PrivateKey, err error) {
	keys = make([]*types.PrivateKey, len(n.Members))
	for index, member := range n.Members {
		if keys[index], err = home.ReadSigningKey(n.ResolvePath(member.Key)); err != nil {
			return nil, err
		}
	}
	return keys, nil
}

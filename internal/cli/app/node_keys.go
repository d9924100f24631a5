package app

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/types"
	"marlowe.example/marrow/verify"
)

// NodeKeys are the public keys that register a node. With them, the owner key's machine needs no secret of the node.
type NodeKeys struct {
	TransportKey types.PublicKey `json:"transport_key"`
	// ValidatorKey and ProofOfPossession are zero for an observer.
	ValidatorKey      bls.PublicKey `json:"validator_key,omitzero"`
	ProofOfPossession bls.Signature `json:"proof_of_possession,omitzero"`
}

func (k *NodeKeys) isObserver() bool { return k.ValidatorKey == bls.PublicKey{} }

// ReadNodeKeys reads a home that may have no genesis yet.
func ReadNodeKeys(directory string) (*NodeKeys, error) {
	h := &home.Home{Directory: directory}
	if err := h.LoadConfigAndKeys(); err != nil {
		return nil, ExplainMissingHome(err)
	}
	keys := &NodeKeys{TransportKey: h.TransportKey.PublicKey()}
	if h.ValidatorKey != nil {
		keys.ValidatorKey, keys.ProofOfPossession = h.ValidatorKey.PublicKey(), h.ValidatorKey.ProvePossession()
	}
	return keys, nil
}

func parseNodeKeys(data []byte) (*NodeKeys, error) {
	keys := new(NodeKeys)
	if err := verify.DecodeStrict(data, keys); err != nil {
		return nil, fmt.Errorf("not an output of 'marrow keys show HOME': %w", err)
	}
	if !keys.isObserver() && !bls.NewScheme().VerifyPossession(keys.ValidatorKey, keys.ProofOfPossession) {
		return nil, errors.New("proof_of_possession is not that of validator_key")
	}
	return keys, nil
}

// NodeKeyFlags select the node that a command registers.
type NodeKeyFlags struct{ homeDirectory, path string }

// AddFlags adds --home and --node-keys, which exclude each other.
func (f *NodeKeyFlags) AddFlags(command *cobra.Command) {
	command.Flags().StringVar(&f.homeDirectory, "home", "", "home `DIRECTORY` of the node to register")
	command.Flags().StringVar(&f.path, "node-keys", "", "`FILE` from 'marrow keys show HOME', in place of a --home on another machine")
	command.MarkFlagsMutuallyExclusive("home", "node-keys")
}

// IsSet reports whether one of the flags is given.
func (f *NodeKeyFlags) IsSet() bool { return *f != NodeKeyFlags{} }

// ReadKeys returns the selected node's keys, and checks its role.
func (f *NodeKeyFlags) ReadKeys(isObserver bool) (keys *NodeKeys, err error) {
	subject := f.homeDirectory + " is"
	if f.path != "" {
		subject = f.path + " has the keys of"
		keys, err = home.ParseFile(f.path, parseNodeKeys)
	} else {
		keys, err = ReadNodeKeys(f.homeDirectory)
	}
	switch {
	case err != nil:
		return nil, err
	case isObserver && !keys.isObserver():
		return nil, fmt.Errorf("%s a validator's home: create an observer's with 'marrow init --observer'", subject)
	case !isObserver && keys.isObserver():
		return nil, fmt.Errorf("%s an observer's home: create a validator's with 'marrow init'", subject)
	}
	return keys, nil
}

// ReadValidatorKeyFile reads a file like --node-keys for a validator.
func ReadValidatorKeyFile(path string) (*NodeKeys, error) {
	return (&NodeKeyFlags{path: path}).ReadKeys(false)
}

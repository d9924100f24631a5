package agedchain

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/operator/devnet"
	"marlowe.example/marrow/internal/storage/checkpointfile"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
	"marlowe.example/marrow/verify"
)

// FirstEraTransferID is the ID of the first member's transfer in era 1.
const FirstEraTransferID = "era-1"

// validateEras applies the ledger's rate limit on each member's stake changes.
func (s *Spec) validateEras() error {
	validatorCount := s.Network.ValidatorCount
	minEraCount, maxEraCount := 0, validatorCount*int(types.MinLiveProtocolVersion.Rules().StakeChangeBurst)
	if s.ReplacesValidators {
		minEraCount, maxEraCount = 3*validatorCount, 2*(maxEraCount+validatorCount)
	}
	switch {
	case s.EraCount < minEraCount || s.EraCount > maxEraCount:
		return fmt.Errorf("eras is %d, expected %d to %d for %d validators", s.EraCount, minEraCount, maxEraCount, validatorCount)
	case !(s.Participation >= 0 && s.Participation <= 1):
		return fmt.Errorf("participation is %v, expected 0 to 1", s.Participation)
	}
	return nil
}

// appendEras gives each founder an equal share of the eras, with its replacement halfway.
func (b *devnetBuilder) appendEras(ctx context.Context) error {
	founderCount := len(b.homes)
	for founder := range founderCount {
		validator, raiseCount := types.NodeID(founder), (b.spec.EraCount+founderCount-1-founder)/founderCount
		if b.spec.ReplacesValidators {
			raiseCount -= 2
		}
		for index := range raiseCount {
			if b.RaiseStake(validator); founder == 0 && index == 0 {
				b.StoreTransfer(FirstEraTransferID)
			}
			if b.spec.ReplacesValidators && index == (raiseCount-1)/2 {
				validator = b.ReplaceValidator(validator, founderCount+founder, []string{b.network.Nodes[founder].Peer})
			}
			if err := errors.Join(ctx.Err(), b.Err); err != nil {
				return err
			}
		}
	}
	return nil
}

// replaceFounders gives the founders new keys, so that the homes have the validators that join.
func replaceFounders(network *devnet.Network, keys *testnet.Network) error {
	founders := network.Genesis.Validators
	keys.Signers, keys.TransportKeys = slices.Repeat(keys.Signers, 2), slices.Repeat(keys.TransportKeys, 2)
	for index := range founders {
		transportKey, transportErr := types.GenerateKey()
		signer, signerErr := bls.GenerateKey(rand.Reader)
		if err := errors.Join(transportErr, signerErr); err != nil {
			return err
		}
		founder := &founders[index]
		founder.Key, founder.ProofOfPossession = signer.PublicKey(), signer.ProvePossession()
		founder.TransportKey, founder.Addresses = transportKey.PublicKey(), nil
		keys.Signers[index], keys.TransportKeys[index] = signer, transportKey
		network.Nodes[index].Index += types.NodeID(len(founders))
	}
	original := network.ResolvePath(network.GenesisFile)
	return errors.Join(devnet.WriteJSON(original, network.Genesis), network.WriteManifest(), linkIntoHomes(network, original, home.GenesisFile))
}

func writeCheckpoints(network *devnet.Network, checkpoint *verify.Checkpoint) error {
	original := checkpointfile.File{FS: vfs.Default, Path: network.ResolvePath(filepath.Base(home.CheckpointFile))}
	if err := original.Write(checkpoint); err != nil {
		return err
	}
	return linkIntoHomes(network, original.Path, home.CheckpointFile)
}

func linkIntoHomes(network *devnet.Network, original, name string) error {
	for _, listed := range network.Nodes {
		link := network.ResolvePath(listed.Home, name)
		if err := errors.Join(os.MkdirAll(filepath.Dir(link), 0o700), os.RemoveAll(link), os.Link(original, link)); err != nil {
			return err
		}
	}
	return nil
}

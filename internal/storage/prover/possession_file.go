package prover

import (
	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/storage/recordlog"
	"marlowe.example/marrow/types"
)

// possessionRetryBlocks is the number of blocks between two searches for registrations that could not be read.
const possessionRetryBlocks = 1024

var possessionsFormat = recordlog.Format{Name: "marrow-proofs-of-possession", Version: 1, IsReplaceable: true}

type storedPossession struct {
	key   bls.PublicKey
	proof bls.Signature
}

func (s *storedPossession) Code(c *codec.Coder) {
	c.Fixed(s.key[:])
	c.Fixed(s.proof[:])
}

// storedPossessions are verified proofs of the keys of protocol version 1, which outlast the pruning of their blocks.
type storedPossessions []storedPossession

func (s *storedPossessions) Code(c *codec.Coder) {
	codec.Slice(c, (*[]storedPossession)(s), types.MaxValidators)
}

func (s *storedPossessions) findProof(key bls.PublicKey) (bls.Signature, bool) {
	for _, stored := range *s {
		if stored.key == key {
			return stored.proof, true
		}
	}
	return bls.Signature{}, false
}

func (p *Prover) getPossessionsPath() string { return p.config.TreePath + "-possessions" }

// loadPossessions returns nothing for an unusable file.
func (p *Prover) loadPossessions() (stored storedPossessions) {
	encoded, err := recordlog.ReadFile(p.config.FS, p.getPossessionsPath(), possessionsFormat)
	if err != nil || codec.Decode(encoded, &stored) != nil {
		return nil
	}
	return stored
}

// storePossessions adds to the file the proofs that the state lacks and a stored block has.
func (p *Prover) storePossessions() error {
	registry := p.config.GetRegistry()
	if registry.Height < p.possessionSearchHeight.Load() {
		return nil
	}
	p.possessionSearchHeight.Store(registry.Height + possessionRetryBlocks)
	registrations := p.newRegistrationFinder(registry)
	var found storedPossessions
	for index := len(p.config.Genesis.Validators); index < len(registry.Validators); index++ {
		if validator := &registry.Validators[index]; validator.ProofOfPossession == (bls.Signature{}) {
			if proof, isFound := registrations.findProofOfPossession(types.NodeID(index)); isFound {
				found = append(found, storedPossession{validator.Key, proof})
			}
		}
	}
	if len(found) == 0 || len(found) <= len(registrations.loadStored()) {
		return nil
	}
	return recordlog.WriteFile(p.config.FS, p.getPossessionsPath(), possessionsFormat, codec.Encode(&found))
}

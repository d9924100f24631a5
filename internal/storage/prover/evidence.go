package prover

import (
	"fmt"

	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/types"
)

// ListProofsOfPossession returns the ProofsOfPossession of a document with signers.
// There are none if a signer was registered without Rules.HasHistoryRoot, in a block that cannot be read.
func (p *Prover) ListProofsOfPossession(signers types.Bitmap) (proofs []bls.Signature, err error) {
	genesis, registry := p.config.Genesis, p.config.GetRegistry()
	registrations := p.newRegistrationFinder(registry)
	for _, index := range genesis.ListAddedValidators(signers) {
		validator := registry.FindValidator(index)
		if validator == nil {
			return nil, fmt.Errorf("validator %d is not registered at height %d", index, registry.Height)
		}
		proof, isFound := validator.ProofOfPossession, true
		if proof == (bls.Signature{}) {
			proof, isFound = registrations.findProofOfPossession(index)
		}
		if !isFound {
			return nil, nil
		}
		proofs = append(proofs, proof)
	}
	return proofs, nil
}

// BuildEvidenceRecord exports evidence so that it verifies from the set of fromEra, or
// from any later checkpoint up to the tip.
func (p *Prover) BuildEvidenceRecord(fromEra uint64, evidence types.Evidence) (*types.EvidenceRecord, error) {
	genesis, registry := p.config.Genesis, p.config.GetRegistry()
	record := types.NewEvidenceRecord(genesis.Hash(), evidence)
	if len(genesis.ListAddedValidators(evidence.ListSigners())) == 0 {
		return record, nil
	}
	possessions, err := p.ListProofsOfPossession(evidence.ListSigners())
	if err != nil {
		return nil, err
	}
	proof, err := p.ReadFinalityProof(registry.Height)
	if err != nil {
		return nil, err
	}
	proof, steps, err := p.ProveBlock(fromEra, proof)
	if err != nil {
		return nil, err
	}
	if proof.Header.KeysHash != registry.KeysHash {
		return nil, fmt.Errorf("block %d registers a validator and is not committed yet", proof.Header.Height)
	}
	record.Keys = &types.KeysProof{
		AddedKeys: registry.Keys[len(genesis.Validators):], ProofsOfPossession: possessions, Finality: proof.Justification, Steps: steps,
	}
	return record, nil
}

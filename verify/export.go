package verify

import (
	"fmt"

	"marlowe.example/marrow/types"
)

// History is the part of a node's finalized history that documents cite.
type History interface {
	// Tip returns the finality of the highest finalized block.
	Tip() types.Justification
	// ReadEraProof returns the proof that ends era.
	ReadEraProof(era uint64) (*types.EraProof, error)
}

// readEras returns the proofs that lead from genesis to era.
func readEras(history History, era uint64) ([]types.EraProof, error) {
	var eras []types.EraProof
	for ended := range era {
		proof, err := history.ReadEraProof(ended)
		if err != nil {
			return nil, fmt.Errorf("read proof of era %d: %w", ended, err)
		}
		eras = append(eras, *proof)
	}
	return eras, nil
}

// ReadSet returns the validator set of era, and the proofs that lead to it. It
// trusts history, and checks no signature.
func ReadSet(genesis *types.Genesis, history History, era uint64) (*types.ValidatorSet, []types.EraProof, error) {
	eras, err := readEras(history, era)
	if err != nil {
		return nil, nil, err
	}
	set, err := deriveSet(genesis.ValidatorSet(), eras)
	return set, eras, err
}

// BuildEvidenceRecord exports evidence so that it verifies with only genesis.
// keys are the registered keys after history's tip. If a registration was
// finalized since the caller read them, it fails and the caller retries.
func BuildEvidenceRecord(genesis *types.Genesis, history History, keys types.RegisteredKeys, evidence types.Evidence) (*types.EvidenceRecord, error) {
	record := types.NewEvidenceRecord(genesis.Hash(), evidence)
	if !needsKeysProof(genesis, &evidence) {
		return record, nil
	}
	tip := history.Tip()
	if keys.Hash() != tip.Header.KeysHash || len(keys) < countRequiredKeys(&evidence) {
		return nil, fmt.Errorf("the %d given keys are not those of block %d, or lack a signer", len(keys), tip.Header.Height)
	}
	eras, err := readEras(history, tip.Header.Era())
	if err != nil {
		return nil, err
	}
	record.Keys = &types.KeysProof{AddedKeys: keys[len(genesis.Validators):], Finality: tip, Eras: eras}
	return record, nil
}

package verify

import (
	"errors"
	"fmt"
	"slices"

	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/types"
)

// VerifyEvidence checks every field of record.
func (v *Verifier) VerifyEvidence(record *types.EvidenceRecord) error {
	if err := record.CheckHeader(types.EvidenceRecordType, v.genesisHash); err != nil {
		return err
	}
	return v.runSession(0, func(s session) error {
		keys, err := s.verifyKeys(record)
		if err == nil {
			err = v.verifyOffense(&record.Evidence, keys)
		}
		expected := types.NewEvidenceRecord(v.genesisHash, record.Evidence)
		if err == nil && (record.Conflict != expected.Conflict || !slices.Equal(record.Offenders, expected.Offenders)) {
			return fmt.Errorf("conflict or offenders do not match the votes, which prove %s by validators %v", expected.Conflict, expected.Offenders)
		}
		return err
	})
}

func (v *Verifier) verifyOffense(evidence *types.Evidence, keys types.RegisteredKeys) error {
	checks, err := evidence.BuildChecks(v.genesisHash, keys)
	if err == nil && !v.scheme.Verify(checks...) {
		return types.ErrInvalidSignature
	}
	return err
}

// verifyKeys returns the keys that the record's signer sets refer to.
func (s session) verifyKeys(record *types.EvidenceRecord) (types.RegisteredKeys, error) {
	proof, signers := record.Keys, record.Evidence.ListSigners()
	if (proof != nil) != (len(s.genesis.ListAddedValidators(signers)) > 0) {
		return nil, errors.New("keys must be present exactly if a signer was registered after genesis")
	}
	if proof == nil {
		return s.genesisKeys, nil
	}
	finality := &types.FinalityProof{Justification: proof.Finality}
	if err := s.verifyBlock(finality, proof.Eras, proof.Steps); err != nil {
		return nil, describeFinalityError(finality, err)
	}
	keys := slices.Concat(s.genesisKeys, proof.AddedKeys)
	if keys.Hash() != proof.Finality.Header.KeysHash {
		return nil, fmt.Errorf("added_keys do not match keys_hash of block %d", proof.Finality.Header.Height)
	}
	return keys, s.verifySignerKeys(signers, keys, proof.ProofsOfPossession)
}

// requiresPossession reports whether nodes have the proof of possession of every key.
func (v *Verifier) requiresPossession() bool {
	return v.genesis.ProtocolVersion().Rules().HasHistoryRoot
}

// verifySignerKeys checks that no key of signers cancels or replaces another, so that
// even a history that withdrawn keys have forged accuses no key that did not sign.
// Unless requiresPossession, proofs may be empty.
func (v *Verifier) verifySignerKeys(signers types.Bitmap, keys types.RegisteredKeys, proofs []bls.Signature) error {
	var added []types.AddedKey
	for index := range signers.All() {
		switch isFounder := int(index) < len(v.genesisKeys); {
		case int(index) >= len(keys), isFounder && keys[index] != v.genesisKeys[index]:
			return fmt.Errorf("signer %d is not a known validator", index)
		case !isFounder:
			added = append(added, types.AddedKey{Index: index, Key: keys[index]})
		}
	}
	if len(added) > 0 && len(proofs) == 0 && !v.requiresPossession() {
		// A sole signer cannot cancel a key.
		if signers.Count() > 1 && !v.trustsKeys {
			return fmt.Errorf("the key of validator %d has no proof of possession, and is aggregated with other keys: "+
				"verify the document from a checkpoint (--checkpoint)", added[0].Index)
		}
		return nil
	}
	if len(proofs) != len(added) {
		return fmt.Errorf("proofs_of_possession has %d elements, expected %d", len(proofs), len(added))
	}
	for position := range added {
		added[position].ProofOfPossession = proofs[position]
	}
	return types.VerifyPossessions(v.scheme, added)
}

package verify

import (
	"errors"
	"fmt"
	"reflect"
	"slices"

	"marlowe.example/marrow/internal/crypto/bls"
	"marlowe.example/marrow/types"
)

// VerifyEvidence checks every field of record.
func (v *Verifier) VerifyEvidence(record *types.EvidenceRecord) error {
	if err := record.CheckHeader(types.EvidenceRecordType, v.genesisHash); err != nil {
		return err
	}
	keys, err := v.verifyKeys(record)
	if err != nil {
		return err
	}
	if err := v.verifyOffense(&record.Evidence, keys); err != nil {
		return err
	}
	expected := types.NewEvidenceRecord(v.genesisHash, record.Evidence)
	if record.Conflict != expected.Conflict || !slices.Equal(record.Offenders, expected.Offenders) {
		return fmt.Errorf("conflict or offenders do not match the votes, which prove %s by validators %v", expected.Conflict, expected.Offenders)
	}
	return nil
}

func (v *Verifier) verifyOffense(evidence *types.Evidence, keys types.RegisteredKeys) error {
	checks, err := evidence.BuildChecks(v.genesisHash, keys)
	if err == nil && !v.scheme.Verify(checks...) {
		return types.ErrInvalidSignature
	}
	return err
}

// verifyKeys returns the keys that the record's signer sets refer to.
func (v *Verifier) verifyKeys(record *types.EvidenceRecord) (types.RegisteredKeys, error) {
	proof := record.Keys
	if (proof != nil) != needsKeysProof(v.genesis, &record.Evidence) {
		return nil, errors.New("keys must be present exactly if a signer was registered after genesis")
	}
	if proof == nil {
		return v.genesisKeys, nil
	}
	if err := v.AddEras(proof.Eras); err != nil {
		return nil, err
	}
	if err := v.VerifyFinality(&types.FinalityProof{Justification: proof.Finality}); err != nil {
		return nil, err
	}
	keys := slices.Concat(v.genesisKeys, proof.AddedKeys)
	if keys.Hash() != proof.Finality.Header.KeysHash {
		return nil, fmt.Errorf("added_keys do not match keys_hash of block %d", proof.Finality.Header.Height)
	}
	return keys, nil
}

func needsKeysProof(genesis *types.Genesis, evidence *types.Evidence) bool {
	return countRequiredKeys(evidence) > len(genesis.Validators)
}

// countRequiredKeys returns the highest signer index plus 1.
func countRequiredKeys(evidence *types.Evidence) (count int) {
	for index := range evidence.First.Signers.Union(evidence.Second.Signers).All() {
		count = int(index) + 1
	}
	return count
}

// VerifyForkReport checks every field of report.
func (v *Verifier) VerifyForkReport(report *types.ForkReport) error {
	if err := report.CheckHeader(types.ForkReportType, v.genesisHash); err != nil {
		return err
	}
	if err := v.AddEras(report.Eras); err != nil {
		return err
	}
	set, err := v.trustedEras.findSet(report.Era)
	if err != nil {
		return err
	}
	expected := *report
	if err := expected.Summarize(v.genesis, set); err != nil {
		return err
	}
	if !reflect.DeepEqual(report, &expected) {
		return fmt.Errorf("summary does not match the proofs, which need %d evidence records and give height %d, offenders %v, offender_stake %s and total_stake %s",
			len(expected.Evidence), expected.Height, expected.Offenders, expected.OffenderStake, expected.TotalStake)
	}
	for index := range report.Branches {
		if err := report.Branches[index].Verify(v.scheme, v.genesisHash, set); err != nil {
			return fmt.Errorf("branch %d: %w", index, err)
		}
	}
	keys := listKeysByIndex(set)
	for index := range report.Evidence {
		if err := v.verifyOffense(&report.Evidence[index], keys); err != nil {
			return fmt.Errorf("evidence %d: %w", index, err)
		}
	}
	return nil
}

// listKeysByIndex returns the keys of set. An index outside the set gets the
// zero key, which is not a valid point and so verifies no signature.
func listKeysByIndex(set *types.ValidatorSet) types.RegisteredKeys {
	validators := set.Validators()
	keys := make([]bls.PublicKey, validators[len(validators)-1].Index+1)
	for _, validator := range validators {
		keys[validator.Index] = validator.Key
	}
	return keys
}

package verify

import (
	"fmt"
	"reflect"

	"marlowe.example/marrow/internal/crypto/bls"
	"marlowe.example/marrow/types"
)

// VerifyForkReport checks every field of report.
func (v *Verifier) VerifyForkReport(report *types.ForkReport) error {
	if err := report.CheckHeader(types.ForkReportType, v.genesisHash); err != nil {
		return err
	}
	return v.runSession(0, func(s session) error { return s.verifyForkReport(report) })
}

func (s session) verifyForkReport(report *types.ForkReport) error {
	set, err := s.verifyForkSet(report)
	if err != nil {
		return err
	}
	expected := *report
	if err := expected.Summarize(s.genesis, set); err != nil {
		return err
	}
	if !reflect.DeepEqual(report, &expected) {
		return fmt.Errorf("summary does not match the proofs, which need %d evidence records and give height %d, offenders %v, offender_stake %s and total_stake %s",
			len(expected.Evidence), expected.Height, expected.Offenders, expected.OffenderStake, expected.TotalStake)
	}
	for index := range report.Branches {
		if err := report.Branches[index].Verify(s.scheme, s.genesisHash, set); err != nil {
			return fmt.Errorf("branch %d: %w", index, err)
		}
	}
	keys := listKeysByIndex(set)
	for index := range report.Evidence {
		if err := s.verifyOffense(&report.Evidence[index], keys); err != nil {
			return fmt.Errorf("evidence %d: %w", index, err)
		}
	}
	return s.verifySignerKeys(report.ListSigners(), keys, report.ProofsOfPossession)
}

// verifyForkSet returns the set of the report's era.
func (s session) verifyForkSet(report *types.ForkReport) (*types.ValidatorSet, error) {
	if count := len(report.Steps); count > 0 && (!report.Steps[count-1].HasNextSet() || len(report.Steps[count-1].HistoryPath) > 0) {
		return nil, fmt.Errorf("step %d must have a validator set and no history path", count-1)
	}
	if err := s.addEras(report.Eras); err != nil {
		return nil, err
	}
	if err := s.addSteps(report.Steps); err != nil {
		return nil, err
	}
	set, err := s.sets.findSet(report.Era)
	return set.ValidatorSet, err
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

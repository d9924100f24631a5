package verify

import (
	"errors"
	"fmt"
	"reflect"
	"slices"

	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/types"
)

// VerifyForkReport checks every field of report.
func (v *Verifier) VerifyForkReport(report *types.ForkReport) error {
	if err := report.CheckHeader(types.ForkReportType, v.genesisHash); err != nil {
		return err
	}
	return v.runSession(0, func(s session) error { return s.verifyForkReport(report) })
}

// VerifyOwnForkReport is VerifyForkReport for a caller with a ledger, which has checked
// the possession of keys of protocol version 1. It returns the sets that report relies
// on. Unless the caller has built report, it must compare them with its ledger's.
func VerifyOwnForkReport(genesis *types.Genesis, scheme bls.Scheme, report *types.ForkReport) ([]*types.ValidatorSet, error) {
	if report == nil {
		return nil, errors.New("document is not a fork report")
	}
	v := NewWithScheme(genesis, scheme)
	v.trustsKeys = true
	if err := v.VerifyForkReport(report); err != nil {
		return nil, err
	}
	set, err := v.sets.findSet(report.Era)
	sets := []*types.ValidatorSet{set.ValidatorSet}
	if err == nil && report.StepBranch != nil {
		set, err = v.sets.findSet(report.StepBranch.FromEra)
		sets = append(sets, set.ValidatorSet)
	}
	return sets, err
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
	keys, err := s.verifyBranches(report, set)
	if err != nil {
		return err
	}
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

// verifyBranches returns the keys of the sets under which the branches verify.
func (s session) verifyBranches(report *types.ForkReport, set *types.ValidatorSet) (types.RegisteredKeys, error) {
	first, second := &report.Branches[0], &report.Branches[1]
	if err := first.Verify(s.scheme, s.genesisHash, set); err != nil {
		return nil, fmt.Errorf("branch 0: %w", err)
	}
	secondSet, err := s.verifySecondBranch(second, report.StepBranch, set)
	if err != nil {
		return nil, fmt.Errorf("branch 1: %w", err)
	}
	return listKeysByIndex(slices.Concat(set.Validators(), secondSet.Validators()))
}

func (s session) verifySecondBranch(branch *types.FinalityProof, stepBranch *types.StepBranch, set *types.ValidatorSet) (*types.ValidatorSet, error) {
	if stepBranch == nil {
		return set, branch.Verify(s.scheme, s.genesisHash, set)
	}
	if len(branch.Ancestors) > 0 || len(branch.Certificates) != 1 {
		return nil, errors.New("a step has one certificate and no ancestors")
	}
	trusted, err := s.sets.findSet(stepBranch.FromEra)
	if err == nil {
		step := types.ProofStep{Header: branch.Header, Votes: branch.Certificates[0], Keys: stepBranch.Keys}
		_, err = step.Verify(s.scheme, s.genesisHash, trusted)
	}
	return trusted.ValidatorSet, err
}

// listKeysByIndex returns the keys of validators. Any other index gets the zero key,
// which is not a valid point and so verifies no signature.
func listKeysByIndex(validators []types.Validator) (keys types.RegisteredKeys, _ error) {
	for _, validator := range validators {
		keys = append(keys, make([]bls.PublicKey, max(int(validator.Index)+1-len(keys), 0))...)
		if known := keys[validator.Index]; known != validator.Key && known != (bls.PublicKey{}) {
			return nil, fmt.Errorf("validator %d has two keys", validator.Index)
		}
		keys[validator.Index] = validator.Key
	}
	return keys, nil
}

package verify

import (
	"errors"
	"fmt"
	"time"

	"marlowe.example/marrow/types"
)

// maxStepLead bounds how far a block that commits to the proven one may be ahead of
// both that block and the local clock. A false step conflicts with the real chain at
// the latest when that reaches its slot (claim 4).
const maxStepLead = 24 * time.Hour

// session verifies one document, under the sets from rootEra on. It holds the
// verifier's mutex.
type session struct {
	*Verifier
	rootEra uint64
	// isSelfContained requires the document to prove every set that it needs after the root.
	isSelfContained bool
}

// runSession changes the verifier only if verify succeeds.
func (v *Verifier) runSession(minEra uint64, verify func(session) error) error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.sets.runTransaction(func() error { return verify(session{Verifier: v, rootEra: max(minEra, v.sets.getRoot().era)}) })
}

// addEras ignores the proofs of the eras below the root.
func (s session) addEras(eras []types.EraProof) error {
	for index := range eras {
		era := eras[index].Finality.Header.Era()
		if expected := eras[0].Finality.Header.Era() + uint64(index); era != expected {
			return fmt.Errorf("era proof %d is for era %d, expected era %d", index, era, expected)
		}
		if era < s.rootEra {
			continue
		}
		if err := s.addEra(&eras[index]); err != nil {
			return err
		}
	}
	return nil
}

func (s session) addEra(proof *types.EraProof) error {
	header, proofHash := &proof.Finality.Header, types.HashInDomain("era-proof", proof)
	if s.sets.isVerified(header.NextEra(), proofHash) {
		return nil
	}
	trusted, err := s.sets.findSet(header.Era())
	if err != nil {
		return err
	}
	next, err := proof.Verify(s.scheme, s.genesisHash, trusted.ValidatorSet)
	if err == nil {
		_, err = trusted.AcceptSuccessor(next, header)
	}
	if err == nil {
		err = s.sets.checkHeader(header)
	}
	if err != nil {
		return err
	}
	return s.sets.addSet(*header, next, proof.Changes, proofHash)
}

// addSteps ignores the steps of the eras below the root. Only the last step may have
// a history path or lack a set.
func (s session) addSteps(steps []types.ProofStep) error {
	era := s.rootEra
	for index := range steps {
		step := &steps[index]
		if index+1 < len(steps) && (!step.HasNextSet() || len(step.HistoryPath) > 0 || step.Header.Height >= steps[index+1].Header.Height) {
			return fmt.Errorf("step %d must have a validator set, no history path and a lower height than the next step", index)
		}
		if step.Header.Era() < s.rootEra {
			continue
		}
		if !s.isSelfContained {
			era = s.selectBaseEra(step)
		}
		if err := s.addStep(era, *step); err != nil {
			return err
		}
		era = step.Header.NextEra()
	}
	return nil
}

// selectBaseEra returns the latest known era that can verify step. That excludes the
// era whose set it proves.
func (s session) selectBaseEra(step *types.ProofStep) uint64 {
	maxEra := step.Header.Era()
	if step.HasNextSet() {
		maxEra = max(step.Header.NextEra(), 1) - 1
	}
	return max(s.sets.findLatestEraUpTo(maxEra), s.rootEra)
}

func (s session) addStep(baseEra uint64, step types.ProofStep) error {
	step.HistoryPath = nil
	header, proofHash := &step.Header, types.HashInDomain(fmt.Sprint("step-from-era-", baseEra), &step)
	if s.sets.isVerified(header.NextEra(), proofHash) {
		return nil
	}
	trusted, err := s.sets.findSet(baseEra)
	if err != nil {
		return err
	}
	next, err := step.Verify(s.scheme, s.genesisHash, trusted)
	if err == nil {
		err = s.sets.checkHeader(header)
	}
	if err != nil || !step.HasNextSet() {
		return err
	}
	return s.sets.addSet(*header, next.ValidatorSet, step.Changes, proofHash)
}

// verifyBlock checks that proof's block is final: by its certificates, or as an
// ancestor of the last step's block. If the document has both, both must be valid.
func (s session) verifyBlock(proof *types.FinalityProof, eras []types.EraProof, steps []types.ProofStep) error {
	if err := proof.CheckAncestors(); err != nil {
		return err
	}
	if err := s.addEras(eras); err != nil {
		return err
	}
	if err := s.addSteps(steps); err != nil {
		return err
	}
	header := &proof.Header
	isCommitted, err := s.checkCommitment(proof, steps)
	switch {
	case err != nil:
		return err
	case isCommitted && (len(proof.Certificates) == 0 || header.Era() < s.rootEra):
		return s.sets.checkHeader(header)
	case header.Era() < s.rootEra:
		return newPrecedingEraError(header.Era(), s.rootEra)
	case s.isSelfContained && header.Era() > s.rootEra && !types.ProvesSet(steps, header.Era()):
		return fmt.Errorf("%w up to era %d", ErrUnknownEra, header.Era())
	}
	set, err := s.findVotingSet(proof)
	if err != nil {
		return err
	}
	return proof.Verify(s.scheme, s.genesisHash, set)
}

// findVotingSet returns the set under which proof is verified. It refuses blocks
// outside the known bounds of their era.
func (s session) findVotingSet(proof *types.FinalityProof) (*types.ValidatorSet, error) {
	set, err := s.sets.findSet(proof.Header.Era())
	if err == nil {
		err = s.sets.checkHeader(&proof.Header)
	}
	if err == nil {
		err = s.sets.checkHeader(proof.ProvenHeader())
	}
	return set.ValidatorSet, err
}

// checkCommitment reports whether the last of the added steps is trusted and
// commits to proof.Header.
func (s session) checkCommitment(proof *types.FinalityProof, steps []types.ProofStep) (isCommitted bool, err error) {
	if len(steps) == 0 {
		return false, nil
	}
	last, header := &steps[len(steps)-1], &proof.Header
	if last.Header.Height < header.Height {
		if !last.HasNextSet() || len(last.HistoryPath) > 0 {
			err = errors.New("a step below the proven block must have a validator set and no history path")
		}
		return false, err
	}
	stepTime := s.genesis.SlotEnd(last.Header.Slot)
	if stepTime.Sub(s.genesis.SlotEnd(proof.ProvenHeader().Slot)) > maxStepLead && time.Until(stepTime) > maxStepLead {
		return false, fmt.Errorf("block %d has time %v, which is more than %v ahead of the local clock", last.Header.Height, stepTime, maxStepLead)
	}
	root := s.sets.findEntry(s.rootEra)
	isTrusted := last.Header.Era() >= s.rootEra || (root != nil && root.header != nil && *root.header == last.Header)
	return isTrusted, last.Header.CheckAncestor(header, last.HistoryPath)
}

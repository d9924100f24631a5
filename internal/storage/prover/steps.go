package prover

import (
	"cmp"
	"slices"
	"sort"

	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/types"
)

const (
	maxCachedSteps = 128
	// candidateBlockCount is the number of consecutive blocks that are tried for one
	// step. A block whose late votes were lost has too few signers.
	candidateBlockCount = 4
)

// ProveSet returns the steps from the set of fromEra to that of toEra, or the first
// maxStepCount of them.
func (p *Prover) ProveSet(fromEra, toEra uint64, maxStepCount int) (steps []types.ProofStep, err error) {
	for era := fromEra; era < toEra && len(steps) < maxStepCount; {
		step, err := p.findSetStep(era, toEra)
		if err != nil {
			return nil, err
		}
		steps, era = append(steps, *step), step.Header.NextEra()
	}
	return steps, nil
}

// ProveCheckpoint is like ProveSet, and includes the first set that has the turnover of toEra. A checkpoint
// that names its header accepts the documents of all eras since, which only registrations may have ended.
func (p *Prover) ProveCheckpoint(fromEra, toEra uint64, maxStepCount int) ([]types.ProofStep, error) {
	firstEra := p.findFirstUnchangedEra(fromEra, toEra)
	steps, err := p.ProveSet(fromEra, firstEra, maxStepCount)
	if err != nil {
		return nil, err
	}
	later, err := p.ProveSet(firstEra, toEra, maxStepCount-len(steps))
	return append(steps, later...), err
}

// findFirstUnchangedEra returns the first era from fromEra on that has the turnover of toEra. It returns
// fromEra if the node lacks an era proof, as during its backfill.
func (p *Prover) findFirstUnchangedEra(fromEra, toEra uint64) uint64 {
	if toEra <= fromEra+1 {
		return fromEra
	}
	isComplete := true
	readTurnover := func(era uint64) uint64 {
		if era == 0 {
			return 0
		}
		proof, err := p.sets.readEraProof(era - 1)
		if err != nil {
			isComplete = false
			return 0
		}
		return proof.Finality.Header.NextTurnover()
	}
	turnover := readTurnover(toEra)
	offset := sort.Search(int(toEra-fromEra), func(offset int) bool { return readTurnover(fromEra+uint64(offset)) == turnover })
	if !isComplete {
		return fromEra
	}
	return fromEra + uint64(offset)
}

// AddStep caches a verified step from fromEra to next, so that a node can prove its
// set before backfill has stored the era proofs.
func (p *Prover) AddStep(fromEra uint64, step *types.ProofStep, next types.TrustedSet) {
	p.steps.Add(fromEra, step)
	p.sets.recent.Add(next.Era(), next)
}

// findSetStep returns a step from era to a later set, at most that of toEra.
func (p *Prover) findSetStep(era, toEra uint64) (*types.ProofStep, error) {
	if step, isCached := p.steps.Get(era); isCached && step.Header.NextEra() <= toEra {
		return step, nil
	}
	proof, err := p.sets.readEraProof(era)
	if err != nil {
		return nil, err
	}
	finality := &proof.Finality
	if era+1 < toEra && finality.Header.Rules().HasHistoryRoot {
		trusted, err := p.sets.readSet(era)
		if err != nil {
			return nil, err
		}
		if step := p.searchSkippingStep(trusted, toEra); step != nil {
			return step, nil
		}
	}
	step := &types.ProofStep{Header: finality.Header, Votes: finality.Certificates[len(finality.Certificates)-1], Changes: proof.Changes}
	if !step.HasNextSet() {
		unchanged, err := p.sets.readSet(era + 1)
		if err != nil {
			return nil, err
		}
		step.Stakes = unchanged.ListStakes()
	}
	return step, nil
}

// searchSkippingStep returns a step over at least two eras, or nil. Participation
// varies between blocks, so the bisection may stop short of the furthest one.
func (p *Prover) searchSkippingStep(trusted types.TrustedSet, toEra uint64) *types.ProofStep {
	var furthest *types.ProofStep
	for low, high, era := trusted.Era()+1, toEra+1, toEra; era > low; era = (low + high) / 2 {
		if step := p.findStepInto(trusted, era); step != nil {
			furthest, low = step, era
		} else {
			high = era
		}
	}
	if furthest == nil {
		return nil
	}
	next, err := p.sets.readSet(furthest.Header.NextEra())
	if err != nil {
		return nil
	}
	addNextSet(furthest, trusted, next)
	if next.Era()+candidateBlockCount < toEra {
		p.steps.Add(trusted.Era(), furthest)
	}
	return furthest
}

// findStepInto returns a step, without its next set, for a block just before
// era. That block's next era is at most era, and at least two after that of trusted.
func (p *Prover) findStepInto(trusted types.TrustedSet, era uint64) *types.ProofStep {
	proof, err := p.sets.readEraProof(era - 1)
	if err != nil {
		return nil
	}
	return p.findStep(trusted, proof.Finality.Header.Height, func(header *types.Header) bool {
		return header.NextEra() > trusted.Era()+1
	})
}

// findStep returns a step, without its next set, for the highest eligible one of
// the last few blocks up to maxHeight, or nil.
func (p *Prover) findStep(trusted types.TrustedSet, maxHeight uint64, isEligible func(*types.Header) bool) *types.ProofStep {
	maxHeight = min(maxHeight, p.Tip().Header.Height)
	for distance := range min(maxHeight, candidateBlockCount) {
		proof, err := p.config.Blocks.ReadFinalityProof(maxHeight - distance)
		if err != nil || !isEligible(&proof.Header) {
			continue
		}
		if step := p.buildStep(trusted, &proof.Justification); step != nil {
			return step
		}
	}
	return nil
}

// buildStep returns nil if the recorded votes do not prove finality under trusted.
func (p *Prover) buildStep(trusted types.TrustedSet, finality *types.Justification) *types.ProofStep {
	step := &types.ProofStep{Header: finality.Header, Votes: finality.Certificates[len(finality.Certificates)-1]}
	if !trusted.IsQuorumOf(&step.Header, step.Votes.Signers) {
		p.addLateVotes(step)
	}
	if !trusted.IsQuorumOf(&step.Header, step.Votes.Signers) {
		return nil
	}
	registry := p.config.GetRegistry()
	for index := range step.Votes.Signers.All() {
		if trusted.Find(index) != nil {
			continue
		}
		validator := registry.FindValidator(index)
		if validator == nil || validator.ProofOfPossession == (bls.Signature{}) {
			return nil
		}
		step.Keys = append(step.Keys, types.AddedKey{Index: index, Key: validator.Key, ProofOfPossession: validator.ProofOfPossession})
	}
	return step
}

// addLateVotes adds the finalizing votes that the block's child records. An
// aggregate must have only new signers from the block's set: a later checkpoint
// lacks the keys of validators that have left.
func (p *Prover) addLateVotes(step *types.ProofStep) {
	recorded, err := p.config.Blocks.ReadVotes(step.Header.Height + 1)
	if err != nil || len(recorded.LateVotes) == 0 {
		return
	}
	set, err := p.sets.readSet(step.Header.Era())
	if err != nil {
		return
	}
	// The late votes complement the certificate that the child records, which can differ from the stored one.
	if parent := (types.Justification{Certificates: recorded.Certificates}); parent.IsFinal() {
		step.Votes = recorded.Certificates[len(recorded.Certificates)-1]
	}
	for _, late := range recorded.LateVotes {
		isUsable := late.Link == step.Votes.Link
		for index := range late.Signers.All() {
			isUsable = isUsable && set.Find(index) != nil && !step.Votes.Signers.Has(index)
		}
		if !isUsable {
			continue
		}
		if signature, err := p.config.Scheme.Combine(step.Votes.Signature, late.Signature); err == nil {
			step.Votes.Multisignature = types.Multisignature{Signers: step.Votes.Signers.Union(late.Signers), Signature: signature}
		}
	}
}

func addNextSet(step *types.ProofStep, trusted, next types.TrustedSet) {
	step.Stakes = next.ListStakes()
	for _, validator := range next.Validators() {
		if trusted.Find(validator.Index) == nil && !step.Votes.Signers.Has(validator.Index) {
			step.Keys = append(step.Keys, types.AddedKey{Index: validator.Index, Key: validator.Key})
		}
	}
	slices.SortFunc(step.Keys, func(left, right types.AddedKey) int { return cmp.Compare(left.Index, right.Index) })
}

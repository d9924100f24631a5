package prover

import (
	"fmt"
	"math"

	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/types"
)

// ProveBlock returns the steps with which a verifier accepts proof from the set of
// fromEra, or from any later checkpoint up to the tip. The returned proof has no
// certificates if the steps skip the set that signed them.
func (p *Prover) ProveBlock(fromEra uint64, proof *types.FinalityProof) (*types.FinalityProof, []types.ProofStep, error) {
	tip, target := p.Tip().Header, &proof.Header
	if fromEra > tip.NextEra() || (fromEra > target.Era() && !tip.Rules().HasHistoryRoot) || target.Height > tip.Height {
		return nil, nil, fmt.Errorf("no block of era %d commits to block %d yet: %w", fromEra, target.Height, blockstore.ErrNotFound)
	}
	if !tip.Rules().HasHistoryRoot {
		steps, err := p.ProveSet(fromEra, target.Era(), math.MaxInt)
		return proof, steps, err
	}
	steps, err := p.listStepsToTip(fromEra, target, &tip)
	if err == nil && len(steps) > 0 {
		last := &steps[len(steps)-1]
		last.HistoryPath, err = p.ReadHistoryPath(target.Height, last.Header.Height)
	}
	if fromEra != target.Era() && !types.ProvesSet(steps, target.Era()) {
		proof = &types.FinalityProof{Ancestors: proof.Ancestors, Justification: types.Justification{Header: *target}}
	}
	return proof, steps, err
}

// listStepsToTip ends with the set of target if that is the newest set, or with a
// block that commits to target and that a checkpoint of the newest set accepts.
func (p *Prover) listStepsToTip(era uint64, target, tip *types.Header) (steps []types.ProofStep, err error) {
	newestEra := tip.NextEra()
	for era < newestEra || target.Era() < newestEra {
		// One era is cheap to prove, and the target then keeps its certificates.
		if era+1 != newestEra {
			if last := p.findLastStep(era, target, tip); last != nil {
				return appendDistinct(steps, last), nil
			}
		}
		step, err := p.findSetStep(era, newestEra)
		if err != nil {
			return nil, err
		}
		steps, era = append(steps, *step), step.Header.NextEra()
	}
	return steps, nil
}

func appendDistinct(steps []types.ProofStep, step *types.ProofStep) []types.ProofStep {
	if len(steps) > 0 && steps[len(steps)-1].Header.Height >= step.Header.Height {
		return steps
	}
	return append(steps, *step)
}

// findLastStep returns a step from era to a block near tip that commits to target, or nil.
func (p *Prover) findLastStep(era uint64, target, tip *types.Header) *types.ProofStep {
	if era == tip.NextEra() {
		// If tip ends its era, it is the header of every checkpoint of the next one.
		proof, err := p.ReadFinalityProof(tip.Height)
		if err != nil {
			return nil
		}
		return &types.ProofStep{Header: proof.Header, Votes: proof.Certificates[len(proof.Certificates)-1]}
	}
	ending, err := p.sets.readEraProof(era)
	if err != nil || !ending.Finality.Header.Rules().HasHistoryRoot || tip.NextTurnover()-ending.Finality.Header.NextTurnover() > types.FullTurnover/3 {
		return nil
	}
	trusted, err := p.sets.readSet(era)
	if err != nil {
		return nil
	}
	return p.findStep(trusted, tip.Height, func(header *types.Header) bool {
		return header.Height >= target.Height && (header.Era() == tip.NextEra() || header.Height == tip.Height)
	})
}

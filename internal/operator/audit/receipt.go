package audit

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sort"

	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/internal/storage/prover"
	"marlowe.example/marrow/internal/storage/voteindex"
	"marlowe.example/marrow/types"
	"marlowe.example/marrow/verify"
)

// CompareReceipt applies claim 4 to a receipt that verifies from the set of fromEra.
// It returns nil if the store in directory has every block that the receipt cites.
func (a *Auditor) CompareReceipt(directory string, fromEra uint64, receipt *types.Receipt) (*types.ForkReport, error) {
	history, err := a.OpenHistory(directory)
	if err != nil {
		return nil, err
	}
	defer history.Close()
	for _, step := range listSteps(receipt) {
		header := &step.Header
		if header.Era() < fromEra {
			continue
		}
		own, err := history.ReadHeader(min(header.Height, history.Tip().Header.Height))
		if err != nil {
			return nil, err
		}
		if *own != *header {
			return a.reportStep(history, fromEra, &step.ProofStep)
		}
		if step.provesSet {
			fromEra = header.NextEra()
		}
	}
	return nil, nil
}

type receiptStep struct {
	types.ProofStep
	provesSet bool
}

// listSteps returns all finalizing votes of a verified receipt, in the order of their sets.
func listSteps(receipt *types.Receipt) (steps []receiptStep) {
	addFinality := func(finality *types.Justification, provesSet bool) {
		if count := len(finality.Certificates); count > 0 {
			steps = append(steps, receiptStep{types.ProofStep{Header: finality.Header, Votes: finality.Certificates[count-1]}, provesSet})
		}
	}
	addFinality(&receipt.Finality.Justification, false)
	for index := range receipt.Eras {
		addFinality(&receipt.Eras[index].Finality, true)
	}
	for _, step := range receipt.Steps {
		steps = append(steps, receiptStep{step, step.HasNextSet()})
	}
	// The step that proves an era's set precedes the other votes of that era.
	getRank := func(step receiptStep) uint64 {
		if step.provesSet {
			return 2 * step.Header.NextEra()
		}
		return 2*step.Header.Era() + 1
	}
	slices.SortStableFunc(steps, func(left, right receiptStep) int { return cmp.Compare(getRank(left), getRank(right)) })
	return steps
}

func (a *Auditor) reportStep(
	history *blockstore.View, fromEra uint64, step *types.ProofStep,
) (*types.ForkReport, error) {
	own, ownErr := findConflictingProof(history, &step.Header)
	proofs, proverErr := a.openProver(history)
	if err := errors.Join(ownErr, proverErr); err != nil {
		return nil, err
	}
	report, err := a.buildStepReport(proofs, own, fromEra, step)
	if err == nil {
		_, err = verify.VerifyOwnForkReport(a.Genesis, a.Scheme, report)
	}
	if err != nil {
		return nil, fmt.Errorf("block %d of the receipt is not the node's, but yields no fork report: %w", step.Header.Height, err)
	}
	return report, nil
}

// findConflictingProof returns a proof, from the first era that has one, of a stored
// block that conflicts with header.
func findConflictingProof(history *blockstore.View, header *types.Header) (*types.FinalityProof, error) {
	var readErr error
	maxHeight := min(header.Height, history.Tip().Header.Height)
	firstHeight := uint64(sort.Search(int(maxHeight)+1, func(height int) bool {
		own, err := history.ReadHeader(uint64(height))
		readErr = cmp.Or(readErr, err)
		return err != nil || types.CheckSameChain(own, header) != nil
	}))
	if firstHeight > maxHeight {
		return nil, fmt.Errorf("the receipt cites block %d, but the node has only reached height %d", header.Height, maxHeight)
	}
	first, firstErr := history.ReadFinalityProof(firstHeight)
	last, lastErr := history.ReadFinalityProof(maxHeight)
	if err := errors.Join(readErr, firstErr, lastErr); err != nil || last.Header.Era() != first.Header.Era() {
		return first, err
	}
	return last, nil
}

func (a *Auditor) buildStepReport(proofs *prover.Prover, own *types.FinalityProof, fromEra uint64, step *types.ProofStep) (*types.ForkReport, error) {
	trusted, trustedErr := proofs.ReadSet(fromEra)
	set, setErr := proofs.ReadSet(own.Header.Era())
	if err := errors.Join(trustedErr, setErr); err != nil {
		return nil, err
	}
	addedKeys := slices.DeleteFunc(slices.Clone(step.Keys), func(added types.AddedKey) bool {
		return trusted.Find(added.Index) != nil || !step.Votes.Signers.Has(added.Index)
	})
	report := &types.ForkReport{
		DocumentHeader: types.DocumentHeader{Type: types.ForkReportType, Version: types.DocumentVersion, GenesisHash: a.Genesis.Hash()},
		Branches:       []types.FinalityProof{*own, {Justification: types.Justification{Header: step.Header, Certificates: []types.Aggregate{step.Votes}}}},
		StepBranch:     &types.StepBranch{FromEra: fromEra, Keys: addedKeys},
	}
	err := report.Summarize(a.Genesis, set)
	if err == nil {
		err = voteindex.AttachSetProofs(proofs, report)
	}
	return report, err
}

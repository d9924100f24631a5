package client

import (
	"context"
	"fmt"

	"marlowe.example/marrow/internal/base/multiproof"
	"marlowe.example/marrow/types"
)

// provenBlock collects the outcomes of one response that are in one block.
type provenBlock struct {
	genesis *types.Genesis
	// unproven is empty once tree is set.
	unproven []*outcomeProof
	finality *types.FinalityProof
	tree     *multiproof.PartialTree
}

// outcomeProof is what Outcome.Receipt needs. item aliases the submitted transaction.
type outcomeProof struct {
	block *provenBlock
	item  types.RawItem
	code  types.Outcome
	index uint32
}

// hashLeaves returns the leaves that the outcomes have in a block with rules.
func (b *provenBlock) hashLeaves(rules *types.Rules) []multiproof.Leaf {
	leaves := make([]multiproof.Leaf, len(b.unproven))
	for position, proof := range b.unproven {
		leaves[position] = multiproof.Leaf{Index: proof.index, Hash: proof.item.HashOutcome(rules, proof.code)}
	}
	return leaves
}

// BuildReceipt implements apitypes.OutcomeProof.
func (p *outcomeProof) BuildReceipt(index uint32) *types.Receipt {
	block, item := p.block, types.BlockItem{RawItem: p.item, Index: int(index), Outcome: p.code}
	receipt := types.NewReceipt(block.genesis, block.finality.ProvenHeader(), &item, block.tree.Path(index))
	receipt.Finality = block.finality
	return receipt
}

// verifyResponse checks every outcome with a receipt in response. The leaves
// are computed from the sent transactions, so a proof for other content fails.
func (c *Client) verifyResponse(ctx context.Context, current *attempt, sent []*outgoing, response *SubmitResponse) error {
	if len(response.Results) != len(sent) {
		return fmt.Errorf("%w: %d results for %d transactions", ErrInvalidResponse, len(response.Results), len(sent))
	}
	blocks, outcomeCount := make(map[uint64]*provenBlock), 0
	for index := range response.Results {
		outcomeCount += len(response.Results[index].Outcomes)
	}
	proofs := make([]outcomeProof, outcomeCount)
	for index := range response.Results {
		result := &response.Results[index]
		if result.Error != nil {
			if isOutcomeError(result.Error) {
				return fmt.Errorf("%w: error %s applies to one ID, but is given for a transaction", ErrInvalidResponse, result.Error.Code)
			}
			result.Outcomes = nil
		} else if err := c.collectLeaves(blocks, &sent[index].raw, result.Outcomes, proofs); err != nil {
			return markInvalid(err)
		}
		proofs = proofs[len(result.Outcomes):]
	}
	verified, err := c.verifyFinalityList(ctx, current, len(response.Proofs), func(index int) []byte { return response.Proofs[index].Finality })
	if err != nil {
		return err
	}
	for index, proof := range response.Proofs {
		finality := verified[index]
		header := finality.ProvenHeader()
		block := blocks[header.Height]
		if block == nil {
			return fmt.Errorf("%w: the proof of block %d belongs to no outcome", ErrInvalidResponse, header.Height)
		}
		if block.tree, err = multiproof.Verify(header.OutcomeRoot, header.OutcomeCount, block.hashLeaves(header.Rules()), proof.Nodes); err != nil {
			return fmt.Errorf("%w: block %d: %w", ErrInvalidResponse, header.Height, err)
		}
		block.finality, block.unproven = finality, nil
		delete(blocks, header.Height)
	}
	if len(blocks) > 0 {
		return fmt.Errorf("%w: the proofs of %d blocks are missing", ErrInvalidResponse, len(blocks))
	}
	return c.verifyStatusesWithoutReceipt(ctx, current, sent, response)
}

// collectLeaves adds the leaves that outcomes claim for raw's items to blocks. It fills the start of proofs.
func (c *Client) collectLeaves(
	blocks map[uint64]*provenBlock, raw *types.RawTransaction, outcomes []Outcome, proofs []outcomeProof,
) error {
	if len(outcomes) != raw.CountPrimaryItems() {
		return fmt.Errorf("%d outcomes for %d transfers", len(outcomes), raw.CountPrimaryItems())
	}
	for index, item := range raw.PrimaryItems() {
		outcome := &outcomes[index]
		code, isValid := parseCode(outcome)
		if !isValid || outcome.ID != string(item.ID) {
			return fmt.Errorf("outcome with ID %.64q, status %.32q and reason %.32q does not answer ID %q", outcome.ID, outcome.Status, outcome.Reason, item.ID)
		}
		if !outcome.HasReceipt() {
			continue
		}
		block := blocks[outcome.Height]
		if block == nil {
			block = &provenBlock{genesis: c.config.Genesis}
			blocks[outcome.Height] = block
		}
		if outcome.Key != nil {
			item.Key = outcome.Key
		}
		if outcome.Terms != nil {
			// The leaf covers only the fields of the item's kind.
			item.Terms = item.Kind.DecodeTerms(item.Kind.AppendTerms(nil, *outcome.Terms))
			outcome.Terms = new(item.Terms)
		}
		proofs[index] = outcomeProof{block: block, item: item, code: code, index: outcome.Index}
		outcome.Proof, block.unproven = &proofs[index], append(block.unproven, &proofs[index])
	}
	return nil
}

// parseCode returns the ledger's code for an outcome that has a receipt, and
// reports whether the outcome's fields are consistent.
func parseCode(o *Outcome) (code types.Outcome, isValid bool) {
	switch {
	case o.Error != nil:
		return 0, o.Status == "" && (isOutcomeError(o.Error) || o.Error.Code == CodePruned)
	case o.HasReceipt():
		code, err := types.ParseStatus(o.Status, o.Reason)
		return code, err == nil
	default:
		return 0, o.Reason == "" && (o.Status == types.StatusPending || o.Status == types.StatusExpired)
	}
}

func isOutcomeError(problem *Problem) bool {
	return problem.Code == CodeIDConflict || problem.Code == CodePartialRepeat || problem.Code == CodeDuplicatePayment
}

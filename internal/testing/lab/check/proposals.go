package check

import (
	"slices"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/testing/lab/record"
	"marlowe.example/marrow/types"
)

// proposal is the modeled state of a proposal that the run created.
type proposal struct {
	creation  *record.Operation
	number    uint64
	status    string
	approvers []string
	// decisionHeight is 0 while the proposal is undecided.
	decisionHeight uint64
}

// checkProposals replays the shard's operations by docs/governance.md, and compares the result with the closing list.
func (c *checker) checkProposals(s *shard) {
	operationsByHeight := map[uint64][]*record.Operation{}
	for index := range s.operations {
		if operation := &s.operations[index]; operation.Operation.Proposal.Kind == "" {
			continue
		} else if hasReceipt(&operation.Outcome) {
			height := operation.Outcome.Height
			operationsByHeight[height] = append(operationsByHeight[height], operation)
		} else {
			c.proposals.addViolation("operation %q of %s has no receipt", operation.Operation.ID, operation.Member)
		}
	}
	var lastNumber uint64
	for _, listed := range s.Opening.Proposals {
		lastNumber = max(lastNumber, listed.Number)
	}
	proposals := map[uint64]*proposal{}
	for _, header := range s.blockHeaders {
		operations := operationsByHeight[header.Height]
		delete(operationsByHeight, header.Height)
		slices.SortFunc(operations, func(a, b *record.Operation) int { return int(a.Outcome.Index) - int(b.Outcome.Index) })
		for _, o := range operations {
			reason := ""
			if o.Operation.Kind == types.OperationCreateProposal {
				lastNumber++
				proposals[lastNumber] = &proposal{creation: o, number: lastNumber, status: "open", approvers: []string{o.Member}}
			} else {
				reason = proposals[o.Operation.ProposalNumber].applyVote(o)
			}
			if o.Outcome.Reason != reason {
				c.proposals.addViolation("operation %q of %s has the rejection reason %q, expected %q",
					o.Operation.ID, o.Member, o.Outcome.Reason, reason)
			}
		}
		for _, p := range proposals {
			c.countApprovals(s, p, header)
		}
	}
	for height := range operationsByHeight {
		c.agreement.addViolation("lost receipt: the final ledger lacks the operations at height %d", height)
	}
	for _, p := range proposals {
		c.compareProposal(p, s.Closing.Proposals)
	}
	c.checkProposalEffects(s)
}

// applyVote returns the reason for which the ledger must reject o, or "". p is nil for an unknown number.
func (p *proposal) applyVote(o *record.Operation) string {
	switch kind := o.Operation.Kind; {
	case p == nil:
		return "unknown_proposal"
	case kind == types.OperationApproveProposal && p.status != "withdrawn":
		p.approvers = append(p.approvers, o.Member)
	case kind == types.OperationWithdrawProposal && p.status == "open" && o.Member == p.creation.Member:
		p.status, p.decisionHeight = "withdrawn", o.Outcome.Height
	case kind == types.OperationObjectToProposal && p.status == "delayed" && o.Member == o.Operation.Proposal.Member:
		p.status = "objected"
	default:
		return "proposal_closed"
	}
	return ""
}

// countApprovals passes p if its approvers hold two thirds of the stake that votes on header's block, and still do at its end.
func (c *checker) countApprovals(s *shard, p *proposal, header *types.Header) {
	sets, nextSets := c.sets[getEra(header)], c.sets[getNextEra(header)]
	if p.status != "open" || len(sets) == 0 || len(nextSets) == 0 {
		return
	}
	var stake uint64
	for _, validator := range s.Closing.Validators.Validators {
		if slices.Contains(p.approvers, validator.Member) {
			nextStake := nextSets[0].members[validator.Index].Stake
			if validator.Status == "replaced" {
				nextStake += nextSets[0].members[validator.Successor].Stake
			}
			stake += min(sets[0].members[validator.Index].Stake, nextStake)
		}
	}
	switch {
	case !isQuorum(stake, sets[0].totalStake):
	case p.creation.Operation.Proposal.Kind == types.ProposalReplaceOwnerKey:
		p.status = "delayed"
	default:
		p.status, p.decisionHeight = "enacted", header.Height
	}
}

func (c *checker) compareProposal(p *proposal, list []client.Proposal) {
	c.proposals.markExercised(true)
	c.proposals.addCount(p.status+"_count", 1)
	content := &p.creation.Operation.Proposal
	slices.Sort(p.approvers)
	if !slices.ContainsFunc(list, func(listed client.Proposal) bool {
		hasContent := listed.Kind == content.Kind && listed.Member == content.Member && listed.OwnerKey == content.OwnerKey
		hasStatus := listed.Status == p.status && (p.decisionHeight == 0 || listed.EndHeight == p.decisionHeight)
		return listed.Number == p.number && hasContent && hasStatus && hasParameter(&listed, content) &&
			slices.Equal(slices.Sorted(slices.Values(listed.Approvers)), p.approvers)
	}) {
		c.proposals.addViolation("proposal %d is not listed with its content, status %s, decision height %d and %d approvers",
			p.number, p.status, p.decisionHeight, len(p.approvers))
	}
}

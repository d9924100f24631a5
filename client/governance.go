package client

import (
	"cmp"
	"context"
	"slices"
	"time"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/types"
)

// The types of the governance API.
type (
	KeyLimit       = apitypes.KeyLimit
	Proposal       = apitypes.Proposal
	ProposalList   = apitypes.ProposalList
	ProposalDetail = apitypes.ProposalDetail
	MemberStake    = apitypes.MemberStake
	Parameter      = apitypes.Parameter
	Protocol       = apitypes.Protocol
)

// ListProposals returns every undecided proposal, and the latest decided ones.
func (c *Client) ListProposals(ctx context.Context) (*ProposalList, error) {
	return getJSON[ProposalList](ctx, c.nodePool, "/v1/proposals")
}

// GetProposal returns one of ListProposals, with the members that have not voted for it.
func (c *Client) GetProposal(ctx context.Context, number uint64) (*ProposalDetail, error) {
	return getJSON[ProposalDetail](ctx, c.nodePool, "/v1/proposals/%d", number)
}

// GetProtocol returns the protocol version and the parameters of the next block.
func (c *Client) GetProtocol(ctx context.Context) (*Protocol, error) {
	return getJSON[Protocol](ctx, c.nodePool, "/v1/protocol")
}

// ExecuteApproved is Execute for a transaction that enough holders of a threshold key
// have approved. Anybody can submit approvals until their deadline, so it signs
// again until then. It then reports the status unknown, because it can prove the absence
// of an ID only for the 5 minutes before the deadline, and approvals last for days.
func (c *Client) ExecuteApproved(ctx context.Context, transaction *types.Transaction) ([]Outcome, error) {
	if c.config.Genesis == nil {
		return nil, ErrNoGenesis
	}
	if err := transaction.VerifyApprovals(c.genesisHash); err != nil {
		return nil, NewProblem(CodeUnauthorizedKey, "%v", err)
	}
	// The signature of the transaction itself carries no authority.
	key, err := types.GenerateKey()
	if err != nil {
		return nil, err
	}
	attempt, deadline := *transaction, transaction.Approvals.Deadline
	var outcomes []Outcome
	for {
		expiry, err := c.selectExpiry(ctx)
		if err != nil {
			return markExpiredUnknown(outcomes), err
		}
		attempt.Expiry = slices.MinFunc([]time.Time{expiry, deadline}, time.Time.Compare)
		outcomes, err = c.Execute(ctx, key, &attempt)
		if !slices.ContainsFunc(outcomes, isExpired) {
			return outcomes, err
		}
		if !attempt.Expiry.Before(deadline) {
			return markExpiredUnknown(outcomes), cmp.Or[error](err, deadlinePassedError{})
		}
		// Block time may have passed the local clock, and would expire every attempt at once.
		c.blockTimeCheck.Store(nil)
	}
}

// deadlinePassedError reports approvals that can no longer settle, but may have settled.
type deadlinePassedError struct{}

func (deadlinePassedError) Unwrap() error { return ErrOutcomeUnknown }

func (deadlinePassedError) Error() string {
	return "the approvals' deadline has passed, and the node claims without a proof that they never settled: " +
		"look up the IDs on your own node, and keep them when you sign again"
}

// markExpiredUnknown is for the outcomes of an attempt, whose expiry says nothing about other uses of its approvals.
func markExpiredUnknown(outcomes []Outcome) []Outcome {
	for index := range outcomes {
		if isExpired(outcomes[index]) {
			outcomes[index].Status = types.StatusUnknown
		}
	}
	return outcomes
}

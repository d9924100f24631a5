package submit

import (
	"bytes"
	"context"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/types"
)

// checkRepeat fails unless receipt is for transaction, or for what an earlier release signs for the same command.
func (s *Submission) checkRepeat(ctx context.Context, c *app.Connection, receipt *types.Receipt, transaction *types.Transaction, member *client.Member) error {
	conflict := findConflict(c.Config.Genesis, receipt, transaction)
	if conflict == nil {
		return nil
	}
	if s.MatchesEarlierEncoding != nil && receipt.Operation != nil {
		if isMatch, err := s.MatchesEarlierEncoding(ctx, c, receipt.Operation, member); isMatch || err != nil {
			return err
		}
	}
	return conflict
}

// MatchesEarlierVote accepts a vote of protocol version 2, which names only the proposal's number.
func (o *OperationCommand) MatchesEarlierVote(ctx context.Context, c *app.Connection, stored *types.Operation, _ *client.Member) (bool, error) {
	if stored.Kind != o.Operation.Kind || stored.ProposalNumber != o.Operation.ProposalNumber || stored.Proposal.Kind != "" {
		return false, nil
	}
	// The file of --content can differ from the proposal with that number.
	proposal, err := ReadProvenProposal(ctx, c, stored.ProposalNumber)
	if err != nil {
		return false, err
	}
	withContent := *stored
	withContent.Proposal, err = proposal.ParseContent(c.Config.Genesis.Decimals)
	return err == nil && bytes.Equal(withContent.AppendItem(nil), o.Operation.AppendItem(nil)), err
}

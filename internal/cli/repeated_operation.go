package cli

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/types"
)

// checkRepeat fails unless receipt is for transaction, or for what an earlier release signs for the same command.
func (s *submission) checkRepeat(ctx context.Context, c *connection, receipt *types.Receipt, transaction *types.Transaction, member *client.Member) error {
	conflict := findConflict(c.config.Genesis, receipt, transaction)
	if conflict == nil {
		return nil
	}
	if s.matchesEarlierEncoding != nil && receipt.Operation != nil {
		if isMatch, err := s.matchesEarlierEncoding(ctx, c, receipt.Operation, member); isMatch || err != nil {
			return err
		}
	}
	return conflict
}

// matchesEarlierVote accepts a vote of protocol version 2, which names only the proposal's number.
func (o *operationCommand) matchesEarlierVote(ctx context.Context, c *connection, stored *types.Operation, _ *client.Member) (bool, error) {
	if stored.Kind != o.operation.Kind || stored.ProposalNumber != o.operation.ProposalNumber || stored.Proposal.Kind != "" {
		return false, nil
	}
	// The file of --content can differ from the proposal with that number.
	proposal, err := c.readProvenProposal(ctx, stored.ProposalNumber)
	if err != nil {
		return false, err
	}
	withContent := *stored
	withContent.Proposal, err = proposal.ParseContent(c.config.Genesis.Decimals)
	return err == nil && bytes.Equal(withContent.AppendItem(nil), o.operation.AppendItem(nil)), err
}

// matchesEarlierKeyChange accepts a change_keys of protocol version 2, which lacks the
// fields for readers of details, and a set_keys, which has no limits.
func (k *keyChangeCommand) matchesEarlierKeyChange(_ context.Context, _ *connection, stored *types.Operation, member *client.Member) (bool, error) {
	requested := k.operation
	if stored.Kind != types.OperationSetKeys {
		requested.OwnerPolicy, requested.KeyHandover = nil, ""
		return bytes.Equal(stored.AppendItem(nil), requested.AppendItem(nil)), nil
	}
	hasRequestedKeys := func(ownerKey types.PublicKey, paymentKeys []types.PublicKey) bool {
		return ownerKey == cmp.Or(requested.OwnerKey, k.signingKey.PublicKey()) &&
			!slices.ContainsFunc(requested.PaymentKeys, func(key types.PublicKey) bool { return !slices.Contains(paymentKeys, key) }) &&
			!slices.ContainsFunc(requested.RemovedKeys, func(key types.PublicKey) bool { return slices.Contains(paymentKeys, key) })
	}
	// A set_keys names only the resulting keys, so it alone would confirm the removal of a key that was added later.
	return len(requested.KeyLimits) == 0 && hasRequestedKeys(stored.OwnerKey, stored.PaymentKeys) && hasRequestedKeys(member.OwnerKey, member.PaymentKeys), nil
}

package client

import (
	"context"
	"crypto"
	"errors"

	"marlowe.example/marrow/types"
)

// SelectFormat gives transaction the format that the network accepts now, as far as its nodes tell.
// It changes neither one that has UsesLegacyFormat already, nor one whose approvals have signed its format.
func (c *Client) SelectFormat(ctx context.Context, transaction *types.Transaction) error {
	if !hasSelectableFormat(transaction) || c.hasItemKinds.Load() {
		return nil
	}
	// A wrong guess, after an error or a false status, only causes the refusal CodeWrongFormat.
	if _, err := c.checkBlockTime(ctx); err != nil {
		return err
	}
	if !c.hasItemKinds.Load() && needsItemKinds(transaction) {
		// The check may predate the activation.
		if _, err := c.fetchLeadingBlockTime(ctx); err != nil {
			return err
		}
	}
	transaction.UsesLegacyFormat = !c.hasItemKinds.Load()
	return nil
}

func hasSelectableFormat(transaction *types.Transaction) bool {
	return transaction.Operation == nil && transaction.Approvals == nil && !transaction.UsesLegacyFormat
}

func needsItemKinds(transaction *types.Transaction) bool {
	for index := range transaction.Transfers {
		if transfer := &transaction.Transfers[index]; transfer.Kind != 0 || transfer.CountItems() > 1 {
			return true
		}
	}
	return false
}

// executeInNetworkFormat signs transaction, which has its expiry, and executes it. If the network refuses the format,
// it signs the other one. Both have the same IDs and expiry, so at most one settles, and one expiry covers both.
func (c *Client) executeInNetworkFormat(
	ctx context.Context, key crypto.Signer, transaction *types.Transaction,
) (outcomes []Outcome, err error) {
	canChangeFormat := hasSelectableFormat(transaction) && !needsItemKinds(transaction)
	if err := c.SelectFormat(ctx, transaction); err != nil {
		return nil, err
	}
	// The third attempt follows a node that had not seen the activation yet.
	const maxAttempts = 3
	for attemptCount := 1; ; attemptCount++ {
		encoded, err := transaction.Sign(c.genesisHash, key)
		if err != nil && outcomes != nil {
			return outcomes, errors.Join(err, ErrOutcomeUnknown)
		} else if err != nil {
			return nil, err
		}
		outcomes, err = c.ExecuteSigned(ctx, encoded)
		if GetCode(err) != CodeWrongFormat || !canChangeFormat || attemptCount == maxAttempts {
			return outcomes, err
		}
		transaction.UsesLegacyFormat = !transaction.UsesLegacyFormat
		c.hasItemKinds.Store(!transaction.UsesLegacyFormat || c.version5Activation.Load() != nil)
	}
}

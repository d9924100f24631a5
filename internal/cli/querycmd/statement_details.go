package querycmd

import (
	"context"
	"errors"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/client/details"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/payment/iso20022"
	"marlowe.example/marrow/types"
)

// detailsReader decrypts the details of a statement's entries.
type detailsReader struct {
	keyring *details.Keyring
	// missingKeyCount and malformedCount count the entries whose details it could not read.
	missingKeyCount, malformedCount int
}

func newDetailsReader(
	ctx context.Context, c *app.Connection, name string, keys []*details.Key,
) (*detailsReader, error) {
	if name == types.DepositMember { // It is not in the registry, and has no key handovers.
		return &detailsReader{keyring: details.NewKeyringWithKeys(keys, nil)}, nil
	}
	// Decryption authenticates a handover, so one from either branch of a fork is safe.
	member, err := c.AcceptDisputes().GetMember(ctx, name)
	if err != nil {
		return nil, err
	}
	return &detailsReader{keyring: details.NewKeyringWithKeys(keys, member.KeyHandovers)}, nil
}

func parseEntryTransfer(entry *client.Entry) (*types.Transfer, error) {
	amount, err := types.ParseAmount(entry.Amount, types.CountDecimals(entry.Amount))
	return &types.Transfer{ID: entry.ID, From: entry.From, To: entry.To, Amount: amount, Memo: entry.Memo, Details: entry.Details}, err
}

// readDetails fails only if a key is unavailable. For bytes that it cannot read, which the payer chooses, its result has only the cause.
func (r *detailsReader) readDetails(entry *client.Entry) (iso20022.Details, error) {
	if entry.Details == "" {
		return nil, nil
	}
	transfer, err := parseEntryTransfer(entry)
	if err != nil {
		return nil, err
	}
	var decoded iso20022.Details
	plaintext, err := r.keyring.DecryptDetails(transfer)
	if err == nil {
		decoded, err = iso20022.DecodeDetails(plaintext)
	}
	switch {
	case err == nil:
		return decoded, nil
	case errors.Is(err, details.ErrKeyUnavailable):
		return nil, err
	case errors.Is(err, details.ErrNoKey):
		r.missingKeyCount++
	default:
		r.malformedCount++
	}
	return iso20022.NewUnreadableDetails(err), nil
}

func (r *detailsReader) printFailures(p *app.Printer) {
	if r.missingKeyCount > 0 {
		p.PrintNote("%d entries lack their parties and remittance text, which are encrypted. "+
			"Pass --key with the decryption key or the owner key of their time, or with one of its holders' keys.", r.missingKeyCount)
	}
	if r.malformedCount > 0 {
		p.PrintNote("%d entries have malformed details: ask their payers for the parties.", r.malformedCount)
	}
}

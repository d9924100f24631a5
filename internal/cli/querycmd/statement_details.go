package querycmd

import (
	"context"
	"errors"
	"fmt"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/client/details"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/cli/keycmd"
	"marlowe.example/marrow/internal/payment/iso20022"
	"marlowe.example/marrow/types"
)

// detailsReader decrypts the details of a statement's entries.
type detailsReader struct {
	keyring *details.Keyring
	// missingKeyCount and malformedCount count the entries whose details it could not read.
	missingKeyCount, malformedCount int
}

func readReaderKeys(paths []string) (keys []*types.PrivateKey, err error) {
	for _, path := range paths {
		key, err := keycmd.ReadMemberKey(path)
		if err != nil {
			return nil, fmt.Errorf("--key: %w", err)
		}
		if key.Private == nil {
			return nil, app.NewUsageError("--key %s is a threshold key, which has no secret: pass one holder's own key", path)
		}
		keys = append(keys, key.Private)
	}
	return keys, nil
}

func newDetailsReader(
	ctx context.Context, c *app.Connection, name string, keys []*types.PrivateKey,
) (*detailsReader, error) {
	if name == types.DepositMember { // It is not in the registry, and has no key handovers.
		return &detailsReader{keyring: details.NewKeyring(keys, nil)}, nil
	}
	// Decryption authenticates a handover, so one from either branch of a fork is safe.
	member, err := c.AcceptDisputes().GetMember(ctx, name)
	if err != nil {
		return nil, err
	}
	return &detailsReader{keyring: details.NewKeyring(keys, member.KeyHandovers)}, nil
}

func parseEntryTransfer(entry *client.Entry) (*types.Transfer, error) {
	amount, err := types.ParseAmount(entry.Amount, types.CountDecimals(entry.Amount))
	return &types.Transfer{ID: entry.ID, From: entry.From, To: entry.To, Amount: amount, Memo: entry.Memo, Details: entry.Details}, err
}

// readDetails never fails, because the payer chooses the bytes. Its result then has only the cause.
func (r *detailsReader) readDetails(entry *client.Entry) iso20022.Details {
	transfer, err := parseEntryTransfer(entry)
	if entry.Details == "" || err != nil {
		return nil
	}
	var decoded iso20022.Details
	plaintext, err := r.keyring.DecryptDetails(transfer)
	if err == nil {
		decoded, err = iso20022.DecodeDetails(plaintext)
	}
	switch {
	case err == nil:
		return decoded
	case errors.Is(err, details.ErrNoKey):
		r.missingKeyCount++
	default:
		r.malformedCount++
	}
	return iso20022.NewUnreadableDetails(err)
}

func (r *detailsReader) printFailures(p *app.Printer) {
	if r.missingKeyCount > 0 {
		p.PrintNote("%d entries lack their parties and remittance text, which are encrypted. "+
			"Pass --key with the owner key of their time, or with one of its holders' keys.", r.missingKeyCount)
	}
	if r.malformedCount > 0 {
		p.PrintNote("%d entries have malformed details: ask their payers for the parties.", r.malformedCount)
	}
}

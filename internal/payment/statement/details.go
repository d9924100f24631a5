package statement

import (
	"errors"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/client/details"
	"marlowe.example/marrow/internal/payment/iso20022"
	"marlowe.example/marrow/types"
)

// DetailsReader decrypts the details of entries. It is not safe for concurrent use.
type DetailsReader struct {
	Keyring *details.Keyring
	// MissingKeyCount and MalformedCount count the entries whose details it could not read.
	MissingKeyCount, MalformedCount int
}

func parseEntryTransfer(entry *client.Entry) (*types.Transfer, error) {
	amount, err := types.ParseAmount(entry.Amount, types.CountDecimals(entry.Amount))
	return &types.Transfer{ID: entry.ID, From: entry.From, To: entry.To, Amount: amount, Memo: entry.Memo, Details: entry.Details}, err
}

// ReadDetails fails only if a key is unavailable. For bytes that it cannot read, which the payer chooses, its result has only the cause.
func (r *DetailsReader) ReadDetails(entry *client.Entry) (iso20022.Details, error) {
	if entry.Details == "" {
		return nil, nil
	}
	transfer, err := parseEntryTransfer(entry)
	if err != nil {
		return nil, err
	}
	var decoded iso20022.Details
	plaintext, err := r.Keyring.DecryptDetails(transfer)
	if err == nil {
		decoded, err = iso20022.DecodeDetails(plaintext)
	}
	switch {
	case err == nil:
		return decoded, nil
	case errors.Is(err, details.ErrKeyUnavailable):
		return nil, err
	case errors.Is(err, details.ErrNoKey):
		r.MissingKeyCount++
	default:
		r.MalformedCount++
	}
	return iso20022.NewUnreadableDetails(err), nil
}

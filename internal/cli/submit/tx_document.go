package submit

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"marlowe.example/marrow/internal/payment"
	"marlowe.example/marrow/types"
	"marlowe.example/marrow/verify"
)

const transactionDocumentType = "transaction"

// TransactionDocument is the file that "tx sign" prints: the signed bytes, and
// their content for review.
type TransactionDocument struct {
	types.DocumentHeader
	Member    string           `json:"member"`
	Expiry    time.Time        `json:"expiry"`
	IsAtomic  bool             `json:"atomic,omitzero"`
	Transfers []TransferView   `json:"transfers,omitempty"`
	Operation *types.Operation `json:"operation,omitzero"`
	Approvals *types.Approvals `json:"approvals,omitzero"`
	Signed    []byte           `json:"signed"`
	Prechecks
}

// Prechecks are what the checks of "tx submit" need to know of a file. They are not signed, and can only withhold the transaction.
type Prechecks struct {
	LegacyPayments payment.LegacyPayments `json:"legacy_payments,omitempty"`
	RelatedIDs     payment.RelatedIDs     `json:"related_ids,omitempty"`
	// IsMessage and UndatedCreationTimes let a resent message get its first outcome.
	IsMessage            bool              `json:"message,omitzero"`
	UndatedCreationTimes map[int]time.Time `json:"undated_creation_times,omitempty"`
}

// TransferView is the JSON form of a transfer.
type TransferView struct {
	ID           string        `json:"id"`
	SecondaryIDs []string      `json:"secondary_ids,omitempty"`
	From         types.Account `json:"from"`
	To           types.Account `json:"to"`
	Amount       string        `json:"amount"`
	Memo         string        `json:"memo,omitzero"`
	// DetailsBytes is the length of the encrypted details.
	DetailsBytes int `json:"details_bytes,omitzero"`
	// Kind is zero for a plain transfer.
	Kind types.ItemKind `json:"kind,omitzero"`
	types.Terms
}

func BuildTransferViews(transfers []types.Transfer, decimals uint8) []TransferView {
	views := make([]TransferView, len(transfers))
	for index, transfer := range transfers {
		views[index] = TransferView{
			transfer.ID, transfer.SecondaryIDs.List(), transfer.From, transfer.To,
			types.FormatAmount(transfer.Amount, decimals), transfer.Memo, len(transfer.Details), transfer.Kind, transfer.Terms,
		}
	}
	return views
}

func NewTransactionDocument(genesis *types.Genesis, signed []byte) (*TransactionDocument, error) {
	transaction, err := types.DecodeTransaction(signed)
	if err != nil {
		return nil, err
	}
	return &TransactionDocument{
		DocumentHeader: types.DocumentHeader{Type: transactionDocumentType, Version: types.DocumentVersion, GenesisHash: genesis.Hash()},
		Member:         transaction.Member, Expiry: transaction.Expiry.UTC(), IsAtomic: transaction.IsAtomic,
		Transfers: BuildTransferViews(transaction.Transfers, genesis.Decimals), Operation: transaction.Operation,
		Approvals: transaction.Approvals, Signed: signed,
	}, nil
}

func ParseTransactionDocument(data []byte) (*TransactionDocument, error) {
	document := new(TransactionDocument)
	if err := verify.DecodeStrict(data, document); err != nil {
		return nil, fmt.Errorf("not an output of this release's 'marrow tx sign': %w", err)
	}
	return document, nil
}

// CheckContent fails if a reader of the file sees anything other than what is signed.
func (d *TransactionDocument) CheckContent(genesis *types.Genesis) error {
	if err := d.CheckHeader(transactionDocumentType, genesis.Hash()); err != nil {
		return err
	}
	expected, err := NewTransactionDocument(genesis, d.Signed)
	if err != nil {
		return err
	}
	expected.Prechecks = d.Prechecks
	actualJSON, actualErr := json.Marshal(d)
	expectedJSON, expectedErr := json.Marshal(expected)
	if err = errors.Join(actualErr, expectedErr); err == nil && !bytes.Equal(actualJSON, expectedJSON) {
		return errors.New("the file was changed after it was signed: sign the transaction again")
	}
	return err
}

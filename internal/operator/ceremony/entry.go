// Package ceremony builds a genesis from the signed public entries of the founding firms.
package ceremony

import (
	"encoding/json"
	"errors"
	"fmt"

	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/base/crypto/ed25519"
	"marlowe.example/marrow/types"
	"marlowe.example/marrow/verify"
)

const (
	entryType    = "genesis_entry"
	entryVersion = 1
	// signingPrefix separates an entry's signatures from those of transactions and handshakes.
	signingPrefix = "marrow genesis entry 1\n"
)

// Firm is what one firm contributes to a genesis. It holds no secret. Amounts
// are decimal strings, because the network's decimals are not fixed yet.
type Firm struct {
	Name         string            `json:"name"`
	OwnerKey     types.PublicKey   `json:"owner_key"`
	PaymentKeys  []types.PublicKey `json:"payment_keys,omitempty"`
	AccountCount uint32            `json:"account_count"`
	// DecryptionKey is optional.
	DecryptionKey types.PublicKey `json:"decryption_key,omitzero"`
	// Balance is that of account 0. The other accounts start empty.
	Balance string `json:"balance"`
	// Validator is nil for a firm that runs none.
	Validator *Validator `json:"validator,omitempty"`
}

// Validator is a founding firm's validator.
type Validator struct {
	Key               bls.PublicKey   `json:"key"`
	ProofOfPossession bls.Signature   `json:"proof_of_possession"`
	TransportKey      types.PublicKey `json:"transport_key"`
	Addresses         []string        `json:"addresses,omitempty"`
	Deposit           string          `json:"deposit"`
}

// Entry is a Firm with the signature of its owner key.
type Entry struct {
	Type    string `json:"type"`
	Version int    `json:"version"`
	Firm
	Signature types.Signature `json:"signature"`
}

// SignEntry returns the entry of firm with ownerKey as its owner key.
func SignEntry(firm Firm, ownerKey types.Signer) (*Entry, error) {
	firm.OwnerKey = ownerKey.PublicKey()
	message, err := firm.encodeMessage()
	if err = errors.Join(err, firm.validate()); err != nil {
		return nil, err
	}
	signature, err := types.SignMessage(ownerKey, message)
	if err != nil {
		return nil, err
	}
	return &Entry{Type: entryType, Version: entryVersion, Firm: firm, Signature: signature}, nil
}

// ParseEntry decodes an entry and verifies its signature.
func ParseEntry(data []byte) (*Entry, error) {
	entry := new(Entry)
	if err := verify.DecodeStrict(data, entry); err != nil {
		return nil, fmt.Errorf("not an output of 'marrow genesis entry': %w", err)
	}
	if entry.Type != entryType || entry.Version != entryVersion {
		return nil, fmt.Errorf("entry has type %.32q and version %d, expected %q and %d", entry.Type, entry.Version, entryType, entryVersion)
	}
	message, err := entry.encodeMessage()
	if err = errors.Join(err, entry.validate()); err != nil {
		return nil, err
	}
	if !ed25519.Verify(entry.OwnerKey, message, entry.Signature) {
		return nil, errors.New("entry was changed after it was signed: ask the firm for a new one")
	}
	return entry, nil
}

func (f *Firm) encodeMessage() ([]byte, error) {
	content, err := json.Marshal(f)
	return append([]byte(signingPrefix), content...), err
}

// validate makes the checks that need no network parameters.
func (f *Firm) validate() error {
	problems := []error{types.ValidateMemberName(f.Name), checkAmountSyntax("balance", f.Balance)}
	if f.Name == types.TreasuryMember || f.Name == types.DepositMember {
		problems = append(problems, fmt.Errorf("member name %q is reserved", f.Name))
	}
	if f.DecryptionKey != (types.PublicKey{}) {
		problems = append(problems, types.CheckDecryptionKey(f.DecryptionKey, append([]types.PublicKey{f.OwnerKey}, f.PaymentKeys...)))
	}
	if f.AccountCount == 0 {
		problems = append(problems, errors.New("account count must be positive"))
	}
	if v := f.Validator; v != nil {
		problems = append(problems, types.ValidateAddresses(v.Addresses), checkAmountSyntax("deposit", v.Deposit))
	}
	return errors.Join(problems...)
}

func checkAmountSyntax(field, amount string) error {
	if _, err := types.ParseAmount(amount, types.CountDecimals(amount)); err != nil {
		return fmt.Errorf("%s: %w", field, err)
	}
	return nil
}

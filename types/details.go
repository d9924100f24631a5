package types

import (
	"encoding/base64"
	"errors"
	"fmt"

	"marlowe.example/marrow/internal/base/codec"
)

const (
	// MaxDetailsBytes bounds Transfer.Details, so that one transfer fits in every block.
	MaxDetailsBytes = 36 << 10
	// KeyHandoverBytes is the length of Operation.KeyHandover.
	KeyHandoverBytes = 80
)

// Ciphertext holds encrypted bytes, which the ledger does not interpret. It is a string so
// that a Transfer is comparable. Its text form is base64.
type Ciphertext string

// MarshalText implements encoding.TextMarshaler.
func (c Ciphertext) MarshalText() ([]byte, error) {
	return base64.StdEncoding.AppendEncode(nil, []byte(c)), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *Ciphertext) UnmarshalText(text []byte) error {
	decoded, err := base64.StdEncoding.Strict().AppendDecode(nil, text)
	*c = Ciphertext(decoded)
	return err
}

// WithoutDetails returns the content that identifies t: t without
// Details, SecondaryIDs and Terms.
func (t *Transfer) WithoutDetails() Transfer {
	content := *t
	content.Details, content.SecondaryIDs, content.Terms = "", SecondaryIDs{}, Terms{}
	return content
}

func validateDetailsLength(sizeBytes int) error {
	return checkRange("details length in bytes", sizeBytes, 0, MaxDetailsBytes)
}

func validateTransactionLength(sizeBytes int) error {
	return checkRange("transaction length in bytes", sizeBytes, 0, MaxTransactionBytes)
}

// HasReaderFields reports whether o sets OwnerPolicy or KeyHandover.
func (o *Operation) HasReaderFields() bool { return o.OwnerPolicy != nil || o.KeyHandover != "" }

// codeReaderFields must be last in the body, because it has no bytes if both fields are empty.
func (o *operationBody) codeReaderFields(c *codec.Coder) {
	if !c.HasInput() && !(*Operation)(o).HasReaderFields() {
		return
	}
	codec.Optional(c, &o.OwnerPolicy)
	if c.String((*string)(&o.KeyHandover), KeyHandoverBytes); !(*Operation)(o).HasReaderFields() {
		c.Fail(errors.New("an empty owner_policy and key_handover must be omitted"))
	}
}

func (o *Operation) validateReaderFields() error {
	switch {
	case !o.HasReaderFields():
	case o.OwnerKey == PublicKey{}:
		return errors.New("owner_policy and key_handover need owner_key")
	case o.KeyHandover != "" && len(o.KeyHandover) != KeyHandoverBytes:
		return fmt.Errorf("key_handover has %d bytes, expected %d", len(o.KeyHandover), KeyHandoverBytes)
	}
	return nil
}

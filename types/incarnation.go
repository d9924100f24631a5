package types

import (
	"encoding/hex"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/hextext"
)

// IncarnationID names one unbroken sequence of a signer's watermarks (rule 11). It is random, and zero
// stands for none. Its text form is hexadecimal.
type IncarnationID [16]byte

// IsZero reports whether id names no incarnation.
func (id IncarnationID) IsZero() bool { return id == IncarnationID{} }

func (id IncarnationID) String() string { return hex.EncodeToString(id[:]) }

// MarshalText implements encoding.TextMarshaler.
func (id IncarnationID) MarshalText() ([]byte, error) { return hextext.Marshal(id[:]) }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *IncarnationID) UnmarshalText(text []byte) error { return hextext.Unmarshal(id[:], text) }

// Code defines the binary layout.
func (id *IncarnationID) Code(c *codec.Coder) { c.Fixed(id[:]) }

// Incarnation is what a validator's process registers in the ledger.
type Incarnation struct {
	ID IncarnationID `json:"id"`
	// IsPersistent says that the process keeps its digest in a store that survives a reboot.
	IsPersistent bool `json:"persistent,omitzero"`
}

// Code defines the binary layout.
func (i *Incarnation) Code(c *codec.Coder) {
	i.ID.Code(c)
	c.Bool(&i.IsPersistent)
}

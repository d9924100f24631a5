package types

import (
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"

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

// incarnationIDPrefix keeps a transport key from consuming its member's other IDs.
const incarnationIDPrefix = "incarnation:"

// NewIncarnationRegistration returns the operation with which a validator's process, at the finalized
// height, asks the ledger to list its incarnation. The transport key signs it.
func NewIncarnationRegistration(validator NodeID, incarnation Incarnation, height uint64) *Operation {
	return &Operation{
		ID:   fmt.Sprintf("%s%d:%d", incarnationIDPrefix, validator, height),
		Kind: OperationRegisterIncarnation, Node: validator, Incarnation: incarnation, Height: height,
	}
}

func (o *Operation) validateIncarnation() error {
	switch {
	case !strings.HasPrefix(o.ID, incarnationIDPrefix):
		return fmt.Errorf("the ID of an incarnation's registration must start with %q", incarnationIDPrefix)
	case o.Incarnation.ID.IsZero():
		return errors.New("the incarnation ID is zero")
	}
	return nil
}

// codeIncarnations is the hashed layout of the fields that Rules.HasIncarnations adds to a genesis.
func (g *genesisExtension) codeIncarnations(c *codec.Coder) {
	c.Uint64(new((*Genesis)(g).Parameters().MassRestartPercent))
	for index := range g.Validators {
		g.Validators[index].Incarnation.Code(c)
	}
}

func (g *Genesis) validateIncarnations() error {
	hasIncarnation := slices.ContainsFunc(g.Validators, func(v GenesisValidator) bool { return !v.Incarnation.IsZero() })
	switch {
	case !g.ProtocolVersion().Rules().HasIncarnations && (hasIncarnation || g.MassRestartPercent != nil):
		return fmt.Errorf("version is %d, but incarnation and %s need a later version", g.Version, ParameterMassRestart)
	case hasIncarnation && g.Predecessor != nil:
		return errors.New("a successor's genesis has an incarnation, expected none")
	}
	return nil
}

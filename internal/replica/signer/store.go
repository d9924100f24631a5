package signer

import (
	"errors"

	"marlowe.example/marrow/types"
)

// ErrDigestMismatch reports a compare-and-swap that has found another digest than the expected one.
var ErrDigestMismatch = errors.New("the digest store has another digest than the expected one")

// StoreName identifies a digest store.
type StoreName struct {
	// ID is that of the machine for a volatile store. A persistent store loses its ID with its entries.
	ID string `json:"id"`
	// Address tells an operator where the store was. It has no credential.
	Address string `json:"address"`
}

// DigestStore keeps the digest of each incarnation's latest watermarks, in a location that a restore or a copy
// of the home does not touch (rule 11). One store belongs to one network and vote key. Its hosts may share it.
//
// Its methods are safe for concurrent use, and return within a timeout that the implementation sets.
// After any error other than ErrDigestMismatch, the write may take effect at any later time, or never.
// Losing an entry is always safe. Returning to an earlier digest counts as a Byzantine fault.
type DigestStore interface {
	// IsPersistent reports whether the entries survive a reboot.
	IsPersistent() bool
	// LoadDigest returns the digest of incarnation, or the zero hash if the store has none.
	LoadDigest(incarnation types.IncarnationID) (types.Hash, error)
	// SwapDigest atomically replaces the digest of incarnation with next if it equals expected, and otherwise
	// returns ErrDigestMismatch. The zero hash stands for no entry, in both arguments. A persistent store has
	// made the change durable when it returns nil.
	SwapDigest(incarnation types.IncarnationID, expected, next types.Hash) error
	// Identify returns the name of the store. A persistent store that has no ID draws one.
	Identify() (StoreName, error)
	// CheckWrite succeeds if the store completes a write. It changes no entry.
	CheckWrite() error
	// RevokeEntries deletes the entries of all incarnations but kept, as durably as SwapDigest. name is a
	// result of Identify with the ID of this store, and may come from an earlier process.
	RevokeEntries(name StoreName, kept types.IncarnationID) error
	// LoadHalt returns the record of the last StoreHalt, or nil.
	LoadHalt() ([]byte, error)
	// StoreHalt keeps the record of a halt on a fork (rule 25). It belongs to no incarnation.
	StoreHalt(record []byte) error
}

// Stores are the digest stores of a process. Either can be nil. Without any, an incarnation ends with its process.
type Stores struct {
	// Persistent is used whenever it answers.
	Persistent DigestStore
	// Volatile is private to the host, and is cleared by a reboot.
	Volatile DigestStore
	// IsVolatileMissing, unless nil, makes Volatile count as nil. Once it has returned false, it always does.
	IsVolatileMissing func() bool
}

package inject

import (
	"errors"

	"marlowe.example/marrow/internal/replica/signer"
	"marlowe.example/marrow/types"
)

var errStoreDown = errors.New("the lab has failed the digest store")

// FailingStore is a digest store whose calls fail, without an effect, while IsDown returns true.
type FailingStore struct {
	signer.DigestStore
	IsDown func() bool
}

// LoadDigest implements signer.DigestStore.
func (s *FailingStore) LoadDigest(incarnation types.IncarnationID) (types.Hash, error) {
	if s.IsDown() {
		return types.Hash{}, errStoreDown
	}
	return s.DigestStore.LoadDigest(incarnation)
}

// SwapDigest implements signer.DigestStore.
func (s *FailingStore) SwapDigest(incarnation types.IncarnationID, expected, next types.Hash) error {
	if s.IsDown() {
		return errStoreDown
	}
	return s.DigestStore.SwapDigest(incarnation, expected, next)
}

// Identify implements signer.DigestStore.
func (s *FailingStore) Identify() (signer.StoreName, error) {
	if s.IsDown() {
		return signer.StoreName{}, errStoreDown
	}
	return s.DigestStore.Identify()
}

// CheckWrite implements signer.DigestStore.
func (s *FailingStore) CheckWrite() error {
	if s.IsDown() {
		return errStoreDown
	}
	return s.DigestStore.CheckWrite()
}

// RevokeEntries implements signer.DigestStore.
func (s *FailingStore) RevokeEntries(name signer.StoreName, kept types.IncarnationID) error {
	if s.IsDown() {
		return errStoreDown
	}
	return s.DigestStore.RevokeEntries(name, kept)
}

// LoadHalt implements signer.DigestStore.
func (s *FailingStore) LoadHalt() ([]byte, error) {
	if s.IsDown() {
		return nil, errStoreDown
	}
	return s.DigestStore.LoadHalt()
}

// StoreHalt implements signer.DigestStore.
func (s *FailingStore) StoreHalt(record []byte) error {
	if s.IsDown() {
		return errStoreDown
	}
	return s.DigestStore.StoreHalt(record)
}

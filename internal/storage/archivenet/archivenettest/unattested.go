// Package archivenettest has a replacement of archivenet.Client for tests.
package archivenettest

import (
	"context"
	"errors"
	"math"

	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/storage/archivenet"
	"marlowe.example/marrow/types"
)

var errNoArchiveNode = errors.New("there is no archive node")

// Unattested lets a node prune what no archive node has. That leaves the files of an earlier release.
type Unattested struct{}

// GetRole implements history.Network.
func (Unattested) GetRole() archivenet.Role {
	role := archivenet.NoRole
	role.HasArchiveNodes, role.MustKeepAllIDs = true, true
	return role
}

// GetPrunableHeight implements history.Network.
func (Unattested) GetPrunableHeight(uint64) uint64 { return math.MaxUint32 }

// AssessWithdrawal implements history.Network.
func (Unattested) AssessWithdrawal(interval.Range) (bool, uint64) { return true, 0 }

// ListAttestations implements history.Network.
func (Unattested) ListAttestations() []ledger.ArchiveRecord { return nil }

// FetchFrom implements history.Network.
func (Unattested) FetchFrom(context.Context, types.NodeID, []byte, func([]byte) error) error {
	return errNoArchiveNode
}

// FetchVerified implements history.Network.
func (Unattested) FetchVerified(context.Context, []byte, func([]byte) error) error {
	return errNoArchiveNode
}

// FetchAgreed implements history.Network.
func (Unattested) FetchAgreed(context.Context, []byte) ([]byte, error) { return nil, errNoArchiveNode }

package history

import (
	"context"
	"errors"
	"math"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/storage/archivenet"
)

// unattestedNetwork lets a node prune what no archive node has, which leaves the files of an earlier release.
type unattestedNetwork struct{ Network }

func (unattestedNetwork) GetRole() archivenet.Role {
	role := archivenet.NoRole
	role.HasArchiveNodes, role.MustKeepAllIDs = true, true
	return role
}

func (unattestedNetwork) GetPrunableHeight(uint64) uint64          { return math.MaxUint32 }
func (unattestedNetwork) ListAttestations() []ledger.ArchiveRecord { return nil }

func (unattestedNetwork) FetchAgreed(context.Context, []byte) ([]byte, error) {
	return nil, errors.New("there is no archive node")
}

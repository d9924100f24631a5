package successor

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"marlowe.example/marrow/internal/replica"
	"marlowe.example/marrow/internal/replica/slashing/enforcer"
	"marlowe.example/marrow/internal/storage/blockstore"
)

// CheckVoteLogs names all damage in the files of sources from which the export reads unrecorded offenses.
func CheckVoteLogs(sources []*Source) error {
	var damage []error
	for _, s := range sources {
		for _, err := range enforcer.CheckVoteLogs(s.FS, s.getSlasherDirectory()) {
			damage = append(damage, fmt.Errorf("%s: %w", s.home.Directory, err))
		}
	}
	return errors.Join(damage...)
}

// ExplainFailure adds everything that sources lack to the error of an export that could not read a block.
func ExplainFailure(ctx context.Context, sources []*Source, cause error) error {
	if !errors.Is(cause, blockstore.ErrNotFound) && !errors.Is(cause, blockstore.ErrPruned) {
		return cause
	}
	for _, s := range sources {
		if height := s.store.PrunedHeight(); height > 0 {
			cause = errors.Join(cause, fmt.Errorf("%s has pruned the blocks through height %d", s.home.Directory, height))
		}
		if err := s.CheckReadable(ctx, filepath.Join(s.home.DataDirectory(), replica.BlocksDirectory)); err != nil {
			cause = errors.Join(cause, fmt.Errorf("%s: %w", s.home.Directory, err))
		}
	}
	return cause
}

package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/internal/storage/history"
	"marlowe.example/marrow/types"
)

// inspectData reads the stores in directory as a node would, and sets HasData, Height and Damage.
// It checks checksums and references, and executes no block.
func (m *Manifest) inspectData(ctx context.Context, directory string, genesis *types.Genesis) error {
	m.HasData = slices.ContainsFunc(m.Files, func(file File) bool {
		return strings.HasPrefix(file.Path, blocksDirectory+string(filepath.Separator))
	})
	if !m.HasData {
		return nil
	}
	// A backup has no empty directory, and the store lists this one.
	if err := vfs.Default.MkdirAll(filepath.Join(directory, snapshotsDirectory), 0o700); err != nil {
		return err
	}
	store, err := blockstore.OpenReadOnly(vfs.Default, filepath.Join(directory, blocksDirectory), genesis)
	if err != nil {
		return err
	}
	defer store.Close()
	m.Height = store.Tip().Header.Height
	problems := []error{store.CheckTip(), checkBlocks(ctx, store)}
	for _, height := range store.ListSnapshots() {
		problems = append(problems, checkSnapshot(store, height))
	}
	problems = append(problems, history.CheckFiles(vfs.Default, filepath.Join(directory, historyDirectory), genesis))
	for _, problem := range problems {
		if problem != nil {
			m.Damage = append(m.Damage, problem.Error())
		}
	}
	return ctx.Err()
}

// checkBlocks reads every block, except those that the node was still fetching.
func checkBlocks(ctx context.Context, store *blockstore.Store) error {
	missing, _ := store.ListMissing()
	var groups []interval.Range
	for _, heights := range interval.Set(missing).ListGaps(interval.New(1, store.Tip().Header.Height)) {
		for first := heights.First; first <= heights.Last; first += store.GroupSize() {
			groups = append(groups, interval.New(first, min(first+store.GroupSize()-1, heights.Last)))
		}
	}
	var mutex sync.Mutex
	var damagedHeights []uint64
	err := runForEach(ctx, groups, func(ctx context.Context, heights interval.Range) error {
		for height := heights.First; height <= heights.Last && ctx.Err() == nil; height++ {
			if _, err := store.CheckBlock(height); errors.Is(err, blockstore.ErrNotFound) {
				mutex.Lock()
				damagedHeights = append(damagedHeights, height)
				mutex.Unlock()
			} else if err != nil {
				return err
			}
		}
		return nil
	})
	if err == nil && len(damagedHeights) > 0 {
		err = fmt.Errorf("%d blocks are damaged, from height %d", len(damagedHeights), slices.Min(damagedHeights))
	}
	return err
}

func checkSnapshot(store *blockstore.Store, height uint64) error {
	snapshot, err := store.OpenSnapshot(height)
	if err == nil {
		defer snapshot.Close()
		_, err = io.Copy(io.Discard, snapshot)
	}
	if err != nil {
		return fmt.Errorf("the snapshot of height %d is damaged", height)
	}
	return nil
}

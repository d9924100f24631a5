package audit

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/internal/storage/blockstore"
)

// Findings describe what a block store cannot supply.
type Findings struct {
	// Damage is data that the store lists as present.
	Damage []string
	// Gaps are data that the node has yet to fetch.
	Gaps []string
}

// InspectStore reads every block, era proof, pinned header and snapshot of a read-only store. It checks
// checksums and references, and executes no block. No earlier read of store may have failed.
func InspectStore(ctx context.Context, store *blockstore.Store) (*Findings, error) {
	// A failed read adds its height or era to these.
	missingHeights, missingEras := store.ListMissing()
	heights, err := listUnreadable(ctx, interval.New(store.FirstHeaderHeight(), store.Tip().Header.Height),
		func(height uint64) error {
			_, err := store.CheckBlock(height)
			return err
		})
	if err != nil {
		return nil, err
	}
	eras, err := listUnreadable(ctx, store.GetEndedEras(), func(era uint64) error {
		_, err := store.ReadEraProof(era)
		return err
	})
	if err != nil {
		return nil, err
	}
	pinnedHeights, err := store.ListDamagedPins()
	if err != nil {
		return nil, err
	}
	f := new(Findings)
	f.addUnreadable("blocks", "heights", heights, missingHeights)
	f.addUnreadable("era proofs", "eras", eras, missingEras)
	f.addUnreadable("pinned headers", "heights", pinnedHeights, nil)
	f.Damage = append(f.Damage, listSnapshotDamage(store)...)
	return f, ctx.Err()
}

// listUnreadable returns those of numbers for which read finds no intact record.
func listUnreadable(ctx context.Context, numbers interval.Range, read func(uint64) error) (interval.Set, error) {
	const numbersPerTask = 256
	var mutex sync.Mutex
	var unreadable interval.Set
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for first := numbers.First; first <= numbers.Last; first += numbersPerTask {
		group.Go(func() error {
			for number := first; number <= min(first+numbersPerTask-1, numbers.Last) && ctx.Err() == nil; number++ {
				if err := read(number); errors.Is(err, blockstore.ErrNotFound) {
					mutex.Lock()
					unreadable = unreadable.Add(interval.New(number, number))
					mutex.Unlock()
				} else if err != nil {
					return err
				}
			}
			return ctx.Err()
		})
	}
	err := group.Wait()
	return unreadable, err
}

func (f *Findings) addUnreadable(subject, unit string, unreadable, missing interval.Set) {
	damaged, gaps := unreadable, unreadable
	for _, numbers := range missing {
		damaged = damaged.Remove(numbers)
	}
	for _, numbers := range damaged {
		gaps = gaps.Remove(numbers)
	}
	if len(damaged) > 0 {
		f.Damage = append(f.Damage,
			fmt.Sprintf("%d %s are damaged, of the %s %s", damaged.Count(), subject, unit, formatRanges(damaged)))
	}
	if len(gaps) > 0 {
		f.Gaps = append(f.Gaps,
			fmt.Sprintf("the node has yet to fetch %d %s, of the %s %s", gaps.Count(), subject, unit, formatRanges(gaps)))
	}
}

func formatRanges(set interval.Set) string {
	parts := make([]string, len(set))
	for index, numbers := range set {
		parts[index] = numbers.FormatText()
	}
	return strings.Join(parts, ", ")
}

func listSnapshotDamage(store *blockstore.Store) (damage []string) {
	heights, prunedHeight := slices.Clone(store.ListSnapshots()), store.PrunedHeight()
	if prunedHeight > 0 && (len(heights) == 0 || slices.Max(heights) < prunedHeight) {
		damage = append(damage, fmt.Sprintf("blocks up to height %d are pruned, and there is no snapshot after them", prunedHeight))
	}
	for _, height := range heights {
		snapshot, err := store.OpenSnapshot(height)
		if err == nil {
			_, err = io.Copy(io.Discard, snapshot)
			err = errors.Join(err, snapshot.Close())
		}
		if err != nil {
			damage = append(damage, fmt.Sprintf("the snapshot of height %d is damaged", height))
		}
	}
	return damage
}

// explainFailure adds to the error of a replay everything that the store in directory lacks.
func (a *Auditor) explainFailure(ctx context.Context, directory string, cause error) error {
	if !errors.Is(cause, blockstore.ErrNotFound) || errors.Is(cause, blockstore.ErrHeaderPruned) {
		return cause
	}
	return errors.Join(cause, a.CheckReadable(ctx, directory))
}

// CheckReadable returns an error that names everything that the store in directory cannot supply, except pruned blocks.
func (a *Auditor) CheckReadable(ctx context.Context, directory string) error {
	store, err := blockstore.OpenReadOnly(a.FS, directory, a.Genesis)
	if err != nil {
		return err
	}
	defer store.Close()
	findings, err := InspectStore(ctx, store)
	if err != nil {
		return err
	}
	return joinDescriptions(slices.Concat(findings.Damage, findings.Gaps))
}

func joinDescriptions(descriptions []string) error {
	if len(descriptions) == 0 {
		return nil
	}
	return errors.New(strings.Join(descriptions, "\n"))
}

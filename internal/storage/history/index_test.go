package history

import (
	"context"
	"errors"
	"math"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/types"
)

func requireError(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error is %v, expected %v", err, expected)
	}
}

func TestQueriesMatchFullScan(t *testing.T) {
	t.Parallel()
	source := &fakeStore{chain: generateChain(t, 1, 68)}
	x := openIndex(t, vfs.NewMem(), source, Options{})
	for _, height := range []uint64{1, 6, 68} {
		source.publishThrough(x, height)
		buildModel(source.chain[:height]).checkAllQueries(t, x)
	}
}

func TestQueriesAcrossGroupBoundaries(t *testing.T) {
	t.Parallel()
	itemCounts := []int{groupItems, groupItems + 1, 2*groupItems + subtreeLeaves + 1, 1}
	source := &fakeStore{chain: generateSizedChain(t, 1, len(itemCounts), itemCounts)}
	x := openIndex(t, vfs.NewMem(), source, Options{})
	source.publishThrough(x, uint64(len(itemCounts)))
	waitUntil(t, "the index is complete", x.IsComplete)
	waitUntilIdle(t, x)
	buildModel(source.chain).checkAllQueries(t, x)
}

func TestReopenReadsOnlyUnflushedBlocks(t *testing.T) {
	t.Parallel()
	fs := vfs.NewMem()
	source := buildIndexFiles(t, fs, 70)
	x := openIndex(t, fs, source, Options{})
	buildModel(source.chain).checkAllQueries(t, x)
	if source.blockReadCount >= smallLimits.segmentBlocks {
		t.Fatalf("read %d whole blocks, expected fewer than %d", source.blockReadCount, smallLimits.segmentBlocks)
	}
	idRuns, segments := x.manifest.runs[familyIDs], x.manifest.runs[familySegments]
	residentCount := len(filterRuns(idRuns, func(r *run) bool { return !r.isShard() }))
	if residentCount > 2 || len(segments) > 4 || !idRuns[0].isShard() {
		t.Fatalf("%d resident ID runs and %d segments remain, expected at most 2 and 4, and the oldest IDs in a shard",
			residentCount, len(segments))
	}
}

func TestReadsDuringFlushesAndMerges(t *testing.T) {
	t.Parallel()
	source := &fakeStore{chain: generateChain(t, 2, 80)}
	x, expected := openIndex(t, vfs.NewMem(), source, Options{}), buildModel(source.chain)
	var publisher sync.WaitGroup
	for height := uint64(4); height <= 80; height += 4 {
		publisher.Go(func() { source.publishThrough(x, height) })
		positions, coverage, err := x.FindOutcomes(t.Context(), expected.ids)
		publisher.Wait()
		if err != nil || !coverage.IsComplete() || coverage.Height < height-4 {
			t.Fatalf("coverage is %+v with error %v, expected complete through at least %d", coverage, err, height-4)
		}
		expected.checkPositions(t, positions, coverage)
	}
}

func TestBlockedYieldDelaysNoReadAndBoundsMemory(t *testing.T) {
	t.Parallel()
	source, release := &fakeStore{chain: generateChain(t, 3, 160)}, make(chan struct{})
	x := openIndex(t, vfs.NewMem(), source, Options{Yield: func() { <-release }})
	unblock := sync.OnceFunc(func() { close(release) })
	defer unblock()
	source.publishThrough(x, 12)
	buildModel(source.chain[:12]).checkAllQueries(t, x)
	for height := uint64(13); height <= 160; height++ {
		source.publishThrough(x, height)
		x.Coverage()
	}
	if coverage := x.Coverage(); coverage.IsComplete() || coverage.Height != 160 {
		t.Fatalf("coverage is %+v, expected incomplete at height 160 with all memtables in use", coverage)
	}
	unblock()
	buildModel(source.chain).checkContent(t, x)
}

func TestBackfillAfterSnapshotSync(t *testing.T) {
	t.Parallel()
	source := &fakeStore{chain: generateChain(t, 4, 50)}
	x := openIndex(t, vfs.NewMem(), source, Options{})
	source.publishThrough(x, 5)
	source.update(func() { source.tipHeight, source.missing = 44, interval.New(6, 44) })
	source.publishThrough(x, 50)
	for _, lastMissing := range []uint64{44, 30, 6} {
		source.update(func() { source.missing.Last = lastMissing })
		waitUntil(t, "the index follows the backfill", func() bool { return x.Coverage().FirstHeight == lastMissing+1 })
		entries, err := collectEntries(scanAccount(x, nil, Position{}, math.MaxUint64))
		requireError(t, err, ErrUnavailable)
		if expectedCount := len(buildModel(source.chain[:5]).entries); x.IsComplete() || len(entries) != expectedCount {
			t.Fatalf("IsComplete is %v after %d entries, expected false after %d", x.IsComplete(), len(entries), expectedCount)
		}
		_, err = x.ComputeBalance(testAccounts[0], Position{}, Balance{Height: 50})
		requireError(t, err, ErrUnavailable)
		buildModel(source.chain[lastMissing:]).checkBalances(t, x, testAccounts[0])
		checkHeightForTime(t, x, &source.chain[lastMissing+1].Block.Header)
	}
	source.update(func() { source.missing = interval.Range{} })
	buildModel(source.chain).checkAllQueries(t, x)
}

func TestDamagedBlockIsUnavailableNotUnknown(t *testing.T) {
	t.Parallel()
	fs := vfs.NewMem()
	source := buildIndexFiles(t, fs, 20)
	x := openIndex(t, fs, source, Options{})
	source.update(func() { source.missing = interval.New(5, 5) })
	_, _, err := x.FindOutcomes(t.Context(), source.chain[4].Result.IDs)
	requireError(t, err, ErrUnavailable)
	source.update(func() { source.missing = interval.Range{} })
	buildModel(source.chain).checkContent(t, x)
}

func TestHashCollisionIsNotAnOutcome(t *testing.T) {
	t.Parallel()
	source := &fakeStore{chain: generateChain(t, 6, 1)}
	x := openIndex(t, vfs.NewMem(), source, Options{})
	colliding := types.NewIDDigest("acme", "never used")
	for index := range source.chain[0].Result.IDs {
		source.chain[0].Result.IDs[index] = colliding
	}
	source.publishThrough(x, 1)
	if positions, _, err := x.FindOutcomes(t.Context(), []types.IDDigest{colliding}); err != nil || positions[0] != (Position{}) {
		t.Fatalf("positions are %v with error %v, expected no outcome", positions, err)
	}
}

func TestPositionsWithoutOutcomes(t *testing.T) {
	t.Parallel()
	source := &fakeStore{chain: generateChain(t, 7, 5)}
	x := openIndex(t, vfs.NewMem(), source, Options{})
	source.publishThrough(x, 5)
	positions := []Position{{0, 0}, {1, 3}, {2, 0}, {6, 0}, {math.MaxUint64, math.MaxUint32}}
	for item := range source.chain[4].Block.Items() {
		if item.Outcome == types.OutcomeDuplicate {
			positions = append(positions, Position{5, uint32(item.Index)})
		}
	}
	for _, position := range positions {
		_, err := x.ReadReceipts(t.Context(), []Position{position})
		requireError(t, err, ErrNotFound)
	}
	_, err := x.ComputeBalance(testAccounts[0], Position{Height: math.MaxUint64}, Balance{Height: 5})
	requireError(t, err, ErrNotFound)
	_, err = x.ComputeBalance(testAccounts[0], Position{}, Balance{Height: 6})
	requireError(t, err, ErrUnavailable)
	requireEntries(t, scanAccount(x, nil, Position{Height: math.MaxUint64}, math.MaxUint64), nil)
}

func TestWaitForHeight(t *testing.T) {
	t.Parallel()
	source := &fakeStore{chain: generateChain(t, 8, 2)}
	x := openIndex(t, vfs.NewMem(), source, Options{})
	results := make(chan error)
	for _, height := range []uint64{2, 3} {
		go func() { results <- x.WaitForHeight(t.Context(), height) }()
	}
	source.publishThrough(x, 2)
	requireNoError(t, <-results)
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	requireError(t, x.WaitForHeight(canceled, 3), context.Canceled)
	requireNoError(t, x.Close())
	requireError(t, <-results, ErrUnavailable)
	if _, coverage, _ := x.FindOutcomes(t.Context(), source.chain[0].Result.IDs); coverage.IsComplete() {
		t.Fatalf("coverage is %+v after Close, expected incomplete", coverage)
	}
}

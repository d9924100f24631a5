package blockstore

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"marlowe.example/marrow/internal/testing/testnet"
)

// workload writes every kind of file, and records what the store acknowledged.
type workload struct {
	store                            *Store
	finalizedHeight, candidateHeight uint64
	snapshotHeight                   uint64
}

func (w *workload) runSteps(fs vfs.FS) (err error) {
	steps := []func() error{
		func() (err error) { w.store, err = openSmallStore(fs); return err },
		func() error { return w.extendTo(6) },
		w.writeSnapshot,
		func() error { return w.extendTo(9) },
		func() error {
			w.finalizedHeight, w.candidateHeight = 7, 7
			return w.store.RewindTo(8)
		},
		func() error { return w.extendTo(10) },
		func() error { return installSnapshot(w.store, 16) },
		func() error {
			w.finalizedHeight, w.snapshotHeight = 16, 16
			return w.extendTo(19)
		},
		func() error { return backfillStore(w.store) },
		w.writeSnapshot,
		func() error { return pruneAll(w.store) },
		func() error { return w.extendTo(21) },
	}
	for index := 0; index < len(steps) && err == nil; index++ {
		err = steps[index]()
	}
	return err
}

func pruneAll(s *Store) error { return s.Prune(s.ComputePrunableHeight(MinRetention)) }

func (w *workload) extendTo(lastHeight uint64) error {
	for height := w.store.Tip().Header.Height + 1; height <= lastHeight; height++ {
		if err := errors.Join(storeBlock(w.store, testBlocks[height]), w.store.Sync()); err != nil {
			return err
		}
		w.finalizedHeight, w.candidateHeight = w.store.Tip().Header.Height, height
	}
	return nil
}

func (w *workload) writeSnapshot() error {
	err := w.store.WriteSnapshot(w.finalizedHeight, testRoot, bytes.NewReader(buildState(w.finalizedHeight)))
	if err == nil {
		w.snapshotHeight = w.finalizedHeight
	}
	return err
}

// checkRecovery checks that fs has all acknowledged data, lists what it lacks as
// missing, and accepts further blocks.
func (w *workload) checkRecovery(t *testing.T, fs vfs.FS) {
	t.Helper()
	s := mustOpenStore(t, fs)
	tipHeight, candidates := s.Tip().Header.Height, testnet.Must(s.ReadCandidates())
	snapshotHeight := slices.Max(append(s.ListSnapshots(), 0))
	if tipHeight < w.finalizedHeight || tipHeight+uint64(len(candidates)) < w.candidateHeight || snapshotHeight < w.snapshotHeight {
		t.Fatalf("recovered tip %d, %d candidates and snapshot %d; acknowledged %+v", tipHeight, len(candidates), snapshotHeight, *w)
	}
	requireNoError(t, backfillStore(s))
	extendStore(t, s, tipHeight+2)
	requireCompleteHistory(t, s)
}

func TestPowerLossAtEveryOperation(t *testing.T) {
	t.Parallel()
	var w workload
	fs, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	requireNoError(t, w.runSteps(interceptOperations(fs, func(operation errorfs.Op) error {
		if isWrite(operation) {
			for _, crashed := range listCrashes(fs, random) {
				w.checkRecovery(t, crashed)
			}
		}
		return nil
	})))
	if w.store.PrunedHeight() == 0 {
		t.Fatal("the workload pruned nothing")
	}
}

func TestOpenMakesRecoveredRecordsDurable(t *testing.T) {
	fs := vfs.NewCrashableMem()
	requireNoError(t, storeBlock(mustOpenStore(t, fs), testBlocks[1]))
	requireTipHeight(t, mustOpenStore(t, fs), 1)
	s := mustOpenStore(t, fs.CrashClone(vfs.CrashCloneCfg{}))
	requireTipHeight(t, s, 1)
	requireCompleteHistory(t, s)
}

// Kusama: nodes voted although their state could not be written.
func TestErrorAtEveryOperationLosesNothingAcknowledged(t *testing.T) {
	t.Parallel()
	const shardCount = 4
	for shard := range shardCount {
		t.Run(fmt.Sprint("shard ", shard), func(t *testing.T) {
			t.Parallel()
			checkErrorsAtOperations(t, shard, shardCount)
		})
	}
}

// checkErrorsAtOperations fails each stride-th operation from firstIndex on, each in its own run of the workload.
func checkErrorsAtOperations(t *testing.T, firstIndex, stride int) {
	for failingIndex := firstIndex; ; failingIndex += stride {
		var w workload
		var failed *errorfs.Op
		injected := []error{syscall.EIO, syscall.ENOSPC, syscall.EMFILE}[failingIndex%3]
		fs, operationCount := vfs.NewCrashableMem(), 0
		err := w.runSteps(interceptOperations(fs, func(operation errorfs.Op) error {
			if isWrite(operation) || operation.Kind == errorfs.OpOpen || operation.Kind == errorfs.OpOpenDir {
				if operationCount++; operationCount == failingIndex+1 {
					failed = &operation
					return injected
				}
			}
			return nil
		}))
		if failed == nil {
			return
		}
		if !errors.Is(err, injected) {
			t.Fatalf("operation %+v failed with %v, but the workload returned %v", *failed, injected, err)
		}
		if w.store != nil && isWrite(*failed) && fs.PathBase(fs.PathDir(failed.Path)) == blocksDirectory {
			batchErr := w.store.AppendBatch(new(PendingBody), nil)
			for _, laterErr := range []error{batchErr, w.store.AppendBlock(testBlocks[1].Block, nil), w.store.Sync(), w.store.WriteCheckpoint()} {
				requireError(t, laterErr, injected)
			}
		}
		w.checkRecovery(t, fs.CrashClone(vfs.CrashCloneCfg{}))
	}
}

// fileImages maps paths to contents.
type fileImages map[string][]byte

func captureFiles(fs *vfs.MemFS) fileImages {
	images := fileImages{}
	for _, directory := range []string{blocksDirectory, snapshotsDirectory} {
		names, _ := fs.List(fs.PathJoin(testDirectory, directory))
		for _, name := range names {
			path := fs.PathJoin(testDirectory, directory, name)
			images[path] = bytes.Clone(testnet.Must(fs.UnsafeGetFileDataBuffer(path)))
		}
	}
	return images
}

// checkRepair checks that a store opens on images, serves nothing wrong, and is
// durably complete after it has fetched what it reports as missing.
func checkRepair(t *testing.T, images fileImages) {
	t.Helper()
	fs := vfs.NewCrashableMem()
	for path, content := range images {
		writeFile(t, fs, path, content)
	}
	fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
	s := mustOpenStore(t, fs)
	checkReads(t, s)
	testnet.Must(s.ReadCandidates())
	extendStore(t, s, 22)

	s = mustOpenStore(t, fs.CrashClone(vfs.CrashCloneCfg{}))
	requireTipHeight(t, s, 22)
	checkReads(t, s)
	requireNoError(t, backfillStore(s))
	requireCompleteHistory(t, s)
}

func TestDamagedFileIsDetectedAndRepaired(t *testing.T) {
	t.Parallel()
	fs := vfs.NewMem()
	requireNoError(t, new(workload).runSteps(fs))
	intact := captureFiles(fs)
	for path, content := range intact {
		t.Run(fs.PathBase(path), func(t *testing.T) {
			images := maps.Clone(intact)
			delete(images, path)
			checkRepair(t, images)
			for offset := 0; offset < len(content); offset += 1 + (len(content)-offset)/8 + offset%3 {
				images[path] = content[:offset]
				checkRepair(t, images)
				images[path] = bytes.Clone(content)
				images[path][offset] ^= 1
				checkRepair(t, images)
				offset += 16
			}
		})
	}
}

func TestDirectoryCopiedWhileRunning(t *testing.T) {
	t.Parallel()
	fs, random := vfs.NewMem(), rand.New(rand.NewPCG(2, 2))
	var versions []fileImages
	requireNoError(t, new(workload).runSteps(interceptOperations(fs, func(operation errorfs.Op) error {
		if isWrite(operation) {
			versions = append(versions, captureFiles(fs))
		}
		return nil
	})))
	for start, listed := range versions {
		// The copy lists the files, and then reads each at some later time.
		images := fileImages{}
		for _, path := range slices.Sorted(maps.Keys(listed)) {
			if content, exists := versions[min(start+random.IntN(80), len(versions)-1)][path]; exists {
				images[path] = content
			}
		}
		checkRepair(t, images)
	}
}

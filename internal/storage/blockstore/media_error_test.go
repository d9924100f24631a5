package blockstore

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"marlowe.example/marrow/internal/testing/testnet"
)

// failReads makes the reads of the files with one of suffixes fail with EIO.
func failReads(fs vfs.FS, suffixes ...string) vfs.FS {
	return interceptOperations(fs, func(operation errorfs.Op) error {
		hasSuffix := func(suffix string) bool { return strings.HasSuffix(operation.Path, suffix) }
		if operation.Kind == errorfs.OpFileReadAt && slices.ContainsFunc(suffixes, hasSuffix) {
			return syscall.EIO
		}
		return nil
	})
}

func requireSnapshots(t *testing.T, s *Store, states map[uint64]windowState, expected ...uint64) {
	t.Helper()
	for _, height := range s.ListSnapshots() {
		if content, err := readSnapshot(s, height); err != nil || !bytes.Equal(content, states[height].encode()) {
			t.Errorf("snapshot %d differs; error: %v", height, err)
		}
	}
	if heights := s.ListSnapshots(); !slices.Equal(heights, expected) {
		t.Fatalf("snapshots are %v, expected %v", heights, expected)
	}
}

func TestUnreadableCheckpointIsReplaced(t *testing.T) {
	_, fs := newExtendedStore(t, testHeight)
	requireTipHeight(t, mustOpenStore(t, failReads(fs, checkpointName)), testHeight)
}

func TestMayHavePrunedSurvivesAResetOfThePrunedHeight(t *testing.T) {
	s, fs := newExtendedStore(t, testHeight)
	requireNoError(t, s.WriteSnapshot(testHeight-1, testRoot, windowState(0)))
	if s.MayHavePruned() {
		t.Error("MayHavePruned is true before Prune")
	}
	requireNoError(t, pruneAll(s))
	s = mustOpenStore(t, failReads(fs, checkpointName))
	if !s.MayHavePruned() {
		t.Error("MayHavePruned is false after the loss of the checkpoint")
	}
	requireNoError(t, s.RewindTo(0))
	if !mustOpenStore(t, fs).MayHavePruned() {
		t.Error("MayHavePruned is false after RewindTo(0)")
	}
}

func TestUnreadableJournalIsReadAgainByALaterStart(t *testing.T) {
	s, fs := newExtendedStore(t, 24)
	requireNoError(t, s.WriteCheckpoint())
	extendStore(t, s, 26)
	for range 2 {
		s = mustOpenStore(t, failReads(fs, ".journal"))
		requireNoError(t, s.RestoreFormerTip())
		requireTipHeight(t, s, 24)
	}
	s = mustOpenStore(t, fs)
	if s.CheckTip() == nil {
		t.Error("CheckTip accepts the lowered tip")
	}
	requireNoError(t, s.RestoreFormerTip())
	requireTipHeight(t, s, 26)
	extendStore(t, s, testHeight)
	requireCompleteHistory(t, mustOpenStore(t, fs))
}

func TestWhollyUnreadableStoreIsNotReset(t *testing.T) {
	_, fs := newExtendedStore(t, testHeight)
	if _, err := openSmallStore(failReads(fs, "")); err == nil {
		t.Error("the store opened without a checkpoint and a journal")
	}
	requireTipHeight(t, mustOpenStore(t, fs), testHeight)
}

func TestUnreadableWatermarksAreRefused(t *testing.T) {
	fs := vfs.NewMem()
	requireNoError(t, mustOpenStateFile(t, fs, nil).Save([]byte("record")))
	if _, _, err := OpenStateFile(failReads(fs, ""), testStatePath); !errors.Is(err, syscall.EIO) || errors.Is(err, ErrDamaged) {
		t.Fatalf("error is %v, expected only EIO", err)
	}
}

func TestUnreadableSnapshotOrPackIsReplaced(t *testing.T) {
	for _, name := range []string{formatFileName(2, snapshotExtension), formatFileName(2, packExtension)} {
		s, fs := newExtendedStore(t, testHeight)
		states := writeWindows(s, 2)
		s = mustOpenStore(t, failReads(fs, name))
		_, err := readSnapshot(s, 2)
		requireError(t, err, ErrNotFound)
		requireSnapshots(t, mustOpenStore(t, fs), states, 1, 2)
		for height := uint64(4); height <= 5; height++ {
			states[height] = 1
			requireNoError(t, s.WriteSnapshot(height, testRoot, states[height]))
		}
		requireSnapshots(t, s, states, 4, 5)
		if names := testnet.Must(fs.List(s.joinPath(snapshotsDirectory))); slices.Contains(names, name) {
			t.Errorf("the unreadable file %s remains", name)
		}
	}
}

func TestSnapshotAboveRewoundTipKeepsItsPacks(t *testing.T) {
	s, _ := newExtendedStore(t, testHeight)
	states := map[uint64]windowState{2: 0, 6: 10}
	requireNoError(t, s.WriteSnapshot(6, testRoot, states[6]))
	requireNoError(t, s.RewindTo(2))
	requireNoError(t, s.WriteSnapshot(2, testRoot, states[2]))
	extendStore(t, s, testHeight)
	requireSnapshots(t, s, states, 2, 6)
}

func TestNumberOfLostPackIsNotReused(t *testing.T) {
	s, fs := newExtendedStore(t, testHeight)
	requireNoError(t, s.WriteSnapshot(6, testRoot, windowState(10)))
	requireNoError(t, fs.Remove(s.getPackPath(6)))
	requireNoError(t, s.RewindTo(5))
	writeFile(t, fs, s.getPackPath(5), nil)
	requireNoError(t, s.WriteSnapshot(5, testRoot, windowState(0)))
	extendStore(t, s, testHeight)
	_, err := readSnapshot(s, 6)
	requireError(t, err, ErrNotFound)
}

func TestFormerTipOfAnotherBranchIsNotRestored(t *testing.T) {
	s, _ := newExtendedStore(t, 6)
	requireNoError(t, s.RewindTo(1))
	sibling := buildChild(&testBlocks[1].proof.Finality, 0, 0)
	sibling.Header.Slot++
	sibling.proof.Finality.Header = sibling.Header
	requireNoError(t, storeBlock(s, sibling))
	requireNoError(t, s.RestoreFormerTip())
	requireTipHeight(t, s, 2)
}

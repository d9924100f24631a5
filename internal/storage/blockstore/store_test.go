package blockstore

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func newExtendedStore(t testing.TB, lastHeight uint64) (*Store, *vfs.MemFS) {
	fs := vfs.NewCrashableMem()
	s := mustOpenStore(t, fs)
	extendStore(t, s, lastHeight)
	return s, fs
}

func TestCandidatesSurviveRestartUntilTheirBranchLoses(t *testing.T) {
	s, fs := newExtendedStore(t, 0)
	sibling := *testBlocks[1].Block
	sibling.Header.Slot++
	siblingChild := buildChild(&types.Justification{Header: sibling.Header}, 1, 10).Block
	for _, block := range []*types.Block{siblingChild, &sibling, testBlocks[1].Block, testBlocks[2].Block, &sibling} {
		requireNoError(t, s.AppendBlock(block, nil))
	}
	requireCandidates := func(expected ...*types.Block) {
		t.Helper()
		requireNoError(t, s.Close())
		s = mustOpenStore(t, fs)
		if actual := testnet.Must(s.ReadCandidates()); !reflect.DeepEqual(actual, expected) {
			t.Fatalf("the %d candidates are not the expected %d", len(actual), len(expected))
		}
	}
	requireCandidates(&sibling, testBlocks[1].Block, siblingChild, testBlocks[2].Block)
	requireNoError(t, s.Finalize(&testBlocks[1].proof.Finality, nil))
	requireCandidates(testBlocks[2].Block)
	if s.Finalize(&types.Justification{Header: siblingChild.Header}, nil) == nil {
		t.Fatal("Finalize accepted a block that does not extend the tip")
	}
}

func TestInvalidArgumentsAreRefusedAndNotSticky(t *testing.T) {
	s, _ := newExtendedStore(t, 2)
	_, batchErr := s.ReadBatch(2, 2)
	var otherBody PendingBody
	requireNoError(t, s.AppendBatch(&otherBody, []byte("other")))
	for name, err := range map[string]error{
		"body of another block":  s.AppendBlock(testBlocks[4].Block, &otherBody),
		"history above the tip":  s.AppendHistory([]HistoryBlock{{Block: testBlocks[3].Block}}, nil),
		"snapshot below the tip": installSnapshot(s, 1),
		"batch index":            batchErr,
	} {
		if err == nil {
			t.Errorf("%s was accepted", name)
		}
	}
	_, err := s.ReadBlock(3)
	requireError(t, err, ErrNotFound)
	if heights, _ := s.ListMissing(); len(heights) > 0 || !bytes.Equal(testnet.Must(s.ReadBatch(2, 1)), testBlocks[2].Batches[1]) {
		t.Fatalf("missing heights are %v, or batch 1 of block 2 differs", heights)
	}
	extendStore(t, s, 5)
}

func TestRemovedJournalFailsTheWritesAfterARead(t *testing.T) {
	s, fs := newExtendedStore(t, 1)
	requireNoError(t, fs.Remove(s.getPath(s.journal.file)))
	requireNoError(t, s.AppendBlock(testBlocks[2].Block, nil))
	_, err := s.ReadHeldHeader(testBlocks[2].Header.Hash())
	requireError(t, err, ErrNotFound)
	if err := s.Sync(); err == nil || !strings.Contains(err.Error(), "journal was removed") {
		t.Errorf("Sync returned %v, expected an error that names the removal", err)
	}
}

func TestOtherNetworkIsRefused(t *testing.T) {
	s, fs := newExtendedStore(t, 2)
	for _, description := range []string{"with a checkpoint", "without a checkpoint"} {
		if _, err := Open(fs, testDirectory, testnet.New(testnet.Config{Seed: 9}).Genesis); err == nil || !strings.Contains(err.Error(), "network") {
			t.Errorf("%s, Open returned %v; expected an error that names the network", description, err)
		}
		requireNoError(t, s.removeIfExists(s.joinPath(blocksDirectory, checkpointName)))
	}
}

func TestOpenReadOnlyWritesNothing(t *testing.T) {
	fs := vfs.NewMem()
	extendStore(t, testnet.Must(Open(fs, testDirectory, testGenesis)), 10)
	before := captureFiles(fs)
	s := testnet.Must(OpenReadOnly(fs, testDirectory, testGenesis))
	requireTipHeight(t, s, 10)
	requireCompleteHistory(t, s)
	requireError(t, s.AppendBlock(testBlocks[11].Block, nil), errReadOnly)
	requireNoError(t, s.Close())
	if !reflect.DeepEqual(captureFiles(fs), before) {
		t.Fatal("the files have changed")
	}
}

func TestOpenCostDoesNotGrowWithHistory(t *testing.T) {
	var operationCounts []int
	for _, lastHeight := range []uint64{10, 2010} {
		s, fs := newExtendedStore(t, 0)
		for _, block := range buildBlocks(lastHeight)[1:] {
			requireNoError(t, storeBlock(s, block))
		}
		if len(s.pendingEntries) > maxPendingGroups*testGroupSize {
			t.Fatalf("%d index entries are in memory", len(s.pendingEntries))
		}
		requireNoError(t, s.Close())
		operationCount := 0
		requireTipHeight(t, mustOpenStore(t, interceptOperations(fs, func(operation errorfs.Op) error {
			if operationCount++; operation.Kind == errorfs.OpList && strings.HasSuffix(operation.Path, blocksDirectory) {
				t.Error("Open listed the block files")
			}
			return nil
		})), lastHeight)
		operationCounts = append(operationCounts, operationCount)
	}
	if operationCounts[0] != operationCounts[1] {
		t.Fatalf("operation counts for a short and a long history are %v", operationCounts)
	}
}

func TestRewindEndsAtDirectlyFinalizedBlockOrSnapshot(t *testing.T) {
	s, fs := newExtendedStore(t, 2)
	requireNoError(t, installSnapshot(s, 10))
	extendStore(t, s, testHeight)
	for _, step := range []struct{ height, expected uint64 }{{99, testHeight}, {25, 25}, {23, 22}, {10, 10}, {9, 2}, {0, 0}} {
		requireNoError(t, s.RewindTo(step.height))
		s = mustOpenStore(t, fs)
		requireTipHeight(t, s, step.expected)
	}
	extendStore(t, s, testHeight)
	requireCompleteHistory(t, mustOpenStore(t, fs))
}

func TestSnapshotsKeepNewestTwoAndNeedDirectFinality(t *testing.T) {
	s, _ := newExtendedStore(t, 6)
	requireError(t, s.WriteSnapshot(3, testRoot, bytes.NewReader(nil)), ErrIndirectFinality)
	state := make([]byte, 2*SnapshotChunkBytes+5)
	_, _ = rand.NewChaCha8([32]byte{}).Read(state)
	for index, content := range [][]byte{nil, state[:SnapshotChunkBytes], state} {
		requireNoError(t, s.WriteSnapshot(uint64(index+4), testRoot, bytes.NewReader(content)))
		if !bytes.Equal(testnet.Must(readSnapshot(s, uint64(index+4))), content) {
			t.Fatalf("snapshot of %d bytes differs", len(content))
		}
	}
	if heights := s.ListSnapshots(); !slices.Equal(heights, []uint64{5, 6}) {
		t.Fatalf("snapshot heights are %v, expected [5 6]", heights)
	}
	_, err := s.ReadSnapshotChunk(6, 3)
	requireError(t, err, ErrNotFound)
	if root := testnet.Must(s.ReadSnapshotRoot(6)); root != testRoot {
		t.Fatalf("root of snapshot 6 is %v", root)
	}
}

func TestSnapshotThatPeersReadIsKeptUnderABoundedLease(t *testing.T) {
	s, _ := newExtendedStore(t, testHeight)
	var written []uint64
	for height := uint64(1); len(written) <= maxSnapshotCount; height++ {
		if s.WriteSnapshot(height, testRoot, bytes.NewReader(buildState(height))) == nil {
			written = append(written, height)
			testnet.Must(s.ReadSnapshotChunk(height, 0))
		}
	}
	if heights := s.ListSnapshots(); !slices.Equal(heights, written[1:]) {
		t.Fatalf("snapshot heights are %v, expected %v", heights, written[1:])
	}
	s.state.tip.Header.Height += leaseBlocks
	requireNoError(t, s.deleteOldSnapshots())
	if heights := s.ListSnapshots(); len(heights) != retainedSnapshotCount {
		t.Fatalf("snapshot heights are %v after the leases, expected the newest %d", heights, retainedSnapshotCount)
	}
}

func TestPruningRetainsOneDayAndAllProofs(t *testing.T) {
	s, fs := newExtendedStore(t, testHeight)
	requirePrunedHeight := func(expected uint64) {
		t.Helper()
		if actual := s.PrunedHeight(); actual != expected {
			t.Fatalf("pruned height is %d, expected %d", actual, expected)
		}
	}
	requireNoError(t, pruneAll(s))
	requirePrunedHeight(0) // Without a snapshot, replay needs every block.
	requireNoError(t, s.WriteSnapshot(testHeight-1, testRoot, bytes.NewReader(buildState(testHeight-1))))
	requireNoError(t, s.Prune(s.ComputePrunableHeight(0)))
	requirePrunedHeight(0)
	requireNoError(t, s.Prune(s.ComputePrunableHeight(3*MinRetention)))
	requirePrunedHeight(15)
	requireNoError(t, pruneAll(s))
	s = mustOpenStore(t, fs)
	requirePrunedHeight(23)
	requireCompleteHistory(t, s)
	if groups := testnet.Must(s.listFileNumbers(blocksDirectory, "journal")); !slices.Equal(groups, []uint64{5, 6, 7}) {
		t.Fatalf("journal groups are %v, expected [5 6 7]", groups)
	}
}

func TestBlockedBackgroundWriteDoesNotBlockVotingOrReads(t *testing.T) {
	isBlocked, release := make(chan struct{}), make(chan struct{})
	blockOnce := sync.OnceFunc(func() { close(isBlocked); <-release })
	s := mustOpenStore(t, interceptOperations(vfs.NewMem(), func(operation errorfs.Op) error {
		if isWrite(operation) && strings.HasSuffix(operation.Path, ".index") {
			blockOnce()
		}
		return nil
	}))
	extendStore(t, s, 5)
	var group sync.WaitGroup
	var checkpointErr error
	group.Go(func() { checkpointErr = s.WriteCheckpoint() })
	<-isBlocked
	timer := time.AfterFunc(time.Minute, func() { panic("the voting path waits for the checkpoint") })
	defer timer.Stop()
	for height := uint64(6); height <= testHeight; height++ {
		group.Go(func() { requireCompleteHistory(t, s) })
		if extendStore(t, s, height); height == 20 {
			close(release)
		}
	}
	group.Wait()
	requireNoError(t, checkpointErr)
}

func TestRangeSetMatchesModelAndStaysBounded(t *testing.T) {
	var set rangeSet
	var expected [64]bool
	random := rand.New(rand.NewPCG(3, 3))
	for range 2000 {
		first := random.Uint64N(56)
		last, isAdded := first+random.Uint64N(8), random.IntN(2) == 0
		for number := first; number <= last; number++ {
			expected[number] = isAdded
		}
		if isAdded {
			set = set.addRange(first, last)
		} else {
			set = set.removeRange(first, last)
		}
		var actual [64]bool
		for _, member := range set {
			for number := member.First; number <= member.Last; number++ {
				actual[number] = true
			}
		}
		if actual != expected {
			t.Fatalf("set is %v, expected %v", set, expected)
		}
	}
	set = nil
	for number := range uint64(maxRanges + 2) {
		set = set.addRange(2*number, 2*number)
	}
	if len(set) != maxRanges || set[0] != (Range{First: 0, Last: 4}) {
		t.Fatalf("full set has %d ranges and starts with %v", len(set), set[0])
	}
}

func FuzzDecodeStoredRecords(f *testing.F) {
	s, _ := newExtendedStore(f, 8)
	f.Add(codec.Encode(&s.state))
	f.Add(codec.Encode(new(s.pendingEntries[newHeightKey(7)])))
	f.Add(codec.Encode(&blockRecord{votes: testBlocks[2].Votes, batches: make([]batchRef, 2)}))
	f.Add(codec.Encode(&storedManifest{SnapshotManifest{Finality: s.Tip()}, make([]types.Hash, 2)}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		for _, value := range []codec.Value{new(checkpoint), new(indexEntry), new(blockRecord), new(packedBlockRecord), new(storedManifest), new(extentList)} {
			if decodeStored(payload, value) == nil && !bytes.Equal(codec.Encode(value), payload) {
				t.Errorf("%T does not encode to its input", value)
			}
		}
	})
}

func TestHeaderOfAPackedCandidateIsHeld(t *testing.T) {
	s, _ := newExtendedStore(t, 1)
	expected := testBlocks[2].Header
	requireNoError(t, s.AppendBlock(testBlocks[2].Block, nil))
	if header, err := s.ReadHeldHeader(expected.Hash()); err != nil || *header != expected {
		t.Fatalf("header is %+v with error %v, expected %+v", header, err, expected)
	}
}

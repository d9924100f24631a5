package blocksync

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"marlowe.example/marrow/internal/replica/loop/looptest"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/internal/testing/testnet/testchain"
	"marlowe.example/marrow/types"
)

func TestOneBlockTakesOneRoundTrip(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, getTestChain())
	server, client := c.startNodes(1, 3)[0], c.startNodes(1, 2)[0]
	messageCount := 0
	c.Latency, server.Height = 100*time.Millisecond, 0
	c.Filter = func(*looptest.Message) bool { messageCount++; return true }
	client.Request(server.Peer, 3)
	if c.RunFor(210 * time.Millisecond); client.Height != 3 {
		t.Fatalf("height after one round trip is %d, expected 3", client.Height)
	}
	if c.RunFor(time.Minute); messageCount != 2 {
		t.Fatalf("sync sent %d messages, expected 2", messageCount)
	}
}

func TestReplayFollowsErasAndAncestors(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, getTestChain())
	c.startNodes(4, replayHeight)
	client, responseCount := c.startNodes(1, 0)[0], 0
	c.Filter = func(message *looptest.Message) bool {
		editResponse(message, wire.KindSyncResponse, func(*blockRange) { responseCount++ })
		return true
	}
	c.requireHeight(client, replayHeight, 2)
	c.requireHistory(client, 0)
	if client.executedCount != replayHeight || responseCount != 2 {
		t.Fatalf("replayed %d blocks from %d responses, expected %d from one per era", client.executedCount, responseCount, replayHeight)
	}
}

func TestRequestHeightIsLowerBound(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, getTestChain())
	server, client := c.startNodes(1, longHeight)[0], c.startNodes(1, 0)[0]
	server.Height = 0
	client.Request(server.Peer, 1)
	c.requireHeight(client, longHeight, 1)
}

func TestSnapshotIsFetchedFromSeveralPeersAndHistoryIsBackfilled(t *testing.T) {
	t.Parallel()
	source := buildChain(testnet.New(testnet.Config{AccountsPerMember: 100_000}), longHeight, "large")
	c := newSlowCluster(t, 1, source)
	c.startNodes(3, longHeight)
	client, servers := c.startNodes(1, 2)[0], map[wire.Peer]bool{}
	c.Filter = func(message *looptest.Message) bool {
		editResponse(message, wire.KindSnapshotResponse, func(*snapshotPart) { servers[message.From] = true })
		return true
	}
	c.requireWithinSlots(2, "snapshot progress", func() bool {
		progress := client.Progress()
		return progress.SnapshotHeight == snapshotHeight && progress.FetchedChunkCount > 0 && progress.TargetHeight == longHeight
	})
	c.requireHeight(client, longHeight, 2)
	if client.executedCount >= snapshotHeight/2 || len(servers) != 3 {
		t.Fatalf("replayed %d blocks and fetched chunks from %d peers, expected few blocks and 3 peers", client.executedCount, len(servers))
	}
	c.requireHistory(client, 4)
}

func TestSyncResumesAfterPowerLossAtEveryWrite(t *testing.T) {
	t.Parallel()
	c := newSlowCluster(t, 1, getTestChain())
	c.startNodes(2, longHeight)
	fs, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	var crashes []vfs.FS
	client := c.startNode(errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData {
			crashes = append(crashes, fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}))
		}
		return nil
	})), testDirectory)
	for index := 0; ; index++ {
		c.requireHeight(client, longHeight, 8)
		c.requireHistory(client, 8)
		if client.Stop(); index == len(crashes) {
			return
		}
		client = c.startNode(crashes[index], testDirectory)
	}
}

func TestDamagedNodeStartsAndRefetches(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, getTestChain())
	intact := c.startNodes(2, longHeight)[0].fs.(*vfs.MemFS)
	for _, directory := range []string{"data/blocks", "data/snapshots"} {
		for _, name := range slices.Sorted(slices.Values(testnet.Must(intact.List(directory)))) {
			// A stride of zero deletes the file.
			for _, stride := range []int{0, 101, 1999, 20011} {
				fs, path := intact.CrashClone(vfs.CrashCloneCfg{}), intact.PathJoin(directory, name)
				content := testnet.Must(fs.UnsafeGetFileDataBuffer(path))
				if stride == 0 {
					testnet.Must(0, fs.Remove(path))
				}
				for offset := len(content) - 1; offset >= 0 && stride > 0; offset -= stride {
					content[offset] ^= 1
				}
				node := c.startNode(fs, testDirectory)
				c.requireHeight(node, longHeight, 4)
				c.RunFor(2 * node.Context.Slot)
				c.requireHistory(node, 8)
				node.Stop()
			}
		}
	}
}

// Each lost block or era proof is noticed only when its neighbor's repair needs it.
func TestDamageAcrossManyErasIsRepairedWithoutBackoff(t *testing.T) {
	t.Parallel()
	const eraCount = 20
	source := testchain.New(testNetwork)
	for height := uint64(1); height <= eraCount; height++ {
		source.AppendBlock(source.SignOperation(0, height, &types.Operation{ID: fmt.Sprint(height), Kind: types.OperationDeposit, Amount: 1}))
	}
	source.AppendBlock()
	c := newCluster(t, 1, source)
	node := c.startNodes(2, eraCount+1)[1]
	c.RunFor(4 * node.Context.Slot) // The scrub at start has ended.
	clear(testnet.Must(node.fs.(*vfs.MemFS).UnsafeGetFileDataBuffer("data/blocks/000000000000.journal")))
	if _, err := node.store.ReadBlock(1); !errors.Is(err, blockstore.ErrNotFound) {
		t.Fatalf("reading a damaged block returned %v, expected %v", err, blockstore.ErrNotFound)
	}
	c.requireHistory(node, 6)
}

func TestStorageErrorStopsNodeUnlessOnlySnapshotFails(t *testing.T) {
	t.Parallel()
	for pathPart, expected := range map[string]error{".snapshot": nil, ".history": syscall.ENOSPC} {
		c := newSlowCluster(t, 1, getTestChain())
		c.startNodes(1, longHeight)
		client := c.startNode(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileWriteAt && strings.Contains(operation.Path, pathPart) {
				return syscall.ENOSPC
			}
			return nil
		})), testDirectory)
		if expected == nil {
			c.requireHeight(client, longHeight, 10)
		}
		if c.RunFor(time.Minute); !errors.Is(client.Failure, expected) {
			t.Errorf("failure after ENOSPC on %s files is %v, expected %v", pathPart, client.Failure, expected)
		}
	}
}

func TestSyncFromPrunedPeers(t *testing.T) {
	t.Parallel()
	const lastHeight, prunedHeight = 2500, 1023
	c := newCluster(t, 1, buildChain(testnet.New(testnet.Config{Slot: time.Minute}), lastHeight, "long"))
	startServer := func() *testNode {
		server := c.startNode(vfs.NewMem(), testDirectory)
		server.Halt()
		c.finalizeBlocks(server, c.source, lastHeight)
		return server
	}
	server := startServer()
	pruneStore := func(node *testNode) {
		c.requireWithinSlots(2, "a prunable group", func() bool { return node.store.ComputePrunableHeight(blockstore.MinRetention) == prunedHeight })
		testnet.Must(0, node.store.Prune(prunedHeight))
	}
	pruneStore(server)

	clients := c.startNodes(2, 0)
	pruning, archive := clients[0], clients[1]
	c.requireHeight(pruning, lastHeight, 4)
	pruneStore(pruning)
	c.requireHistory(pruning, 8)
	c.requireWithinSlots(60, "first header without a peer that has its body", func() bool {
		_, err := archive.store.ReadVotes(1)
		return err == nil
	})
	if missingCount := archive.Progress().MissingBlockCount; missingCount != prunedHeight {
		t.Fatalf("%d blocks are missing, expected %d", missingCount, prunedHeight)
	}
	if !archive.ArePeersMissingBodies() || pruning.ArePeersMissingBodies() {
		t.Error("ArePeersMissingBodies is expected only for the node that lacks the pruned bodies")
	}
	startServer()
	c.requireHistory(archive, archive.tuning.MaxPassInterval/archive.ctx.Slot+4)
}

func TestBackfillContinuesBelowBodiesThatNoPeerHas(t *testing.T) {
	t.Parallel()
	const lastHeight, prunedHeight = 2500, 1023
	c := newCluster(t, 1, buildChain(testnet.New(testnet.Config{Slot: time.Minute}), lastHeight, "long"))
	server := c.startNode(vfs.NewMem(), testDirectory)
	server.Halt()
	c.finalizeBlocks(server, c.source, lastHeight)
	lowerBlock := testnet.Must(server.store.ReadBlock(500))
	testnet.Must(0, server.store.Prune(prunedHeight))
	fs := vfs.NewMem()
	client := c.startNode(fs, testDirectory)
	hasFirstHeader := func() bool {
		_, err := client.store.ReadVotes(1)
		return err == nil
	}
	c.requireWithinSlots(60, "the first header", hasFirstHeader)
	// An interrupted pass leaves only the highest headers.
	highest := blockstore.HistoryBlock{Block: testnet.Must(server.store.ReadBlockWithoutBody(prunedHeight)), IsPruned: true}
	testnet.Must(0, fs.Remove(fs.PathJoin(testDirectory, "blocks", "000000000000.headers")))
	testnet.Must(0, client.store.AppendHistory([]blockstore.HistoryBlock{highest}, nil))
	c.requireWithinSlots(60, "the first header after an interruption", hasFirstHeader)

	// No node has the bodies above this one.
	other := c.startNode(vfs.NewMem(), testDirectory)
	testnet.Must(0, client.store.AppendHistory([]blockstore.HistoryBlock{{Block: lowerBlock}}, nil))
	c.requireWithinSlots(100, "a body below unavailable ones", func() bool {
		_, err := other.store.ReadBlock(lowerBlock.Header.Height)
		return err == nil
	})
}

func TestSnapshotHeightsDependOnLoad(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		startHeight  uint64
		itemCount    uint32
		accountCount uint64
		expected     []uint64
	}{
		{0, 0, 1e7, []uint64{256}},
		{0, 1000, 1e7, []uint64{256}},
		{200, 1000, 64_000, []uint64{224, 256, 288, 320}},
		{0, 8000, 3e6, []uint64{64, 128, 192, 256, 320}},
		{200, 24_000, 3e6, []uint64{224, 256, 288, 320}},
		{200, 24_000, 1e7, []uint64{224, 256, 320}},
		{0, 200_000, 1e8, []uint64{32, 64, 128, 192, 256, 320}},
		{0, 24_000, 1e8, []uint64{32, 256}},
		{70, 0, 1e7, []uint64{96, 256}},
	} {
		schedule := snapshotSchedule{Syncer: &Syncer{SnapshotIntervalBlocks: defaultSnapshotIntervalBlocks}, startHeight: test.startHeight}
		var actual []uint64
		for height := test.startHeight + 1; height <= 320; height++ {
			if schedule.isSnapshotHeight(height, test.itemCount, test.accountCount) {
				actual = append(actual, height)
			}
		}
		if !slices.Equal(actual, test.expected) {
			t.Errorf("snapshot heights are %v for %+v", actual, test)
		}
	}
}

func TestGapThatOpensDuringAPassIsFetchedWithoutBackoff(t *testing.T) {
	t.Parallel()
	const lastHeight, prunedHeight, lostHeight = 2500, 1023, 1500
	c, _ := startPrunedServer(t, lastHeight, prunedHeight)
	client := c.startNode(vfs.NewMem(), testDirectory)
	c.requireWithinSlots(400, "pass at the longest interval", func() bool {
		return client.backfill.passInterval == client.tuning.MaxPassInterval &&
			client.backfill.cursorHeight == prunedHeight
	})
	testnet.Must(0, client.fs.Remove(client.fs.PathJoin(testDirectory, "blocks", "000000000001.history")))
	hasLostBlock := func() bool {
		_, err := client.store.ReadBlock(lostHeight)
		return err == nil
	}
	if hasLostBlock() {
		t.Fatalf("block %d is readable without its file", lostHeight)
	}
	c.requireWithinSlots(40, "end of the pass", func() bool { return client.backfill.cursorHeight == 0 })
	c.requireWithinSlots(8, "lost block", hasLostBlock)
}

func startPrunedServer(t *testing.T, lastHeight, prunedHeight uint64) (*cluster, *testNode) {
	c := newCluster(t, 1, buildChain(testnet.New(testnet.Config{Slot: time.Minute}), lastHeight, "long"))
	server := c.startNode(vfs.NewMem(), testDirectory)
	server.Halt()
	c.finalizeBlocks(server, c.source, lastHeight)
	testnet.Must(0, server.store.Prune(prunedHeight))
	return c, server
}

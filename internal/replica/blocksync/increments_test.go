package blocksync

import (
	"bytes"
	"encoding/json"
	"io"
	"log/slog"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/chain"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/internal/storage/recordlog"
	"marlowe.example/marrow/internal/testing/testnet"
)

const snapshotsPath = testDirectory + "/snapshots/"

// listIncrements returns the names of the increments in fs, in ascending order.
func listIncrements(fs vfs.FS) []string {
	names := slices.DeleteFunc(testnet.Must(fs.List(snapshotsPath)), func(name string) bool { return !strings.HasSuffix(name, ".increment") })
	slices.Sort(names)
	return names
}

func TestRestartAppliesIncrementsAndReplaysTheRest(t *testing.T) {
	t.Parallel()
	const tipHeight, baseHeight = 94, 64
	source := getTestChain()
	c, original := newCluster(t, 1, source), vfs.NewCrashableMem()
	node := c.startNode(original, testDirectory)
	node.IncrementItemCount = 3
	c.finalizeBlocks(node, source, tipHeight)
	testnet.Must(0, node.store.Close())
	names := listIncrements(original)
	if len(names) < 5 || names[0] < "000000000065" {
		t.Fatalf("the increments are %v, expected at least 5, all above the last snapshot", names)
	}
	for name, test := range map[string]struct {
		damage func(fs vfs.FS)
		// The restored state must be from minHeight to maxHeight.
		minHeight, maxHeight uint64
	}{
		"intact":  {func(vfs.FS) {}, tipHeight - 3, tipHeight - 1},
		"deleted": {func(fs vfs.FS) { testnet.Must(0, fs.Remove(snapshotsPath+names[1])) }, baseHeight + 3, baseHeight + 3},
		"damaged": {func(fs vfs.FS) {
			file := testnet.Must(fs.OpenReadWrite(snapshotsPath+names[1], vfs.WriteCategoryUnspecified))
			testnet.Must(file.WriteAt([]byte("damage"), 1000))
		}, baseHeight, baseHeight},
	} {
		t.Run(name, func(t *testing.T) {
			fs := original.CrashClone(vfs.CrashCloneCfg{})
			test.damage(fs)
			requireRestoredHeight(t, c, fs, test.minHeight, test.maxHeight)
		})
	}
}

// A power loss during the write of a snapshot leaves the previous one.
func TestIncrementsLeadThroughTheHeightOfAnUnfinishedSnapshot(t *testing.T) {
	t.Parallel()
	const tipHeight = 70
	source := getTestChain()
	isLastSnapshot := func(op errorfs.Op) error {
		if op.Kind == errorfs.OpRename && strings.HasSuffix(op.Path, "2.snapshot"+recordlog.TemporarySuffix) {
			return errorfs.ErrInjected
		}
		return nil
	}
	c, fs := newCluster(t, 1, source), vfs.NewMem()
	node := c.startNode(errorfs.Wrap(fs, errorfs.InjectorFunc(isLastSnapshot)), testDirectory)
	node.IncrementItemCount = 3
	c.finalizeBlocks(node, source, tipHeight)
	if heights := node.store.ListSnapshots(); len(heights) != 1 || heights[0] > 40 {
		t.Fatalf("the snapshot heights are %v, expected only the first", heights)
	}
	testnet.Must(0, node.store.Close())
	requireRestoredHeight(t, c, fs, tipHeight-3, tipHeight-1)
}

func TestLargeSnapshotTakesNoMoreSteps(t *testing.T) {
	t.Parallel()
	for stepBytes, expected := range map[int]int{0: 16, 1 << 20: 4} {
		stepCount := 0
		paced := (&Syncer{yield: func() { stepCount++ }}).newPacedState(bytes.NewReader(make([]byte, 4<<20)), stepBytes)
		if sizeBytes := testnet.Must(paced.WriteTo(io.Discard)); sizeBytes != 4<<20 || stepCount != expected {
			t.Errorf("%d bytes took %d steps of %d bytes, expected %d steps", sizeBytes, stepCount, stepBytes, expected)
		}
	}
}

// requireRestoredHeight opens the chain on fs, which must restore a state from minHeight to maxHeight and reach its tip.
func requireRestoredHeight(t *testing.T, c *cluster, fs vfs.FS, minHeight, maxHeight uint64) {
	var output bytes.Buffer
	ctx, state := c.AddNode(9).Context, testnet.Must(ledger.New(c.source.Genesis, c.source.Scheme))
	ctx.Logger = slog.New(slog.NewJSONHandler(&output, nil))
	store := testnet.Must(blockstore.Open(fs, testDirectory, c.source.Genesis))
	tipHeight := store.Tip().Header.Height
	testnet.Must(chain.Open(ctx, store, state, func() {}))
	if root := state.Snapshot().Root; root != c.source.Blocks[tipHeight].Block.Header.ParentStateRoot {
		t.Fatalf("the state root is %v, expected that of height %d", root, tipHeight)
	}
	if height := parseRestoredHeight(output.Bytes()); height < minHeight || height > maxHeight {
		t.Fatalf("the restored height is %d, expected %d to %d: %s", height, minHeight, maxHeight, &output)
	}
}

// parseRestoredHeight returns the height from which the JSON log of chain.Open says that it replays.
func parseRestoredHeight(log []byte) uint64 {
	var record struct {
		RestoredHeight uint64 `json:"restored_height"`
	}
	for line := range bytes.Lines(log) {
		testnet.Must(0, json.Unmarshal(line, &record))
	}
	return record.RestoredHeight
}

func TestIncrementsContinueAfterARestart(t *testing.T) {
	t.Parallel()
	source := getTestChain()
	// At one of these heights, the last increment is that of the tip, which a start does not use.
	for _, restartHeight := range []uint64{75, 76, 77} {
		c, fs := newCluster(t, 1, source), vfs.NewMem()
		for _, tipHeight := range []uint64{restartHeight, 94} {
			node := c.startNode(fs, testDirectory)
			node.IncrementItemCount = 3
			node.ContinueIncrements(node.chain.(*chain.Chain).TakeRestoredState())
			c.finalizeBlocks(node, source, tipHeight)
			testnet.Must(0, node.store.Close())
		}
		requireRestoredHeight(t, c, fs, 91, 93)
	}
}

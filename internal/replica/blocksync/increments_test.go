package blocksync

import (
	"bytes"
	"encoding/json"
	"log/slog"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/chain"
	"marlowe.example/marrow/internal/storage/blockstore"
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
			var output bytes.Buffer
			ctx, state := c.AddNode(9).Context, testnet.Must(ledger.New(source.Genesis, source.Scheme))
			ctx.Logger = slog.New(slog.NewJSONHandler(&output, nil))
			testnet.Must(chain.Open(ctx, testnet.Must(blockstore.Open(fs, testDirectory, source.Genesis)), state, func() {}))
			if root := state.Snapshot().Root; root != source.Blocks[tipHeight].Block.Header.ParentStateRoot {
				t.Fatalf("the state root is %v, expected that of height %d", root, tipHeight)
			}
			if height := parseRestoredHeight(output.Bytes()); height < test.minHeight || height > test.maxHeight {
				t.Fatalf("the restored height is %d, expected %d to %d: %s", height, test.minHeight, test.maxHeight, &output)
			}
		})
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

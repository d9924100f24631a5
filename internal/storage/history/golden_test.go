package history

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/internal/testing/golden"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func TestIndexOfVersion4KeepsItsFilesAndIDs(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	golden.ExtractVersion4(t, directory)
	homePath := filepath.Join(directory, "network/nodes/0")
	genesis := testnet.Must(types.ParseGenesis(testnet.Must(os.ReadFile(filepath.Join(homePath, "genesis.json")))))
	blocks := testnet.Must(blockstore.Open(vfs.Default, filepath.Join(homePath, "data/blocks"), genesis))
	defer blocks.Close()
	state := newFakeLedger(types.TreasuryMember, "member0", "member1", "member2", "member3", "member4", "member5")
	ids := make([]types.IDDigest, 9001)
	for index := range ids {
		ids[index] = types.NewIDDigest("member3", fmt.Sprintf("bulk-%05dx", index))
	}
	packing := defaultLimits
	packing.residentIDs, packing.shardIDs = 1000, 3000
	// The second start packs the released run into shards, and the third reads those.
	for startIndex, sizes := range []limits{defaultLimits, packing, defaultLimits} {
		options := Options{limits: sizes, KeepsAllIDs: true}
		x := testnet.Must(Open(vfs.Default, filepath.Join(homePath, "data/history"), genesis, blocks, state, options))
		waitUntilIdle(t, x)
		x.mutex.RLock()
		runs := x.manifest.runs
		isPacked := runs[familyIDs][0].hashedIDs.RecordBytes > 0
		hasOtherRuns := len(runs[familySegments]) == 1 && len(runs[familyMemberIDs]) == 1
		x.mutex.RUnlock()
		heights, coveredHeight, err := x.FindKeptIDs("member3", ids)
		if err != nil || coveredHeight != 1187 || slices.Index(heights, math.MaxUint64) != 9000 {
			t.Fatalf("start %d covers height %d with error %v, expected 1187 and 9000 used IDs", startIndex, coveredHeight, err)
		}
		entries, err := collectEntries(x.ScanSelected(types.SelectMember("member4"), Position{}, coveredHeight))
		if err != nil || len(entries) != 4500 || isPacked != (startIndex > 0) || !hasOtherRuns {
			t.Fatalf("start %d has %d entries with error %v and the runs %v, expected 4500", startIndex, len(entries), err, runs)
		}
		requireNoError(t, x.Close())
	}
}

package history

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// keeperNode is a deterministic index that never prunes, and records the names of the tables that it reads.
type keeperNode struct {
	*prunedNode
	member    string
	readNames []string
}

func newKeeperNode(t *testing.T, disk vfs.FS, blockCount int) *keeperNode {
	n := &keeperNode{prunedNode: &prunedNode{t: t, store: &fakeStore{chain: generateChain(t, 3, blockCount)}}, member: "acme"}
	n.disk = errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, tableSuffix) {
			n.readNames = append(n.readNames, disk.PathBase(operation.Path))
		}
		return nil
	}))
	n.editOptions = func(options *Options) { options.Retention, options.GetMember = 0, func() string { return n.member } }
	n.reopenIndex()
	return n
}

// checkKeptIDs requires the first use of each ID of member, or of all members if that is empty.
func (n *prunedNode) checkKeptIDs(member string) {
	n.t.Helper()
	ids, firstHeights := []types.IDDigest{types.NewIDDigest(member, "new")}, map[types.IDDigest]uint64{}
	for _, finalized := range slices.Backward(n.store.chain[:n.store.tipHeight]) {
		for item := range finalized.Block.Items() {
			if item.Outcome.IsFirstUse() && (member == "" || member == string(item.Member)) {
				ids, firstHeights[item.Digest()] = append(ids, item.Digest()), finalized.Block.Header.Height
			}
		}
	}
	firstHeights[ids[0]] = math.MaxUint64
	heights, coveredHeight, err := n.FindKeptIDs(member, ids)
	if err != nil || coveredHeight != n.store.tipHeight {
		n.t.Fatalf("covered height of %q is %d with error %v, expected %d", member, coveredHeight, err, n.store.tipHeight)
	}
	for index, id := range ids {
		if heights[index] != firstHeights[id] {
			n.t.Fatalf("ID %d of %q is used at height %d, expected %d", index, member, heights[index], firstHeights[id])
		}
	}
}

func TestLookupReadsTwoTablesAtEveryStepOfTheMerges(t *testing.T) {
	t.Parallel()
	n := newKeeperNode(t, vfs.NewMem(), 300)
	random := rand.New(rand.NewPCG(1, 2))
	for n.store.tipHeight < 300 {
		n.store.publishThrough(n.Index, n.store.tipHeight+5)
		for n.RunTasks() {
			n.readNames = nil
			_, _, err := n.FindKeptIDs("", []types.IDDigest{types.NewIDDigest("bolt", fmt.Sprint(random.Int32()))})
			if err != nil || len(n.readNames) > 2 {
				t.Fatalf("a lookup has read %v with error %v, expected at most 2 reads", n.readNames, err)
			}
			if random.IntN(20) == 0 {
				n.checkKeptIDs("")
			}
		}
	}
	n.checkKeptIDs("")
	if shards := filterRuns(n.manifest.runs[familyIDs], (*run).isShard); len(shards) < 16 {
		t.Fatalf("there are %d runs of shards, expected at least 16", len(shards))
	}
}

func TestPowerLossDuringAPassLosesNoID(t *testing.T) {
	t.Parallel()
	disk := vfs.NewCrashableMem()
	n, interruptedCount := newKeeperNode(t, disk, 70), 0
	for n.advanceTo(50); n.store.tipHeight < 70; {
		n.store.publishThrough(n.Index, n.store.tipHeight+1)
		for n.RunTasks() {
			if !slices.ContainsFunc(n.manifest.runs[familyIDs], (*run).isDraining) {
				continue
			}
			// The restarted node can read no block that the manifest covers.
			store := &fakeStore{chain: n.store.chain, tipHeight: n.store.tipHeight, prunedHeight: n.manifest.idHeights[0].Last}
			restarted := &prunedNode{t: t, disk: disk.CrashClone(vfs.CrashCloneCfg{}), store: store, editOptions: n.editOptions}
			restarted.reopenIndex()
			restarted.runUntilIdle()
			restarted.checkKeptIDs("")
			interruptedCount++
		}
	}
	if interruptedCount == 0 {
		t.Fatal("no pass was interrupted")
	}
}

func TestLostShardIsRebuiltWithoutRepeatedRecords(t *testing.T) {
	t.Parallel()
	n := newKeeperNode(t, vfs.NewMem(), 100)
	n.advanceTo(100)
	for _, level := range []idLevel{levelLower, levelUpper} {
		runs := n.manifest.runs[familyIDs]
		idCount := countIDs(runs)
		lost := runs[slices.IndexFunc(runs, func(r *run) bool { return r.level == level })]
		requireNoError(t, n.disk.Remove(n.joinPath(formatTableName(lost.fileID))))
		n.reopenIndex()
		if _, coveredHeight, _ := n.FindKeptIDs("", nil); coveredHeight >= lost.heights.First {
			t.Fatalf("covered height is %d, expected less than %d", coveredHeight, lost.heights.First)
		}
		n.runUntilIdle()
		n.checkKeptIDs("")
		if count := countIDs(n.manifest.runs[familyIDs]); count > idCount*3/2 {
			t.Fatalf("the runs have %d records, expected about %d", count, idCount)
		}
	}
}

func TestLookupForTheOwnMemberReadsOnlyItsTables(t *testing.T) {
	t.Parallel()
	n := newKeeperNode(t, vfs.NewMem(), 120)
	n.advanceTo(100)
	n.readNames = nil
	n.checkKeptIDs("acme")
	ownRuns := n.manifest.runs[familyMemberIDs]
	for _, name := range n.readNames {
		if !slices.ContainsFunc(ownRuns, func(r *run) bool { return formatTableName(r.fileID) == name }) {
			t.Fatalf("the lookup has read %s, which is not a table of the own member", name)
		}
	}
	if ownCount, count := countIDs(ownRuns), countIDs(n.manifest.runs[familyIDs]); len(n.readNames) == 0 || ownCount > count*2/3 {
		t.Fatalf("the own member has %d of %d IDs and %d reads, expected half and some", ownCount, count, len(n.readNames))
	}
	n.member = "bolt"
	n.advanceTo(120)
	for _, member := range []string{"acme", "bolt", ""} {
		n.checkKeptIDs(member)
	}
}

func TestPrunedNodeCoversOnlyItsOwnMember(t *testing.T) {
	t.Parallel()
	n := newPrunedNode(t, newBucket())
	n.advanceTo(chainLength)
	n.checkKeptIDs("acme")
	for _, member := range []string{"bolt", ""} {
		if _, coveredHeight, err := n.FindKeptIDs(member, nil); testnet.Must(coveredHeight, err) != 0 {
			t.Errorf("covered height of %q is %d, expected 0", member, coveredHeight)
		}
	}
}

func TestListMemberIDsHasEachFirstUse(t *testing.T) {
	t.Parallel()
	n := newKeeperNode(t, vfs.NewMem(), 20)
	n.advanceTo(20)
	for _, finalized := range n.store.chain {
		var expected []memberID
		height := finalized.Block.Header.Height
		for item := range finalized.Block.Items() {
			if item.Outcome.IsFirstUse() && string(item.Member) == "bolt" {
				expected = append(expected, memberID{item.Digest(), Position{height, uint32(item.Index)}})
			}
		}
		if actual, err := n.listMemberIDs("bolt", height); err != nil || !slices.Equal(actual, expected) {
			t.Fatalf("block %d has %d IDs with error %v, expected %d", height, len(actual), err, len(expected))
		}
	}
}

func TestSyntheticIDsHideNoRealOne(t *testing.T) {
	t.Parallel()
	const idCount = 20_000
	disk := vfs.NewMem()
	n := newKeeperNode(t, disk, 40)
	requireNoError(t, SyntheticIDs{Index: n.Index}.Generate(idCount))
	if count := countIDs(n.manifest.runs[familyIDs]); count < idCount*99/100 || count > idCount {
		t.Fatalf("the runs have %d IDs, expected %d", count, idCount)
	}
	n.advanceTo(40)
	n.reopenIndex()
	n.runUntilIdle()
	n.checkKeptIDs("")
	if count := countIDs(n.manifest.runs[familyIDs]); count < idCount {
		t.Fatalf("the runs have %d IDs after merges and a restart, expected more than %d", count, idCount)
	}
	if err := (SyntheticIDs{Index: n.Index}).Generate(100); err == nil {
		t.Fatal("an index with shards has accepted synthetic IDs")
	}
}

func TestSecondSearchOfANewIDReadsOnlyNewerRuns(t *testing.T) {
	t.Parallel()
	n := newKeeperNode(t, vfs.NewMem(), 200)
	n.advanceTo(100)
	var laterIDs []types.IDDigest
	for _, finalized := range n.store.chain[100:] {
		for item := range finalized.Block.Items() {
			laterIDs = append(laterIDs, item.Digest())
		}
	}
	newID := []types.IDDigest{types.NewIDDigest("acme", "new")}
	for search, member := range []string{"", "", "acme"} {
		n.readNames = nil
		if _, _, err := n.FindKeptIDs(member, newID); err != nil || (len(n.readNames) > 0) != (search == 0) {
			t.Fatalf("search %d has read %v with error %v, expected reads only in the first", search, n.readNames, err)
		}
	}
	_, _, err := n.FindKeptIDs("", laterIDs)
	requireNoError(t, err)
	n.advanceTo(200)
	n.checkKeptIDs("")
}

func TestSearchAmongOneMembersIDsHidesNoUseByAnother(t *testing.T) {
	t.Parallel()
	n := newKeeperNode(t, vfs.NewMem(), 200)
	n.advanceTo(200)
	for _, finalized := range n.store.chain {
		for item := range finalized.Block.Items() {
			_, _, err := n.FindKeptIDs("acme", []types.IDDigest{item.Digest()})
			requireNoError(t, err)
		}
	}
	n.checkKeptIDs("")
}

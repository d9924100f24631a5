package history

import (
	"bytes"
	"maps"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/internal/storage/prover"
	"marlowe.example/marrow/internal/storage/prunedheaders"
	"marlowe.example/marrow/internal/storage/recordlog"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func (b *faultyBucket) removeIDObjects() {
	maps.DeleteFunc(b.objects, func(name string, _ []byte) bool { return strings.Contains(name, "/store-id") })
}

func (c *archiveCluster) getStore(node types.NodeID) types.StoreID {
	return c.Ledger.Registry().FindArchiveRecord(node).Store
}

func TestSharedBucketThatLosesItsIDIsNoSecondStore(t *testing.T) {
	t.Parallel()
	shared := newBucket()
	c := newArchiveCluster(t, shared, shared, shared, shared)
	c.advanceTo(20)
	store := c.getStore(0)
	c.nodes[0].isDown = true
	shared.removeIDObjects()
	c.advanceTo(chainLength)
	c.requirePrunedHeights(0, 0, 0, 0, 0, 0, 0, 0)
	if c.requireAttested(1, 1, lastGroupEnd); c.getStore(1) != store {
		t.Errorf("the store ID is %v, expected %v", c.getStore(1), store)
	}

	// A node that moves to another bucket does not take the ID with it.
	moved, setNetwork := c.nodes[3], c.nodes[3].editOptions
	moved.bucket = &faultyBucket{objects: maps.Clone(shared.objects)}
	moved.bucket.removeIDObjects()
	moved.editOptions = func(options *Options) { setNetwork(options); options.ArchiveLocation = "other" }
	moved.confirmStore()
	c.runUntilIdle()
	c.requirePrunedHeights(0, pruned, pruned, pruned, 0, pruned, pruned, pruned)
}

// confirmStore restarts the node twice, since it attests a new store ID only after a second check.
func (n *clusterNode) confirmStore() {
	n.reopenIndex()
	n.runUntilIdle()
	n.reopenIndex()
}

func TestNodesWhoseBucketsTurnOutToBeOneFetchTheirBlocksAgain(t *testing.T) {
	t.Parallel()
	c := newArchiveCluster(t, newBucket(), newBucket(), newBucket(), newBucket())
	c.advanceTo(chainLength)
	c.requirePrunedHeights(pruned, pruned, pruned, pruned, 0, pruned, pruned, pruned)
	for _, n := range c.nodes[1:4] {
		n.bucket = c.nodes[0].bucket
		n.confirmStore()
	}
	c.completeBackfill()
	c.requirePrunedHeights(0, 0, 0, 0, 0, pruned, pruned, pruned)
	c.nodes[1].checkBlockReads()
}

func TestReadBackStateOfVersion1KeepsItsStoreAndHeights(t *testing.T) {
	t.Parallel()
	c := newArchiveCluster(t, newBucket())
	c.advanceTo(chainLength)
	for _, n := range c.nodes[:2] {
		expected, _ := n.GetAttestation()
		version1 := recordlog.Format{Name: readBackFormat.Name, Version: 1}
		payload := codec.Encode((*diskCopy)(&n.remote.readBack.state))
		requireNoError(t, recordlog.WriteFile(n.disk, n.joinPath(readBackName), version1, payload))
		if n.bucket != nil {
			maps.DeleteFunc(n.bucket.objects, func(name string, _ []byte) bool { return strings.HasSuffix(name, "store-identity") })
		}
		n.reopenIndex()
		requireNoError(t, n.remote.readBack.loadState())
		requireNoError(t, n.remote.readBack.checkStore(n.remote.readBack.state.heights))
		if actual, canAttest := n.GetAttestation(); actual != expected || !canAttest {
			t.Errorf("the attestation is %+v and valid: %t, expected %+v", actual, canAttest, expected)
		}
	}
}

func TestReadBackStateIsReadableAsVersion1AndKeepsAllFields(t *testing.T) {
	t.Parallel()
	c := newArchiveCluster(t, newBucket())
	c.advanceTo(chainLength)
	for _, n := range c.nodes[:2] {
		expected := n.remote.readBack.state
		payload, err := recordlog.ReadFile(n.disk, n.joinPath(readBackName), recordlog.Format{Name: readBackFormat.Name, Version: 1})
		if err != nil || !bytes.Equal(payload, codec.Encode((*diskCopy)(&expected))) {
			t.Errorf("a reader of version 1 gets %x and the error %v, expected the fields of %+v", payload, err, expected)
		}
		n.reopenIndex()
		requireNoError(t, n.remote.readBack.loadState())
		if actual := n.remote.readBack.state; !bytes.Equal(codec.Encode(&actual), codec.Encode(&expected)) {
			t.Errorf("the loaded state is %+v, expected %+v", actual, expected)
		}
	}
}

func TestGroupIsNotDeletedWhileAnAttestationOfItIsPending(t *testing.T) {
	t.Parallel()
	c := newArchiveCluster(t)
	c.advanceTo(chainLength)
	n := c.nodes[0]
	n.pendingHeights = interval.Set{interval.New(1, lastGroupEnd)}
	n.setAvailableMiB(49)
	c.runUntilIdle()
	c.requireAttested(0, testGroupSize, lastGroupEnd)
	n.requirePrunedHeight(0)
	// The tasks of a restarted node run before it is told what may be pending.
	n.reopenIndex()
	n.runUntilIdle()
	n.requirePrunedHeight(0)
	n.pendingHeights = nil
	n.SetPendingHeights(nil)
	c.runUntilIdle()
	n.requirePrunedHeight(pruned)
}

// withJournals has a file for each group, as the first start leaves one for the first.
type withJournals struct{ Source }

func (withJournals) MayHaveBodies(uint64) bool { return true }

func TestErasedNodeSkipsGroupsWithoutBodiesWhateverFilesExist(t *testing.T) {
	t.Parallel()
	c := newArchiveCluster(t)
	for _, n := range c.nodes[:archiveNodeCount] {
		n.store.missing = interval.New(1, testGroupSize-1)
	}
	c.advanceTo(chainLength)
	n := c.nodes[ordinaryIndex]
	n.eraseDisk()
	n.source = withJournals{n.source}
	n.runUntilIdle()
	n.requirePrunedHeight(pruned)
}

func TestNodesOfASharedBucketKeepTheirDisksCopiesUntilOtherStoresAttest(t *testing.T) {
	t.Parallel()
	shared := newBucket()
	c := newArchiveCluster(t, shared, shared, shared)
	c.nodes[4].isDown = true
	c.advanceTo(chainLength)
	c.requirePrunedHeights(0, 0, 0, 0, 0, 0, 0, 0)
	c.nodes[4].isDown = false
	c.runUntilIdle()
	c.requirePrunedHeights(pruned, pruned, pruned, 0, 0, pruned, pruned, pruned)
}

func TestArchiveNodeAttestsNoBlockThatItCannotProve(t *testing.T) {
	t.Parallel()
	c := newArchiveCluster(t)
	// The prover's store has no header.
	store := testnet.Must(blockstore.Open(vfs.NewMem(), "blocks", c.Genesis))
	fetcher := prunedheaders.NewFetcher(store, prover.New(prover.Config{Genesis: c.Genesis, Blocks: store}), c.NextSlot)
	n, setNetwork := c.nodes[0], c.nodes[0].editOptions
	n.editOptions = func(options *Options) {
		setNetwork(options)
		options.Headers = prunedheaders.NewPruner(fetcher, c.Genesis, c.Ledger.Registry, func(uint64) bool { return true })
	}
	n.reopenIndex()
	c.advanceTo(20)
	c.requireAttested(0, 1, 0)
	c.requireAttested(1, 1, 15)
}

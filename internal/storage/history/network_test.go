package history

import (
	"errors"
	"maps"
	"math"
	"reflect"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

const (
	ordinaryIndex = clusterNodeCount - 1
	pruned        = expectedPrunedHeight
	// lastGroupEnd ends the last complete group of a chain of chainLength blocks.
	lastGroupEnd = 55
)

// checkOwnIDs checks the first outcome of each ID of acme, and that the disk has all of them.
func (n *clusterNode) checkOwnIDs() {
	n.t.Helper()
	expected := buildModel(n.store.chain)
	expected.ids = expected.ids[:1]
	for _, finalized := range expected.blocks {
		for item := range finalized.Block.Items() {
			if string(item.Member) == "acme" {
				expected.ids = append(expected.ids, item.Digest())
			}
		}
	}
	positions, coverage, err := n.FindOutcomes(n.t.Context(), expected.ids)
	if err != nil || !coverage.HasLocalIDs([]byte("acme")) {
		n.t.Fatalf("coverage is %+v with error %v, expected all IDs of acme", coverage, err)
	}
	expected.checkPositions(n.t, positions, Coverage{FirstHeight: 1, Height: coverage.Height})
}

// checkBlockReads checks all that one intact archive node can supply.
func (n *clusterNode) checkBlockReads() {
	n.t.Helper()
	for _, finalized := range n.store.chain {
		header := &finalized.Block.Header
		checkReceipts(n.t, n.Index, finalized)
		if block, err := n.ReadBlock(
			header.Height,
		); err != nil ||
			!slices.Equal(codec.Encode(block), codec.Encode(finalized.Block)) {
			n.t.Fatalf("block %d differs, or has the error %v", header.Height, err)
		}
		for _, entryIndexes := range [][]uint32{nil, {finalized.Block.Results.GetEntryIndex(0)}} {
			excerpt, err := n.ReadExcerpt(header.Height, entryIndexes, types.MaxBatchBytes)
			if err != nil || excerpt.CheckParts(header) != nil ||
				len(excerpt.Batches) != min(len(entryIndexes), int(header.OutcomeCount)) {
				n.t.Fatalf(
					"excerpt of block %d is %+v with error %v, expected a batch for each of %v",
					header.Height,
					excerpt,
					err,
					entryIndexes,
				)
			}
		}
	}
}

func (n *clusterNode) checkAllReads() {
	n.t.Helper()
	n.checkOwnIDs()
	n.checkBlockReads()
	expected := buildModel(n.store.chain)
	expected.checkSelectors(n.t, n.Index)
	expected.checkCursors(n.t, n.Index, &testAccounts[3])
	expected.checkMemberBalances(n.t, n.Index)
	expected.checkBalances(n.t, n.Index, testAccounts[3])
	isPenalty := func(entry types.Entry) bool { return entry.Kind == types.EntryPenalty }
	requireEntries(n.t, n.ScanPenalties(Position{}), expected.filterEntries(isPenalty))
	for _, finalized := range expected.blocks {
		checkSummary(n.t, n.Index, finalized.Block)
	}
}

func TestPrunedHistoryIsReadWhileTwoArchiveNodesAreLostOrByzantine(t *testing.T) {
	t.Parallel()
	c := newArchiveCluster(t)
	c.advanceTo(chainLength)
	c.requirePrunedHeights(0, 0, 0, 0, 0, pruned, pruned, pruned)
	n := c.nodes[ordinaryIndex]
	if coverage := n.Coverage(); coverage.HasLocalIDs([]byte("bolt")) || len(n.manifest.runs[familyIDLists]) > 0 ||
		!n.GetStatus().IsComplete {
		t.Errorf(
			"coverage is %+v and the status %+v, expected a complete history without the old IDs of others",
			coverage,
			n.GetStatus(),
		)
	}
	for _, areDown := range []bool{false, true} {
		for _, faulty := range c.nodes[:2] {
			faulty.isDown, faulty.editReply = areDown, flipReplyBit
		}
		n.reopenIndex()
		n.runUntilIdle()
		n.checkAllReads()
	}
}

func TestOneArchiveNodeSuppliesReceiptsButNoList(t *testing.T) {
	t.Parallel()
	c := newArchiveCluster(t)
	c.advanceTo(chainLength)
	c.nodes[0].editReply, c.nodes[1].editReply, c.nodes[2].isDown, c.nodes[3].isDown = flipReplyBit, flipReplyBit, true, true
	n := c.nodes[ordinaryIndex]
	n.checkBlockReads()
	_, err := collectEntries(scanAccount(n.Index, &testAccounts[3], Position{}, math.MaxUint64))
	requireError(t, err, ErrUnavailable)
	_, err = n.ComputeBalance(testAccounts[3], Position{Height: 1}, Balance{Height: chainLength})
	requireError(t, err, ErrUnavailable)
}

func TestNoFalseCopyOfAnArchiveNodeIsAccepted(t *testing.T) {
	t.Parallel()
	c := newArchiveCluster(t)
	c.advanceTo(chainLength)
	n, chain := c.nodes[ordinaryIndex], c.nodes[0].store.chain
	withoutBatches := *chain[4].Block
	withoutBatches.Batches = nil
	otherOutcome := testnet.Must(c.nodes[0].AnswerQuery(encodeQuery(&outcomesQuery{[]Position{{5, 1}}})))
	for _, reply := range [][]byte{codec.Encode(chain[5].Block), codec.Encode(&withoutBatches), codec.Encode(&chain[5].Block.Results), otherOutcome} {
		for _, faulty := range c.nodes[:archiveNodeCount] {
			faulty.editReply = func(_, _ []byte) []byte { return reply }
		}
		_, blockErr := n.ReadBlock(5)
		_, excerptErr := n.ReadExcerpt(5, nil, 0)
		_, outcomeErr := n.ReadOutcomes(t.Context(), []Position{{5, 0}})
		for _, err := range []error{blockErr, excerptErr, outcomeErr} {
			requireError(t, err, ErrUnavailable)
		}
	}
}

func TestArchiveNodeThatNamesTheAgreedHashCannotSendOtherContent(t *testing.T) {
	t.Parallel()
	c := newArchiveCluster(t)
	c.advanceTo(chainLength)
	isHashed := map[string]bool{}
	c.nodes[0].editReply = func(query, reply []byte) []byte {
		if isHashed[string(query)] = !isHashed[string(query)]; isHashed[string(query)] {
			return reply
		}
		return flipReplyBit(query, reply)
	}
	buildModel(c.nodes[0].store.chain).checkSelectors(t, c.nodes[ordinaryIndex].Index)
}

func TestNothingIsPrunedUntilAMajorityHasAttestedIt(t *testing.T) {
	t.Parallel()
	c := newArchiveCluster(t)
	c.advanceTo(20)
	c.nodes[2].isDown, c.nodes[3].isDown, c.nodes[4].isDown = true, true, true
	c.advanceTo(chainLength)
	c.requirePrunedHeights(0, 0, 0, 0, 0, 15, 15, 15)
	c.nodes[4].isDown = false
	c.runUntilIdle()
	c.requirePrunedHeights(0, 0, 0, 0, 0, pruned, pruned, pruned)
}

func TestNodeWithoutARetentionOrArchiveNodesPrunesNothing(t *testing.T) {
	t.Parallel()
	c := newArchiveCluster(t)
	for index, edit := range []func(*Options){func(o *Options) { o.Retention = 0 }, func(o *Options) { o.Network = nil }} {
		n := c.nodes[archiveNodeCount+index]
		setNetwork := n.editOptions
		n.editOptions = func(options *Options) { setNetwork(options); edit(options) }
		n.setAvailableMiB(0)
		n.reopenIndex()
	}
	c.advanceTo(chainLength)
	c.requirePrunedHeights(0, 0, 0, 0, 0, 0, 0, pruned)
}

func TestErasedNodeGetsItsIDsWithoutAnyBlock(t *testing.T) {
	t.Parallel()
	c := newArchiveCluster(t)
	c.advanceTo(chainLength)
	omitIDs := func(query, reply []byte) []byte {
		if queryKind(query[0]) != queryMemberIDs {
			return reply
		}
		return append(reply[:8], 0, 0, 0, 0)
	}
	c.nodes[0].editReply, c.nodes[1].editReply, c.nodes[2].isDown = omitIDs, omitIDs, true
	n := c.nodes[ordinaryIndex]
	n.eraseDisk()
	clear(n.queryCounts)
	if n.runUntilIdle(); new(n.Coverage()).HasLocalIDs([]byte("acme")) || n.GetStatus().MissingIDCause == nil {
		t.Fatalf("coverage is %+v and the status %+v, expected no IDs without a majority", n.Coverage(), n.GetStatus())
	}
	c.nodes[2].isDown = false
	n.runUntilIdle()
	n.requirePrunedHeight(pruned)
	if !new(n.Coverage()).HasLocalIDs([]byte("acme")) || n.queryCounts[queryBlock]+n.store.blockReadCount > 0 {
		t.Fatalf(
			"coverage is %+v after the queries %v, expected all IDs of acme and no read of a block",
			n.Coverage(),
			n.queryCounts,
		)
	}
	n.store.missing = interval.Range{}
	n.runUntilIdle()
	n.checkAllReads()
}

func (c *archiveCluster) requireAttested(node types.NodeID, firstHeight, lastHeight uint64) {
	c.t.Helper()
	if record := c.Ledger.Registry().
		FindArchiveRecord(node); record.FirstHeight != firstHeight ||
		record.LastHeight != lastHeight {
		c.t.Fatalf("node %d attests %+v, expected the heights %d to %d", node, record, firstHeight, lastHeight)
	}
}

func TestArchiveNodeAttestsOnlyWhatItCanRead(t *testing.T) {
	t.Parallel()
	bucket := newBucket()
	c := newArchiveCluster(t, bucket)
	c.advanceTo(chainLength)
	c.nodes[1].store.missing = interval.New(20, 20)
	c.nodes[2].eraseDisk()
	c.runUntilIdle()
	c.requireAttested(0, 1, lastGroupEnd)
	c.requireAttested(1, 21, lastGroupEnd)
	c.requireAttested(2, 1, 0)

	// The bucket is emptied. The node has the blocks above pruned on its disk, and no source of the others.
	store := c.getStore(0)
	clear(bucket.objects)
	c.nodes[0].confirmStore()
	c.runUntilIdle()
	if c.requireAttested(0, pruned+1, lastGroupEnd); c.getStore(0) != store {
		t.Errorf("the emptied bucket has the store ID %v, expected %v", c.getStore(0), store)
	}
}

func TestSharedBucketCountsOnceAndACopiedDiskTwice(t *testing.T) {
	t.Parallel()
	shared := newBucket()
	c := newArchiveCluster(t, shared, shared, shared, shared)
	c.advanceTo(chainLength)
	c.requirePrunedHeights(0, 0, 0, 0, 0, 0, 0, 0)
	c.nodes[3].bucket, c.nodes[3].disk = nil, c.nodes[4].disk
	c.nodes[4].isDown = true
	c.nodes[3].reopenIndex()
	c.runUntilIdle()
	c.requirePrunedHeights(pruned, pruned, pruned, 0, 0, pruned, pruned, pruned)
	c.nodes[ordinaryIndex].checkAllReads()
}

func TestFullArchiveStopsAttestingAndItsNodeKeepsSpace(t *testing.T) {
	t.Parallel()
	bucket := newBucket()
	c := newArchiveCluster(t, bucket)
	c.advanceTo(20)
	bucket.fault = func(isPut bool, data []byte) ([]byte, error) {
		if isPut {
			return nil, errors.New("quota exceeded")
		}
		return data, nil
	}
	c.advanceTo(chainLength)
	c.requireAttested(0, 1, 15)
	c.nodes[0].requirePrunedHeight(15)
	c.nodes[0].setAvailableMiB(49)
	c.runUntilIdle()
	c.nodes[0].requirePrunedHeight(pruned)
}

func TestArchiveNodesWithFullDisksLeaveAMajorityOfCopies(t *testing.T) {
	t.Parallel()
	c := newArchiveCluster(t)
	c.advanceTo(chainLength)
	for _, n := range c.nodes[:archiveNodeCount] {
		n.setAvailableMiB(49)
	}
	// All withdraw the first group in one block.
	for range archiveNodeCount * tieBreakBlocks {
		c.runUntilIdle()
		c.AppendBlock()
	}
	c.requirePrunedHeights(pruned, pruned, 0, 0, 0, pruned, pruned, pruned)
	for node := range types.NodeID(3) {
		c.requireAttested(2+node, 1, lastGroupEnd)
	}
	c.nodes[ordinaryIndex].checkAllReads()

	c.nodes[0].setAvailableMiB(100)
	c.completeBackfill()
	c.requireAttested(0, 1, lastGroupEnd)
}

// completeBackfill supplies each body that a store asks for.
func (c *archiveCluster) completeBackfill() {
	for range chainLength/testGroupSize + 1 {
		c.runUntilIdle()
		for _, n := range c.nodes {
			n.store.missing = interval.Range{}
		}
	}
	c.runUntilIdle()
}

func TestNewArchiveNodesFetchWhatTheyHavePrunedBeforeTheOldOnesPrune(t *testing.T) {
	t.Parallel()
	c := newArchiveCluster(t)
	c.advanceTo(chainLength)
	c.proposeArchiveNodes(5, 6, 7)
	c.runUntilIdle()
	c.requirePrunedHeights(0, 0, 0, 0, 0, pruned-testGroupSize, pruned-testGroupSize, pruned-testGroupSize)
	c.completeBackfill()
	c.requirePrunedHeights(pruned, pruned, pruned, pruned, pruned, 0, 0, 0)
	buildModel(c.nodes[5].store.chain).checkContent(t, c.nodes[5].Index)
	c.nodes[0].checkAllReads()
}

func TestSamplesFindAnArchiveNodeThatServesNoAttestedBlock(t *testing.T) {
	t.Parallel()
	c := newArchiveCluster(t)
	c.advanceTo(testGroupSize)
	listReported := func() []types.NodeID {
		reported := map[types.NodeID]SampleFailure{}
		for _, n := range c.nodes {
			maps.Copy(reported, n.GetStatus().SampleFailures)
		}
		return slices.Sorted(maps.Keys(reported))
	}
	c.nodes[3].editReply = func(_, reply []byte) []byte { return reply[1:] }
	if c.advanceTo(chainLength - 1); !slices.Equal(listReported(), []types.NodeID{3}) {
		t.Fatalf("the nodes report %v, expected node 3", listReported())
	}
	c.nodes[3].editReply = nil
	if c.advanceTo(chainLength); len(listReported()) > 0 {
		t.Fatalf("the nodes report %v after the repair, expected none", listReported())
	}
}

func TestPagesCarryEveryFieldOfAnEntryAndASummary(t *testing.T) {
	if entryCount, summaryCount := reflect.TypeFor[types.Entry]().NumField(),
		reflect.TypeFor[Summary]().NumField(); entryCount != 18 ||
		summaryCount != 13 {
		t.Errorf(
			"Entry has %d fields and Summary %d, expected the 18 and 13 that their queries encode",
			entryCount,
			summaryCount,
		)
	}
}

func FuzzAnswerQuery(f *testing.F) {
	heights := interval.New(1, 9)
	for _, q := range []query{
		&heightQuery{queryBlock, 1}, &heightQuery{queryResults, 0}, &heightQuery{querySummary, 99}, &outcomesQuery{[]Position{{1, 9}}},
		&entriesQuery{scanQuery{heights: heights}, 1}, &balancesQuery{testAccounts[0], 2, Position{1, 99}, 3},
		&memberIDsQuery{"acme", heights}, &allIDsQuery{IDPageRequest{Position{1, 99}, 9}},
	} {
		f.Add(encodeQuery(q))
	}
	store := &fakeStore{chain: generateChain(f, 5, 9)}
	x := openIndex(f, vfs.NewMem(), store, Options{})
	store.publishThrough(x, 9)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if reply, err := x.AnswerQuery(encoded); (err == nil) != (len(reply) > 0) {
			t.Fatalf("the reply has %d bytes and the error %v, expected one of both", len(reply), err)
		}
	})
}

func TestArchiveNodeWithAnotherTransportKeyDeletesNothing(t *testing.T) {
	t.Parallel()
	c := newArchiveCluster(t, nil, nil, nil, newBucket())
	c.advanceTo(chainLength)
	replacement := c.NewRegistration("replacement", 0)
	replacement.Kind, replacement.Node = types.OperationReplaceVoteKey, 1
	c.AppendBlock(c.SignOperation(1, c.NextSlot(), replacement))
	unknownKey, ordinaryKey := c.DeriveKey("unknown", 0).PublicKey(), c.nodes[ordinaryIndex].transportKey
	for index, key := range []types.PublicKey{unknownKey, replacement.TransportKey, ordinaryKey, unknownKey} {
		n := c.nodes[index]
		if n.transportKey = key; index < 2 {
			requireNoError(t, n.disk.Remove(n.joinPath(readBackName)))
		}
		n.reopenIndex()
		if n.runUntilIdle(); n.Coverage().MissingIDHeight != 0 {
			t.Errorf("node %d has coverage %+v, expected all IDs", index, n.Coverage())
		}
	}
	c.requirePrunedHeights(0, 0, 0, pruned, 0, pruned, pruned, pruned)
	if heights := interval.New(1, pruned); c.nodes[3].isArchived(heights) {
		t.Errorf("node 3 may drop a run with the IDs of the heights %v, expected it to keep them", heights)
	}
}

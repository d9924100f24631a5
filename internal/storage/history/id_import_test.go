package history

import (
	"errors"
	"maps"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/internal/testing/knownissue"
	"marlowe.example/marrow/types"
)

// newPrunedValidator returns a node with Options.KeepsAllIDs that has pruned through expectedPrunedHeight.
func newPrunedValidator(t *testing.T, bucket *faultyBucket) *prunedNode {
	n := newPrunedNode(t, bucket)
	n.editOptions = func(options *Options) { options.KeepsAllIDs = true }
	n.reopenIndex()
	n.advanceTo(chainLength)
	n.requirePrunedHeight(expectedPrunedHeight)
	return n
}

func (n *prunedNode) eraseIndex() {
	n.disk = vfs.NewMem()
	n.reopenIndex()
}

func (n *prunedNode) deleteArchivedBlock(height uint64) {
	objectCount, hash := len(n.bucket.objects), n.store.chain[height-1].Hash.String()
	maps.DeleteFunc(n.bucket.objects, func(name string, _ []byte) bool { return strings.Contains(name, hash[:8]) })
	if len(n.bucket.objects) != objectCount-1 {
		n.t.Fatalf("%d objects match block %d, expected 1", objectCount-len(n.bucket.objects), height)
	}
}

func TestLostIDListsAreReportedAndCopiedAgain(t *testing.T) {
	t.Parallel()
	peer, n := newPrunedValidator(t, nil), newPrunedValidator(t, nil)
	requireNoError(t, n.disk.Remove(n.joinPath(formatTableName(n.manifest.runs[familyIDLists][0].fileID))))
	n.reopenIndex()
	n.importIDs(refusePage)
	if status := n.GetStatus(); status.IsComplete || status.MissingIDBlockCount == 0 {
		t.Errorf("status is %+v, expected missing IDs", status)
	}
	idCount := countIDs(n.manifest.runs[familyIDs])
	n.importIDs(peer.ReadIDPage)
	n.requireAllIDs()
	if status, count := n.GetStatus(), countIDs(n.manifest.runs[familyIDs]); !status.IsComplete || count != idCount {
		t.Errorf("status is %+v with %d IDs, expected a complete history with %d", status, count, idCount)
	}
}

func TestIDsOutlastADamagedArchiveAndTheReplacementOfValidators(t *testing.T) {
	t.Parallel()
	// The first validator keeps its lists when it prunes, and the second reads them from the archive.
	for _, isReadBack := range []bool{false, true} {
		bucket := newBucket()
		source := newPrunedValidator(t, bucket)
		replacements := []*prunedNode{newPrunedValidator(t, bucket), newPrunedValidator(t, bucket)}
		if isReadBack {
			source.eraseIndex()
			source.importIDs(refusePage)
		}
		source.deleteArchivedBlock(5)
		for _, n := range replacements {
			n.eraseIndex()
			n.importIDs(source.ReadIDPage)
			n.requireAllIDs()
			source = n
		}
	}
}

func TestValidatorWithAFailingArchiveReportsNothingAsPruned(t *testing.T) {
	t.Parallel()
	peer, n := newPrunedValidator(t, nil), newPrunedValidator(t, newBucket())
	n.bucket.fault = func(bool, []byte) ([]byte, error) { return nil, errors.New("unreachable") }
	for range 2 {
		n.importIDs(peer.ReadIDPage)
		_, err := n.ReadBlock(5)
		requireError(t, err, ErrUnavailable)
		n.eraseIndex()
	}
}

func TestBlockOutlastsTheLossOfItsOnlyArchivedCopy(t *testing.T) {
	knownissue.ExpectFailure(t, "A block is lost with its last copy.", "block 5 is lost", func(t *testing.T) {
		n := newPrunedValidator(t, newBucket())
		n.deleteArchivedBlock(5)
		n.runUntilIdle()
		if _, err := n.ReadBlock(5); err != nil {
			t.Fatalf("block 5 is lost: %v", err)
		}
	})
}

func TestOnlyArchivedIDsMatchWithoutARequest(t *testing.T) {
	t.Parallel()
	n := newPrunedValidator(t, newBucket())
	n.bucket.fault = func(bool, []byte) ([]byte, error) { t.Error("the archive was read"); return nil, nil }
	ids := []types.IDDigest{n.store.chain[4].Result.IDs[0], n.store.chain[chainLength-1].Result.IDs[0], {1}}
	if indexes := n.MatchArchivedIDs(ids); len(indexes) != 1 || indexes[0] != 0 {
		t.Errorf("indexes are %v, expected only 0", indexes)
	}
}

// importFromIncompletePeer calls importIDs once per simulated block, with a peer that lacks the IDs of missingHeight.
func (n *prunedNode) importFromIncompletePeer(peer *prunedNode, missingHeight uint64) {
	const blockCount = 100
	for range blockCount {
		n.importIDs(func(request IDPageRequest) ([]byte, error) {
			if interval.New(request.Start.Height, request.LastHeight).Contains(missingHeight) {
				return refusePage(request)
			}
			return peer.ReadIDPage(request)
		})
	}
}

func TestUnavailableIDsOfOneBlockDelayNoOthers(t *testing.T) {
	t.Parallel()
	peer, n := newPrunedValidator(t, nil), newPrunedValidator(t, nil)
	n.eraseIndex()
	n.importFromIncompletePeer(peer, 5)
	if status := n.GetStatus(); status.MissingIDBlockCount != 1 || status.MissingIDCause == nil || n.HasIDsBelow(6) {
		t.Errorf("status is %+v, expected that only the IDs of block 5 are missing", status)
	}
	n.importFromIncompletePeer(peer, 20)
	n.requireAllIDs()
}

func TestArchiveAndPeerThatLackDifferentBlocksSupplyAllIDs(t *testing.T) {
	t.Parallel()
	peer, n := newPrunedValidator(t, nil), newPrunedValidator(t, newBucket())
	n.deleteArchivedBlock(5)
	n.eraseIndex()
	n.importFromIncompletePeer(peer, 6)
	n.requireAllIDs()
}

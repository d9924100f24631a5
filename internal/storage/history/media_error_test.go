package history

import (
	"errors"
	"math"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"marlowe.example/marrow/internal/testing/testnet"
)

// failReads makes the reads of the files whose paths contain substring fail with EIO.
func failReads(fs vfs.FS, substring string) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && strings.Contains(operation.Path+"\n", substring) {
			return syscall.EIO
		}
		return nil
	}))
}

// importIDs runs ImportIDPage and the tasks until neither makes progress.
func (n *prunedNode) importIDs(fetchPage func(IDPageRequest) ([]byte, error)) {
	for hasProgress := true; hasProgress; {
		n.runUntilIdle()
		hasProgress, _ = n.ImportIDPage(fetchPage)
	}
}

func refusePage(IDPageRequest) ([]byte, error) { return nil, errors.New("no peer has the page") }

// requireAllIDs fails unless the disk has every ID, and the node can serve those of pruned blocks.
func (n *prunedNode) requireAllIDs() {
	n.t.Helper()
	if !n.HasIDsBelow(n.store.tipHeight + 1) {
		n.t.Errorf("coverage is %+v, expected all IDs", n.Coverage())
	}
	if _, err := n.ReadIDPage(IDPageRequest{Position{Height: 1}, n.store.prunedHeight}); err != nil {
		n.t.Errorf("read the IDs of the pruned blocks: %v", err)
	}
}

func TestUnreadableIndexFileCostsNoID(t *testing.T) {
	t.Parallel()
	n := newPrunedNode(t, nil)
	n.advanceTo(chainLength)
	intact := n.disk
	for _, substring := range []string{"/manifest\n", formatTableName(n.manifest.runs[familyIDs][0].fileID)} {
		n.disk = failReads(intact, substring)
		n.reopenIndex()
		n.importIDs(refusePage)
		n.requireAllIDs()
	}
	if _, err := Open(failReads(intact, "/manifest"), testDirectory, newTestGenesis(), n.store, testLedger, n.options); !errors.Is(err, syscall.EIO) {
		t.Fatalf("without a readable manifest the error is %v, expected EIO", err)
	}
	n.disk = failReads(intact, tableSuffix)
	n.reopenIndex()
	_, _ = n.ReadIDPage(IDPageRequest{Position{Height: 1}, math.MaxUint64})
	testnet.Must(0, n.commitManifest())
	n.disk = intact
	n.reopenIndex()
	n.importIDs(refusePage)
	n.requireAllIDs()
}

func TestIDListsOutlastALoweredTip(t *testing.T) {
	t.Parallel()
	n := newPrunedNode(t, nil)
	n.advanceTo(chainLength)
	for _, heights := range [][2]uint64{{0, 0}, {chainLength, expectedPrunedHeight}} {
		n.store.tipHeight, n.store.prunedHeight = heights[0], heights[1]
		n.reopenIndex()
		n.importIDs(refusePage)
	}
	n.requireAllIDs()
}

func TestUnreadableManifestsCostNoIDAfterThePrunedHeightIsReset(t *testing.T) {
	t.Parallel()
	// The loss of the store's checkpoint keeps the tip, and the loss of its snapshots lowers it to 0.
	for _, tipHeight := range []uint64{chainLength, 0} {
		n := newPrunedNode(t, nil)
		n.advanceTo(chainLength)
		n.store.tipHeight, n.store.prunedHeight = tipHeight, 0
		if _, err := Open(failReads(n.disk, "/manifest"), testDirectory, newTestGenesis(), n.store, testLedger, n.options); !errors.Is(err, syscall.EIO) {
			t.Errorf("with tip height %d the error is %v, expected EIO", tipHeight, err)
		}
		n.store.tipHeight, n.store.prunedHeight = chainLength, expectedPrunedHeight
		n.reopenIndex()
		n.importIDs(refusePage)
		n.requireAllIDs()
	}
}

func TestUnreadableIDListsAreReplacedOnceAPeerServesThem(t *testing.T) {
	t.Parallel()
	peer, n := newPrunedValidator(t, nil), newPrunedValidator(t, nil)
	n.disk = failReads(n.disk, formatTableName(n.manifest.runs[familyIDLists][0].fileID))
	n.reopenIndex()
	_, err := n.ReadIDPage(IDPageRequest{Position{Height: 1}, expectedPrunedHeight})
	requireError(t, err, syscall.EIO)
	if n.importIDs(refusePage); n.GetStatus().IsComplete || len(n.listMissingIDLists()) > 0 {
		t.Errorf("status is %+v with the missing lists %v, expected an incomplete history that keeps its file", n.GetStatus(), n.listMissingIDLists())
	}
	n.importIDs(peer.ReadIDPage)
	n.requireAllIDs()
}

package blocksync

import (
	"errors"
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/chain"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/internal/storage/recordlog"
	"marlowe.example/marrow/internal/testing/testnet"
)

const testPrunedHeight = 63

// buildPrunedDisk returns the disk of a stopped node, and a function that starts its chain on a disk.
func buildPrunedDisk(t *testing.T) (*vfs.MemFS, func(vfs.FS) (*blockstore.Store, error)) {
	c := newCluster(t, 1, getTestChain())
	node := c.startNodes(1, longHeight)[0]
	testnet.Must(0, errors.Join(node.store.Prune(testPrunedHeight), node.store.Close()))
	return node.fs.(*vfs.MemFS), func(fs vfs.FS) (*blockstore.Store, error) {
		blocks := testnet.Must(blockstore.Open(fs, testDirectory, c.source.Genesis))
		_, err := chain.Open(node.Context, blocks, testnet.Must(ledger.New(c.source.Genesis, c.source.Scheme)), func() {})
		return blocks, errors.Join(err, blocks.Close())
	}
}

func TestSnapshotOfNewerFormatIsRefused(t *testing.T) {
	fs, openChain := buildPrunedDisk(t)
	for _, height := range testnet.Must(openChain(fs)).ListSnapshots() {
		path := fmt.Sprintf("%s/snapshots/%012d.snapshot", testDirectory, height)
		testnet.Must(0, recordlog.WriteFile(fs, path, recordlog.Format{Name: "marrow-snapshot", Version: 99}, nil))
	}
	if blocks, err := openChain(fs); !errors.Is(err, recordlog.ErrFormatMismatch) || blocks.Tip().Header.Height != longHeight {
		t.Fatalf("tip height is %d with error %v, expected %d and a format mismatch", blocks.Tip().Header.Height, err, longHeight)
	}
}

func TestTemporaryReadErrorAtStartLosesNoBlock(t *testing.T) {
	intact, openChain := buildPrunedDisk(t)
	for _, suffix := range []string{".snapshot", ".journal", ".index"} {
		for _, injected := range []error{syscall.EIO, syscall.ENOMEM} {
			fs, isOpen := intact.CrashClone(vfs.CrashCloneCfg{}), false
			failing := errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				// Opening the store ends with a checkpoint.
				isOpen = isOpen || operation.Kind == errorfs.OpRename
				if isOpen && operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, suffix) {
					return injected
				}
				return nil
			}))
			if _, err := openChain(failing); err != nil && recordlog.IsMediaError(injected) {
				t.Errorf("start with EIO in %s files: %v", suffix, err)
			}
			blocks := testnet.Must(openChain(fs))
			if height := blocks.Tip().Header.Height; height != longHeight || blocks.PrunedHeight() != testPrunedHeight {
				t.Errorf("after %v in %s files, the tip height is %d and the pruned height %d, expected %d and %d",
					injected, suffix, height, blocks.PrunedHeight(), longHeight, testPrunedHeight)
			}
		}
	}
}

package backup

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/node"
	"marlowe.example/marrow/internal/node/nodetest"
	"marlowe.example/marrow/internal/operator/audit"
	"marlowe.example/marrow/internal/replica"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

var prunedGroupCount = flag.Uint64("pruned-groups", 2, "groups that the node prunes during the backups")

const groupSize = 4

// startPayments pays through node 0 until the test ends.
func startPayments(t *testing.T, network *nodetest.Network) {
	key := testnet.Must(network.ReadMemberKeys())[0]
	var payer sync.WaitGroup
	t.Cleanup(payer.Wait)
	payer.Go(func() {
		for requestIndex := 0; t.Context().Err() == nil; requestIndex++ {
			transfers := make([]types.Transfer, 100)
			for index := range transfers {
				from, to := types.Account{Member: "member0", Number: 1}, types.Account{Member: "member1", Number: 1}
				id := fmt.Sprint("load-", requestIndex, "-", index)
				transfers[index] = types.Transfer{ID: id, From: from, To: to, Amount: 1}
			}
			if _, err := network.Clients[0].Pay(t.Context(), key, transfers, nil); err != nil {
				time.Sleep(network.Genesis.SlotDuration()) // The node is not ready yet.
			}
		}
	})
}

// checkBackup requires an undamaged backup whose blocks replay.
func checkBackup(f *fixture, options CreateOptions) *Manifest {
	manifest, err := Create(f.Context(), options)
	if err == nil && (len(manifest.Damage) > 0 || !manifest.HasData) {
		err = fmt.Errorf("HasData is %v and Damage is %q, expected intact data", manifest.HasData, manifest.Damage)
	}
	if err == nil {
		auditor := audit.Auditor{FS: vfs.Default, Genesis: f.home.Genesis, Scheme: bls.NewScheme()}
		_, err = auditor.CheckDirectory(f.Context(), filepath.Join(options.OutputDirectory, blocksDirectory))
	}
	if err != nil {
		f.Errorf("backup %s: %v", options.OutputDirectory, err)
	}
	return manifest
}

func TestBackupsOfAPruningNodeUnderLoad(t *testing.T) {
	t.Parallel()
	network := nodetest.CreateNetwork(t, "9", "1")
	f := &fixture{T: t, home: network.Homes[0], backupDirectory: filepath.Join(t.TempDir(), "backup")}
	for _, h := range network.Homes {
		h.Config.Archive, h.Config.Retention.Duration = t.TempDir(), groupSize*network.Genesis.SlotDuration()
	}
	network.StartNode(t.Context(), t, 1, node.Options{BlockGroupSize: groupSize})
	var store atomic.Pointer[blockstore.Store]
	options := node.Options{BlockGroupSize: groupSize, OnOpen: func(r *replica.Replica) {
		r.Syncer.SnapshotIntervalBlocks = 1
		store.Store(r.Store)
	}}
	ctx, stopNode := context.WithCancel(t.Context())
	waitForExit := network.StartNode(ctx, t, 0, options)
	defer stopNode()
	startPayments(t, network)
	waitForPrunedHeight := func(height uint64) {
		nodetest.WaitUntil(t, func(context.Context) error {
			if opened := store.Load(); opened == nil || opened.PrunedHeight() < height {
				return fmt.Errorf("height %d is not pruned", height)
			}
			return nil
		})
	}
	// The pruned height rises before the files change. Its second rise shows that a file of headers exists.
	waitForPrunedHeight(1)
	waitForPrunedHeight(store.Load().PrunedHeight() + 1)

	// The first backup pauses in its second pass, until the node has pruned the blocks of its capture.
	var isDone atomic.Bool
	var backups sync.WaitGroup
	var slowManifest *Manifest
	backups.Go(func() {
		defer isDone.Store(true)
		slowOptions := f.getCreateOptions()
		pause := sync.OnceFunc(func() {
			waitForPrunedHeight(store.Load().Tip().Header.Height + (*prunedGroupCount-1)*groupSize)
		})
		slowOptions.OnProgress = func(string, int64) {
			if _, err := os.Stat(f.locateBackupFile("data/watermarks")); err == nil {
				pause()
			}
		}
		slowManifest = checkBackup(f, slowOptions)
	})
	backupCount := 0
	for directory := t.TempDir(); !isDone.Load() && !t.Failed(); backupCount++ {
		checkBackup(f, CreateOptions{HomeDirectory: f.home.Directory, OutputDirectory: directory})
		f.requireNoError(os.RemoveAll(directory))
	}
	backups.Wait()
	t.Logf("%d backups beside the slow one, and height %d is pruned", backupCount, store.Load().PrunedHeight())
	stopNode()
	f.requireNoError(waitForExit())
	if prunedHeight := store.Load().PrunedHeight(); t.Failed() || prunedHeight < slowManifest.Height {
		t.Fatalf("the pruned height is %d, expected intact backups, and the slow one's blocks pruned", prunedHeight)
	}
	t.Run("damage is reported", func(t *testing.T) { checkDamageReports(t, f.backupDirectory) })
	t.Run("lost manifests are reported", func(t *testing.T) {
		for _, path := range testnet.Must(filepath.Glob(filepath.Join(f.home.ResolvePath(historyDirectory), "manifest*"))) {
			testnet.Must(0, os.Remove(path))
		}
		manifest := testnet.Must(Create(t.Context(), CreateOptions{HomeDirectory: f.home.Directory, OutputDirectory: t.TempDir()}))
		if gaps := strings.Join(manifest.Gaps, "\n"); !strings.Contains(gaps, "has no manifest") {
			t.Errorf("the gaps are %q, expected the IDs of the pruned blocks", gaps)
		}
	})
}

// checkDamageReports takes backups of damaged copies of the home in directory.
func checkDamageReports(t *testing.T, directory string) {
	for pattern, expectedText := range map[string]string{
		"blocks/blocks/*.headers": "blocks are damaged", "blocks/snapshots/*.snapshot": "the snapshot of height",
		"blocks/blocks/checkpoint": "checkpoint is missing or damaged", "history/*.table": "the history index's file",
	} {
		damagedHome := t.TempDir()
		testnet.Must(0, os.CopyFS(damagedHome, os.DirFS(directory)))
		for _, path := range testnet.Must(filepath.Glob(filepath.Join(damagedHome, "data", pattern))) {
			testnet.Must(0, os.Truncate(path, 100))
		}
		options := CreateOptions{HomeDirectory: damagedHome, OutputDirectory: t.TempDir()}
		manifest := testnet.Must(Create(t.Context(), options))
		if damage := strings.Join(manifest.Damage, "\n"); !strings.Contains(damage, expectedText) {
			t.Errorf("with truncated %s, the damage is %q, expected %q", pattern, damage, expectedText)
		}
	}
}

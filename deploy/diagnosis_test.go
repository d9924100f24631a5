package deploy

import (
	"context"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/node"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/node/nodetest"
	"marlowe.example/marrow/internal/operator/devnet"
	"marlowe.example/marrow/internal/replica"
	"marlowe.example/marrow/internal/testing/lab/inject"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// startPayments pays files of rowCount incompressible transfers through node 0 until the test ends.
func startPayments(t *testing.T, network *nodetest.Network, rowCount int) {
	key := testnet.Must(network.ReadMemberKeys())[0]
	from, to := types.Account{Member: "member0", Number: 1}, types.Account{Member: "member0", Number: 2}
	var payer sync.WaitGroup
	t.Cleanup(payer.Wait)
	payer.Go(func() {
		for ; t.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
			transfers := make([]types.Transfer, rowCount)
			for index := range transfers {
				transfers[index] = types.Transfer{ID: rand.Text(), From: from, To: to, Amount: 1, Memo: rand.Text()}
			}
			_, _ = network.Clients[0].Pay(t.Context(), key, transfers, nil) // The faults make payments fail.
		}
	})
}

func TestSlowDiskIsDiagnosed(t *testing.T) {
	t.Parallel()
	network := nodetest.CreateNetwork(t, "1", "9")
	disk := inject.NewSlowDisk(vfs.Default, func() inject.Limits { return inject.Limits{DiskIOPS: 20} })
	network.StartNode(t.Context(), t, 0, node.Options{FS: disk})
	network.StartNode(t.Context(), t, 1, node.Options{})
	checkDiagnosis(t, network, []string{"MarrowSlowDisk", "MarrowSlowPayments"},
		`WARNING: this node's disk is slow`, `WARNING: payments are slow: .* the longest phase is disk`)
}

func TestMissingValidatorKeyIsDiagnosed(t *testing.T) {
	t.Parallel()
	network := nodetest.CreateNetwork(t, "1")
	network.Homes[0].ValidatorKey = nil
	network.StartNode(t.Context(), t, 0, node.Options{})
	checkDiagnosis(t, network, []string{"MarrowWrongValidatorKey"}, `WARNING: .* validator.key is missing`)
}

func TestUnwritableCheckpointIsDiagnosed(t *testing.T) {
	t.Parallel()
	network := nodetest.CreateNetwork(t, "1")
	checkpoint := network.Homes[0].LocateCheckpoint(inject.NewFillableDisk(vfs.Default, func() bool { return true }))
	network.StartNode(t.Context(), t, 0, node.Options{Checkpoint: checkpoint})
	checkDiagnosis(t, network, []string{"MarrowCheckpointNotSaved"}, `WARNING: the trusted checkpoint cannot be updated.*no space left`)
}

func TestPairWithoutItsSecondHostIsDiagnosed(t *testing.T) {
	t.Parallel()
	spec := testnet.Must(devnet.Spec{ValidatorCount: 1, Pairs: []types.NodeID{0}, Slot: 250 * time.Millisecond}.Complete())
	spec.BasePort = testnet.Must(devnet.FindBasePort(spec.CountPorts()))
	network := nodetest.LoadNetwork(t, testnet.Must(devnet.Create(t.TempDir(), spec)))
	network.StartNode(t.Context(), t, 0, node.Options{})
	checkDiagnosis(t, network, []string{"MarrowPairLacksPartner"}, `lacks its other host`)
}

func TestFullLinkIsDiagnosed(t *testing.T) {
	t.Parallel()
	network, link := nodetest.CreateNetwork(t, "1", "1"), &limitedLink{bytesPerSecond: 50_000}
	for index, h := range network.Homes {
		peer := network.Nodes[1-index]
		h.Config.DialOverrides = map[types.NodeID][]string{peer.Index: {link.startProxy(t, peer.Peer)}}
		network.StartNode(t.Context(), t, index, node.Options{})
	}
	for range 4 {
		startPayments(t, network, 500)
	}
	checkDiagnosis(t, network, []string{"MarrowLinkFull"}, `WARNING: the link to the peers is full`)
}

func TestPausingThirdOfTheStakeIsDiagnosed(t *testing.T) {
	t.Parallel()
	network := nodetest.CreateNetwork(t, "33", "33", "34")
	network.StartNode(t.Context(), t, 0, node.Options{})
	network.StartNode(t.Context(), t, 1, node.Options{})
	network.StartNode(t.Context(), t, 2, node.Options{OnOpen: func(r *replica.Replica) {
		r.Context.RunEvery(3*r.Context.Slot, func() {
			if r.Chain.Registry().Height > 2 {
				time.Sleep(4 * r.Context.Slot)
			}
		})
	}})
	checkDiagnosis(t, network, []string{"MarrowLateStake", "MarrowSlowPayments"},
		`(?m)WARNING: validators with 34% of the stake were late .* those of member2$`, `\n2 +member2 +34.0% +[1-9]`)
}

// startPruningNode runs node 0 with a retention of 8 blocks, and stores its pruned height in prunedHeight.
func startPruningNode(
	ctx context.Context, t *testing.T, network *nodetest.Network, prunedHeight *atomic.Uint64,
) (waitForExit func() error) {
	const retainedBlockCount = 8
	network.Homes[0].Config.Retention.Duration = retainedBlockCount * network.Genesis.SlotDuration()
	options := node.Options{BlockGroupSize: retainedBlockCount, OnOpen: func(r *replica.Replica) {
		r.Syncer.SnapshotIntervalBlocks = 1
		r.Context.RunEvery(r.Context.Slot, func() { prunedHeight.Store(r.Store.PrunedHeight()) })
	}}
	return network.StartNode(ctx, t, 0, options)
}

func TestMissingIDsAreDiagnosed(t *testing.T) {
	t.Parallel()
	network := nodetest.CreateNetwork(t, "1")
	network.Homes[0].Config.Archive = t.TempDir()
	var prunedHeight atomic.Uint64
	ctx, stop := context.WithCancel(t.Context())
	waitForExit := startPruningNode(ctx, t, network, &prunedHeight)
	startPayments(t, network, 1)
	nodetest.WaitUntil(t, func(context.Context) error {
		if prunedHeight.Load() == 0 {
			return errors.New("the node has pruned no block")
		}
		return nil
	})
	stop()
	testnet.Must(0, waitForExit())
	testnet.Must(0, os.RemoveAll(filepath.Join(network.Homes[0].DataDirectory(), home.HistoryDirectory)))
	network.Homes[0].Config.Archive = ""
	startPruningNode(t.Context(), t, network, &prunedHeight)
	checkDiagnosis(t, network, []string{"MarrowIDsMissing", "MarrowNotReady", "MarrowRefusingPayments"},
		`NOT READY: the node lacks the IDs .* \d+ blocks remain`,
		`The IDs of \d+ blocks are missing: .*third of the stake`,
		`WARNING: the node has refused all \d+ submissions .* history_incomplete`)
}

func TestFailingArchiveIsDiagnosed(t *testing.T) {
	t.Parallel()
	network, directory := nodetest.CreateNetwork(t, "1"), filepath.Join(t.TempDir(), "archive")
	testnet.Must(0, os.Mkdir(directory, 0o700))
	network.Homes[0].Config.Archive = directory
	startPruningNode(t.Context(), t, network, new(atomic.Uint64))
	checkDiagnosis(t, network, nil, `The archive has [1-9]`)
	testnet.Must(0, os.Rename(directory, directory+".unmounted"))
	checkDiagnosis(t, network, []string{"MarrowArchiveFailing"}, `The archive is failing: .*archive`)
}

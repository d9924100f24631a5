package outages

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node"
	"marlowe.example/marrow/internal/node/digeststore/postgrestest"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/node/nodetest"
	"marlowe.example/marrow/internal/operator/devnet"
	"marlowe.example/marrow/internal/testing/lab/inject"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

const (
	slot           = 500 * time.Millisecond
	blockGroupSize = 4
	// requestTimeout ends a request to a service that hangs, so that the test repeats its check.
	requestTimeout = 20 * time.Second
)

// nodeService is node 1 of two. Each block needs its signature, and node 0 has enough stake to register it again.
type nodeService struct {
	t       *testing.T
	network *nodetest.Network
	home    *home.Home
	fs      vfs.FS
	current atomic.Pointer[fault]
	// isSupervised restarts the node after a refusal or a loss, as the unit does. Any other exit fails the test.
	isSupervised bool
	exitCount    atomic.Int64
	stopNode     func()

	// applyFault may return nil if the end of the fault is the repair.
	applyFault func(*fault) (repair func())
	// isReported reports whether the node shows a refusal or silence. status is nil if the node does not answer.
	isReported func(_ *fault, status *apitypes.Status) bool
	// checkDependency, unless nil, is a further part of checkRecovery.
	checkDependency func(*apitypes.Status) error
}

func createNetwork(t *testing.T, stakes ...string) *nodetest.Network {
	spec := testnet.Must(devnet.Spec{Stakes: stakes, Slot: slot}.Complete())
	spec.BasePort = testnet.Must(devnet.FindBasePort(spec.CountPorts()))
	return nodetest.LoadNetwork(t, testnet.Must(devnet.Create(t.TempDir(), spec)))
}

func newNodeService(t *testing.T) *nodeService {
	s := &nodeService{t: t, network: createNetwork(t, "3", "2")}
	s.home, s.isReported = s.network.Homes[1], hasStoreWarning
	s.network.StartNode(t.Context(), t, 0, node.Options{BlockGroupSize: blockGroupSize, Logger: slog.New(slog.DiscardHandler)})
	return s
}

func (s *nodeService) start() {
	ctx, cancel := context.WithCancel(s.t.Context())
	options := node.Options{FS: s.fs, BlockGroupSize: blockGroupSize, Logger: slog.New(slog.NewTextHandler(s.t.Output(), nil))}
	var supervisor sync.WaitGroup
	supervisor.Go(func() {
		for isDue := true; isDue; isDue = s.isSupervised && devnet.SleepFor(ctx, slot) {
			err := node.Run(ctx, s.home, options)
			if s.t.Log("the node has returned", err); ctx.Err() == nil {
				f := s.current.Load()
				if s.exitCount.Add(1); !s.isSupervised || f == nil || f.kind == faultSilence || f.kind == faultSlowness {
					s.t.Errorf("the node has exited: %v", err)
				}
			}
		}
	})
	s.stopNode = func() {
		cancel()
		supervisor.Wait()
	}
	s.t.Cleanup(s.stopNode)
}

func (s *nodeService) stop() { s.stopNode() }

func (s *nodeService) injectFault(f *fault) (repair func()) {
	s.exitCount.Store(0)
	s.current.Store(f)
	if repair = s.applyFault(f); repair == nil {
		return func() {}
	}
	return repair
}

func (s *nodeService) checkEffect(ctx context.Context, f *fault) error {
	switch f.kind {
	case faultSlowness:
		return f.checkOperationCount(minSlowOperationCount)
	case faultLoss:
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if status, err := s.network.Clients[1].GetStatus(ctx); !s.isReported(f, status) {
		return fmt.Errorf("the node does not report the %s: its status is %+v, with the error %w", f.kind, status, err)
	}
	return nil
}

func hasStoreWarning(_ *fault, status *apitypes.Status) bool {
	if status == nil {
		return false
	}
	for _, warning := range status.Warnings {
		if warning.Code == apitypes.WarningDigestStoreFailing {
			return true
		}
	}
	return false
}

// isBlocked is the report of a node whose own memory or disk hangs.
func isBlocked(f *fault, status *apitypes.Status) bool {
	return f.operationCount.Load() > 0 && (status == nil || !status.IsReady)
}

func (s *nodeService) checkRecovery(ctx context.Context, id string) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	// The transfer is first, so that the status follows a signature.
	member, c := s.network.Members[1].Name, s.network.Clients[1]
	transfer := types.Transfer{ID: id, From: types.Account{Member: member, Number: 1}, To: types.Account{Member: member, Number: 2}, Amount: 1}
	outcomes, err := c.Execute(ctx, testnet.Must(s.network.ReadMemberKeys())[1], &types.Transaction{
		Member: member, Expiry: time.Now().Add(client.DefaultLifetime), Transfers: []types.Transfer{transfer},
	})
	if err != nil {
		return err
	}
	status, err := c.GetStatus(ctx)
	if err != nil {
		return err
	}
	// Node 0 has tmpfs.
	isPersistent := s.home.Config.GetDigestStoreKind() != apitypes.DigestStoreTmpfs
	switch fencing := status.Fencing; {
	case outcomes[0].Status != types.StatusSettled:
		return fmt.Errorf("the outcome is %+v, expected settled", outcomes[0])
	case !status.IsReady || fencing.Standing != "registered" || fencing.DigestStoreError != "" || (fencing.PersistentStakeRatio > 0) != isPersistent:
		return fmt.Errorf("the node has ready %v and the fencing %+v, expected to be registered with its store", status.IsReady, fencing)
	case s.checkDependency != nil:
		return s.checkDependency(status)
	}
	return nil
}

// checkFiles fails unless expectedCount files or more match pattern.
func checkFiles(pattern string, expectedCount int) error {
	if paths := listPaths(pattern); len(paths) < expectedCount {
		return fmt.Errorf("%d files match %s, expected %d", len(paths), pattern, expectedCount)
	}
	return nil
}

func newNodeWithTmpfsStore(t *testing.T) service {
	s := newNodeService(t)
	digestPath, linkPath := node.DigestPath(s.home), node.GetDigestLinkPath(s.home)
	s.applyFault = func(f *fault) func() {
		switch f.kind {
		case faultRefusal:
			// Other tests share the directory, so only this node's link becomes unusable, without which it creates no entry.
			testnet.Must(0, errors.Join(os.Remove(linkPath), os.Mkdir(linkPath, 0o700), os.Remove(digestPath)))
			return func() { testnet.Must(0, os.Remove(linkPath)) }
		case faultLoss:
			testnet.Must(0, errors.Join(os.Remove(linkPath), os.Remove(digestPath)))
			return nil
		}
		return delayOpenCalls(t, digestPath, f)
	}
	s.isReported = func(f *fault, status *apitypes.Status) bool {
		return hasStoreWarning(f, status) || (f.kind == faultSilence && isBlocked(f, status))
	}
	s.checkDependency = func(*apitypes.Status) error { return checkFiles(digestPath, 1) }
	return s
}

func newNodeWithDirectoryStore(t *testing.T) service {
	directory := t.TempDir()
	s := newNodeService(t)
	s.home.Config.DigestStore = directory
	s.applyFault = func(f *fault) func() {
		switch f.kind {
		case faultRefusal:
			return hidePath(t, directory)
		case faultLoss:
			emptyDirectory(t, directory)
			return nil
		}
		return delayOpenCalls(t, filepath.Join(directory, "*"), f)
	}
	// One file has the store's ID, and one the digest.
	s.checkDependency = func(*apitypes.Status) error { return checkFiles(filepath.Join(directory, "*"), 2) }
	return s
}

func newNodeWithPostgreSQLStore(t *testing.T) service {
	server, passwordPath := postgrestest.StartServer(t), filepath.Join(t.TempDir(), "password")
	testnet.Must(0, os.WriteFile(passwordPath, []byte(postgrestest.Password), 0o600))
	s := newNodeService(t)
	s.home.Config.DigestStore = strings.Replace(server.URL, server.Address, startProxy(t, server.Address, &s.current), 1)
	s.home.Config.DigestStorePasswordFile = passwordPath
	s.applyFault = func(f *fault) func() {
		if f.kind == faultLoss {
			testnet.Must(0, server.Execute("DROP TABLE marrow_digests, marrow_halts"))
		}
		return nil
	}
	s.checkDependency = func(*apitypes.Status) error {
		return server.Execute("DO $$ BEGIN ASSERT (SELECT count(*) FROM marrow_digests) >= 2; END $$")
	}
	return s
}

func newNodeWithArchive(t *testing.T) service {
	directory := t.TempDir()
	s := newNodeService(t)
	s.home.Config.Archive, s.fs = directory, newFaultyFS(directory, &s.current)
	blocksPattern := filepath.Join(directory, "*/v1/blocks/*/*/*")
	expectedBlockCount := blockGroupSize
	s.applyFault = func(f *fault) func() {
		// The archive must regain each block, and get a further group.
		if expectedBlockCount = len(listPaths(blocksPattern)) + blockGroupSize; f.kind == faultLoss {
			emptyDirectory(t, directory)
		}
		return nil
	}
	s.isReported = func(_ *fault, status *apitypes.Status) bool { return status != nil && status.Archive.Error != "" }
	s.checkDependency = func(status *apitypes.Status) error {
		if archive := status.Archive; archive.Error != "" || archive.BlockCount < uint64(expectedBlockCount) {
			return fmt.Errorf("the archive's status is %+v, expected %d blocks and no error", archive, expectedBlockCount)
		}
		return checkFiles(blocksPattern, int(status.Archive.BlockCount))
	}
	return s
}

// A node exits if it cannot write its disk. TestUnitsNeverStopRestarting covers the restarts on which this row rests.
func newNodeWithDisk(t *testing.T) service {
	s := newNodeService(t)
	directory := s.home.DataDirectory()
	isFull := func() bool { return s.current.Load().applyToOperation() }
	s.fs = inject.NewFillableDisk(vfs.Default, isFull)
	s.isSupervised = true
	s.applyFault = func(f *fault) func() {
		if f.kind == faultLoss {
			emptyDirectory(t, directory)
		}
		return nil
	}
	s.isReported = func(f *fault, status *apitypes.Status) bool {
		const minExitCount = 3
		return s.exitCount.Load() >= minExitCount || (f.kind == faultSilence && isBlocked(f, status))
	}
	s.checkDependency = func(*apitypes.Status) error { return checkFiles(filepath.Join(directory, "watermarks*"), 1) }
	return s
}

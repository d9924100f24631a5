package node_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/node/nodetest"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/internal/testing/testnet"
)

// waitForDiagnosis waits until the status of node 0 names cause, and its gauge metric is not 0.
func (n *archivingNetwork) waitForDiagnosis(cause, metric string) {
	nodetest.WaitUntil(n.t, func(ctx context.Context) error {
		status, err := n.Clients[0].GetStatus(ctx)
		if err != nil {
			return err
		}
		if encoded := testnet.Must(json.Marshal(status.HistoryStatus)); !strings.Contains(string(encoded), cause) {
			return fmt.Errorf("status has %s, expected %q", encoded, cause)
		}
		response, err := http.Get(n.Nodes[0].API + "/metrics")
		if err != nil {
			return err
		}
		defer response.Body.Close()
		_, value, exists := strings.Cut(string(testnet.Must(io.ReadAll(response.Body))), "\n"+metric+" ")
		if !exists || strings.HasPrefix(value, "0\n") {
			return fmt.Errorf("metric %s is absent or 0", metric)
		}
		return nil
	})
}

func TestHungArchiveIsReportedAndStopsNeitherPaymentsNorShutdown(t *testing.T) {
	t.Parallel()
	n := &archivingNetwork{Network: nodetest.CreateNetwork(t, "1"), t: t}
	var isHung atomic.Bool
	directory, resumed := t.TempDir(), make(chan struct{})
	defer close(resumed)
	n.Homes[0].Config.Archive = directory
	n.fs = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isHung.Load() && strings.HasPrefix(operation.Path, directory) {
			<-resumed
			return errorfs.ErrInjected
		}
		return nil
	}))
	ctx, stop := context.WithCancel(t.Context())
	waitForExit := n.startNode(ctx, 0)
	n.waitForStoreHeight(0, (*blockstore.Store).PrunedHeight, slices.Max(n.payFile(0, 0)))
	isHung.Store(true)
	n.waitForDiagnosis("does not respond", "marrow_archive_failing")
	n.payFile(0, 1)
	stop()
	testnet.Must(0, waitForExit())
}

func TestIDsThatNoPeerHasAreReported(t *testing.T) {
	t.Parallel()
	n := &archivingNetwork{Network: nodetest.CreateNetwork(t, "1"), t: t}
	n.Homes[0].Config.Archive = t.TempDir()
	ctx, stop := context.WithCancel(t.Context())
	waitForExit := n.startNode(ctx, 0)
	n.waitForStoreHeight(0, (*blockstore.Store).PrunedHeight, slices.Max(n.payFile(0, 0)))
	stop()
	testnet.Must(0, waitForExit())
	testnet.Must(0, os.RemoveAll(filepath.Join(n.Homes[0].DataDirectory(), home.HistoryDirectory)))
	n.Homes[0].Config.Archive = ""
	n.startNode(t.Context(), 0)
	n.waitForDiagnosis("less than a third of the stake", "marrow_missing_id_blocks")
}

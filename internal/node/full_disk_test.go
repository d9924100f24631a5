package node_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/node"
	"marlowe.example/marrow/internal/node/nodetest"
	"marlowe.example/marrow/internal/testing/knownissue"
	"marlowe.example/marrow/internal/testing/lab/inject"
)

func TestNodeWithDefaultSettingsOutlastsAFullDisk(t *testing.T) {
	knownissue.ExpectFailure(t, "A node stops when its disk is full.", "exited: .*no space left", func(t *testing.T) {
		network := nodetest.CreateNetwork(t, "1")
		var isFull atomic.Bool
		waitForExit := network.StartNode(t.Context(), t, 0, node.Options{FS: inject.NewFillableDisk(vfs.Default, isFull.Load)})
		settleTransfer(t, network, 0, "before")
		isFull.Store(true)
		exited := make(chan error, 1)
		go func() { exited <- waitForExit() }()
		select {
		case err := <-exited:
			t.Fatalf("the node exited: %v", err)
		case <-time.After(time.Minute):
		}
	})
}

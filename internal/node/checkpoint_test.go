package node_test

import (
	"context"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/node"
	"marlowe.example/marrow/internal/node/nodetest"
	"marlowe.example/marrow/internal/testing/lab/inject"
)

func TestCheckpointIsSavedSoonAfterItsDirectoryIsRepaired(t *testing.T) {
	t.Parallel()
	network := nodetest.CreateNetwork(t, "1")
	var isFull atomic.Bool
	isFull.Store(true)
	file := network.Homes[0].LocateCheckpoint(inject.NewFillableDisk(vfs.Default, isFull.Load))
	network.StartNode(t.Context(), t, 0, node.Options{Checkpoint: file})
	checkWarning := func(ctx context.Context) error {
		status, err := network.Clients[0].GetStatus(ctx)
		isUnsaved := func(warning apitypes.Warning) bool { return warning.Code == apitypes.WarningCheckpointNotSaved }
		if err == nil && slices.ContainsFunc(status.Warnings, isUnsaved) != isFull.Load() {
			err = fmt.Errorf("the warnings are %v, expected %s: %t", status.Warnings, apitypes.WarningCheckpointNotSaved, isFull.Load())
		}
		return err
	}
	nodetest.WaitUntil(t, checkWarning)
	isFull.Store(false)
	nodetest.WaitUntil(t, checkWarning)
	if checkpoint, err := file.Read(network.Genesis); checkpoint == nil {
		t.Errorf("the checkpoint is missing after the repair: %v", err)
	}
}

func TestDeletedCheckpointIsWrittenAgain(t *testing.T) {
	t.Parallel()
	network := nodetest.CreateNetwork(t, "1")
	file := network.Homes[0].LocateCheckpoint(vfs.Default)
	network.StartNode(t.Context(), t, 0, node.Options{Checkpoint: file})
	checkFile := func(context.Context) error {
		_, err := os.Stat(file.Path)
		return err
	}
	nodetest.WaitUntil(t, checkFile)
	// The first deletion can precede the end of the first write.
	for range 2 {
		if err := os.Remove(file.Path); err != nil {
			t.Fatal(err)
		}
		nodetest.WaitUntil(t, checkFile)
	}
}

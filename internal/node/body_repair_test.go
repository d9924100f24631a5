package node_test

import (
	"context"
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"marlowe.example/marrow/internal/node/nodetest"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/internal/testing/testnet"
)

// Node 0 has pruned a block into its archive. Node 1 has neither a retention nor an archive, and is erased.
func TestNodeWithoutAnArchiveFetchesBodiesFromAPeersArchive(t *testing.T) {
	t.Parallel()
	const slot, groupSize = 50 * time.Millisecond, 8
	n := newNetworkOfTwo(t, slot)
	n.Homes[0].Config.Archive, n.Homes[0].Config.Retention.Duration = t.TempDir(), 2*groupSize*slot
	n.startWithGroupSize(t.Context(), 0, groupSize)
	ctx, stop := context.WithCancel(t.Context())
	waitForExit := n.startWithGroupSize(ctx, 1, groupSize)
	height := slices.Max(n.payFile(0, 0))
	n.waitForStoreHeight(0, (*blockstore.Store).PrunedHeight, height)

	stop()
	testnet.Must(0, errors.Join(waitForExit(), os.RemoveAll(n.Homes[1].DataDirectory())))
	n.startWithGroupSize(t.Context(), 1, groupSize)
	n.waitForStoreHeight(1, getTipHeight, height)
	nodetest.WaitUntil(t, func(context.Context) error {
		_, err := n.stores[1].Load().CheckBlock(height)
		return err
	})
}

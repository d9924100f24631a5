package node

import (
	"time"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/replica/blocksync"
)

// paceSnapshot spreads a snapshot over many slots. All validators write theirs at the
// same height, so at full speed they would all be late together.
// A node that recovers has no block to be late for, and restored peers may wait for its snapshot.
func (n *node) paceSnapshot() {
	if published := n.report.Load(); published == nil || published.status.State == apitypes.StateRecovering {
		return
	}
	time.Sleep(n.replica.Context.Slot / blocksync.SnapshotStepsPerSlot)
	n.loop.yield()
}

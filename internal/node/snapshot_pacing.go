package node

import (
	"time"

	"marlowe.example/marrow/internal/replica/blocksync"
)

// snapshotBytesPerSlot finishes the state of 200,000 transfers/s within its interval.
const snapshotBytesPerSlot = 24 << 20

// paceSnapshot spreads a snapshot over many slots. All validators write theirs at the
// same height, so at full speed they would all be late together.
func (n *node) paceSnapshot() {
	time.Sleep(n.replica.Context.Slot / (snapshotBytesPerSlot / blocksync.SnapshotStepBytes))
	n.loop.yield()
}

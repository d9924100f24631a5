package broadcast

import (
	"testing"
	"time"

	"marlowe.example/marrow/types"
)

// laggingHandler has no capacity for batches.
type laggingHandler struct {
	*testNode
	isCatchingUp bool
	keptCount    int
}

func (h *laggingHandler) HasCapacity(types.NodeID, uint64) bool { return false }

func (h *laggingHandler) IsCatchingUp() bool { return h.isCatchingUp }

func (h *laggingHandler) KeepBatch(types.NodeID, []byte) { h.keptCount++ }

func TestRefusedBatchIsKeptOnlyDuringCatchUp(t *testing.T) {
	network, _, others := startValidators()
	handlers := []*laggingHandler{{testNode: others[1]}, {testNode: others[2], isCatchingUp: true}}
	for _, handler := range handlers {
		NewBatchReceiver(handler.broadcaster.Repairer, handler, handler)
	}
	publishBatch(others[0])
	network.RunFor(time.Second)
	for expectedCount, handler := range handlers {
		if handler.keptCount != expectedCount || len(handler.batches) > 0 {
			t.Errorf("%d batches were kept and %d admitted, expected %d and 0",
				handler.keptCount, len(handler.batches), expectedCount)
		}
	}
}

package broadcast

import (
	"testing"
	"time"

	"marlowe.example/marrow/internal/loop/looptest"
	"marlowe.example/marrow/internal/wire"
)

func TestShardsRestoreSegmentsWithoutRepair(t *testing.T) {
	network, leader, others := startValidators()
	leader.broadcaster.UseErasureCoding = true
	network.Filter = func(message *looptest.Message) bool { return message.Kind != wire.KindSegment }
	for _, node := range others[:5] {
		node.Stop()
	}
	checkStreamArrives(t, network, leader, others[5:], 500*time.Millisecond)
}

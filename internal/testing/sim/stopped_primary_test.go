package sim

import (
	"testing"

	"marlowe.example/marrow/internal/replica/wire"
)

func TestStandbyNamesTheFinalBlockThatItLacks(t *testing.T) {
	t.Parallel()
	s, primaries, standbys := pairedQuorums["only validator"].startPairs(t, 0)
	s.Drop(func(m *Message) bool { return m.Kind.Priority() != wire.PriorityConsensus })
	s.SubmitTransfer()
	s.RunFor(2 * Slot)
	primaries[0].Kill()
	s.RunFor(8 * Slot)
	s.requireWaitingReason(standbys[0], "is final, but")
}

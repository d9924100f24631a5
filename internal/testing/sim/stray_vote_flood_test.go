package sim

import (
	"testing"

	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// The bytes of the flood cost more CPU time than each host has, so the slasher's lanes must share it with blocks.
func TestFloodOfStrayVotesDoesNotDelayBlocksOnSlowCores(t *testing.T) {
	const messageCount, voteCount = 64, 128
	s := startScript(t, Config{Stakes: EqualStakes(4), Byzantine: types.NewBitmap(0), Limits: Limits{CoreCount: 0.02}})
	faulty := s.Hosts[0]
	fields := []any{uint32(voteCount)}
	for range voteCount {
		fields = append(fields, &types.Aggregate{})
	}
	payload := encodeFields(fields...)
	s.runEvery(Slot/2, func() {
		for _, h := range s.Hosts[1:] {
			for range messageCount {
				faulty.Replica().Context.Send(h.Peer(), wire.KindStrayVotes, payload)
			}
		}
	})
	for range 8 {
		s.requireFinalityWithin(finalityTarget)
	}
}

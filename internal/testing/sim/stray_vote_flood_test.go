package sim

import (
	"fmt"
	"testing"
	"time"

	"marlowe.example/marrow/internal/replica/slashing/enforcer"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/storage/voteindex"
	"marlowe.example/marrow/types"
)

// Each host gets other votes, so unpaced copies, vote checks and forwarding would exceed the links.
func TestFloodOfStrayVotesDelaysNoBlockOnNarrowLinks(t *testing.T) {
	const validatorCount, slotCount = 12, 10
	offender := types.NodeID(validatorCount)
	s := startScript(t, Config{
		Stakes: EqualStakes(validatorCount), Byzantine: types.NewBitmap(offender),
		Latency: 15 * time.Millisecond, Limits: Limits{LinkBitsPerSecond: 2e6},
	})
	s.registerValidator(0, 10)
	s.WaitForBlocks(2, s.Hosts...)
	firstHeight, nextRound := s.Height(), uint64(futureRound)
	for slot := range slotCount {
		for _, h := range s.Hosts {
			votes := s.signStrayVotes(offender, nextRound, voteindex.StrayVoteQuota)
			nextRound += voteindex.StrayVoteQuota
			h.Replica().Enforcer.Submit(fmt.Sprint("flood ", slot), votes, nil, func([]enforcer.Verdict) {})
		}
		s.RunFor(Slot)
	}
	if blockCount := s.Height() - firstHeight; blockCount < slotCount-1 {
		t.Errorf("%d slots have %d blocks, expected one per slot", slotCount, blockCount)
	}
	s.ShowVotes(s.Hosts[0], s.Hosts[1], 0, s.signDoubleVoteFrom(2*futureRound, offender))
	s.WaitWithin(penaltyTarget, "penalty", func() bool { return !s.Registry().HasDeposit(offender) })
}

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

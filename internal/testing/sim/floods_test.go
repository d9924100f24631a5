package sim

import (
	"slices"
	"testing"
	"time"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/slashing/enforcer"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/storage/voteindex"
	"marlowe.example/marrow/types"
)

func TestForwardedStrayVotesDoNotDelayEvidence(t *testing.T) {
	t.Parallel()
	const strayKeyCount = voteindex.MaxForwardedVotes / voteindex.StrayVoteQuota
	skewedStakes := slices.Concat(slices.Repeat([]uint64{100_000}, 8), EqualStakes(56))
	for _, test := range []struct {
		name          string
		stakes        []uint64
		strayKeyCount int
	}{
		{"control without stray votes", skewedStakes, 0},
		{"skewed stakes", skewedStakes, strayKeyCount},
		{"equal stakes", EqualStakes(64), strayKeyCount},
	} {
		t.Run(test.name, func(t *testing.T) {
			offender := types.NodeID(len(test.stakes) - 1)
			// The cases do not run in parallel, because each has 64 replicas in memory.
			s := NewScript(t, Config{
				Stakes: test.stakes, Byzantine: types.NewBitmap(offender), UnbondingBlocks: 24, CheckDuration: 1500 * time.Microsecond,
			})
			var strayKeys []types.NodeID
			for range test.strayKeyCount {
				strayKeys = append(strayKeys, s.registerValidator(int(offender), s.Genesis.MinDeposit))
			}
			payoutHeight := s.withdrawDeposit(offender)
			s.WaitForBlocks(1, s.Hosts...)
			for index, h := range s.Hosts {
				var message strayMessage
				for _, key := range strayKeys {
					firstRound := futureRound + uint64(index*voteindex.StrayVoteQuota) + uint64(key)<<32
					message = append(message, s.signStrayVotes(key, firstRound, voteindex.StrayVoteQuota)...)
				}
				s.Hosts[offender].process.sendToNodes(types.NewBitmap(h.Node), wire.KindStrayVotes, codec.Encode(&message))
			}
			s.WaitForBlocks(payoutHeight-types.MaxProtocolVersion().Rules().PayoutDelayBlocks-s.Height(), s.Hosts[10])
			shownAt := s.Elapsed()
			s.ShowEvidence(s.Hosts[10], s.SignDoubleVote(3, offender))
			s.WaitWithin(stepTimeout, "penalty or payout", func() bool { return !s.Registry().HasDeposit(offender) })
			t.Logf("status is %s after %.1f slots", s.Registry().Validators[offender].Status, float64(s.Elapsed()-shownAt)/float64(Slot))
			s.expectEntryCounts(1, 0)
		})
	}
}

func TestHalvesMeetDespiteTheOffendersOwnStrayVotes(t *testing.T) {
	const offender, strayVoteCount = 4, 1500
	s := startScript(t, Config{Stakes: []uint64{1000, 1000, 1000, 1000}, Byzantine: types.NewBitmap(offender), UnbondingBlocks: 4, SnapshotIntervalBlocks: 64})
	for s.Height() < strayVoteCount/2+20 {
		s.WaitForBlocks(20, s.Hosts...)
	}
	s.registerValidator(0, 10)
	s.SubmitOperation(0, &types.Operation{Kind: types.OperationWithdraw, Node: offender})
	s.WaitWithin(stepTimeout, "withdrawal", func() bool { return s.Registry().Validators[offender].Status == ledger.StatusUnbonding })
	// These rounds have certificates and precede the registration, so no quota or conflict applies.
	strayVotes := s.signStrayVotes(offender, 20, strayVoteCount)
	s.submitVotes(s.Hosts[0], strayVotes...)
	s.submitVotes(s.Hosts[1], strayVotes...)
	s.ShowVotes(s.Hosts[0], s.Hosts[1], 0, s.signDoubleVoteFrom(futureRound, offender))
	s.WaitWithin(stepTimeout, "penalty or payout", func() bool { return !s.Registry().HasDeposit(offender) })
	s.expectEntryCounts(1, 0)
}

func TestConflictingVotesInOneRequestConvictDespiteAFullQuota(t *testing.T) {
	s := startScript(t, exitConfig)
	s.submitVotes(s.Hosts[0], s.signStrayVotes(4, futureRound, voteindex.StrayVoteQuota)...)
	s.WaitForBlocks(20, s.Hosts...)
	evidence := s.signDoubleVoteFrom(2*futureRound, 4)
	verdicts := s.submitVotes(s.Hosts[0], evidence.First, evidence.Second)
	s.RunFor(penaltyDeadline)
	if s.Registry().HasDeposit(4) {
		t.Errorf("verdicts are %s and %s and key 4 has its deposit, expected a penalty", verdicts[0].Status, verdicts[1].Status)
	}
}

func TestSyncingNodeDoesNotRejectValidEvidenceAsInvalid(t *testing.T) {
	s := startScript(t, Config{Stakes: EqualStakes(4), Byzantine: types.NewBitmap(4)})
	evidence, h := s.SignDoubleVote(3, s.registerValidator(0, 10)), s.Hosts[1]
	h.Restore(Backup{})
	h.Start()
	var verdicts []enforcer.Verdict
	h.Replica().Enforcer.Submit("test", nil, []types.Evidence{evidence}, func(received []enforcer.Verdict) { verdicts = received })
	s.RunFor(2 * penaltyDeadline)
	if verdicts[0].Status == enforcer.StatusInvalid {
		t.Errorf("verdict is %s (%v) and the chain has %d penalties, expected acceptance or a retryable status", verdicts[0].Status, verdicts[0].Err, len(s.history.penalties))
	}
}

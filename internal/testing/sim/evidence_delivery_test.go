package sim

import (
	"testing"

	"marlowe.example/marrow/internal/replica/slashing/enforcer"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/storage/voteindex"
	"marlowe.example/marrow/internal/testing/knownissue"
	"marlowe.example/marrow/types"
)

// The node accepts its input while it is cut off, so that no peer gets a copy with the answer.
func TestNodeBehindItsCheckpointDeliversWhatItHolds(t *testing.T) {
	for name, voteCount := range map[string]int{"both votes": 2, "one vote": 1} {
		t.Run(name, func(t *testing.T) {
			const offender = 4
			s := startScript(t, Config{Stakes: []uint64{1000, 1000, 1000, 100, 100}, Byzantine: types.NewBitmap(offender)})
			restored := s.Hosts[3]
			backup := restored.TakeBackup()
			s.waitForEraEndingProposal(1)
			s.WaitForBlocks(6, s.Hosts...)
			heal := s.Isolate(restored)
			restored.Restore(backup)
			restored.Start()
			s.Drop(func(m *Message) bool {
				return m.From == restored && (m.Kind == wire.KindSyncRequest || m.Kind == wire.KindSnapshotRequest)
			})
			offense := s.signDoubleVoteFrom(futureRound, offender)
			votes := []types.Aggregate{offense.First, offense.Second}
			s.submitVotes(restored, votes[:voteCount]...)
			if voteCount < len(votes) {
				s.submitVotes(s.Hosts[0], votes[voteCount:]...)
			}
			heal()
			s.WaitWithin(penaltyTarget, "penalty", func() bool { return !s.Registry().HasDeposit(offender) })
			if restored.Replica().Trust.FindCheckpointAhead() == nil {
				t.Error("the restored node has reached its checkpoint, expected it to be behind")
			}
		})
	}
}

func TestNodeDialsAllWhileVotesAreOverdue(t *testing.T) {
	s := newSparseScript(t)
	holder, offender := s.findLeastConnected(), s.Hosts[0].Node
	// No block records the vote beyond the quota.
	s.submitVotes(holder, s.signStrayVotes(offender, futureRound, voteindex.StrayVoteQuota+1)...)
	s.WaitWithin(4*Slot, "connections to all nodes", func() bool { return len(holder.Replica().Peers.ListConnected()) == len(s.Hosts)-1 })
}

func TestEvidenceAfterTheLastApprovalStopsThePayout(t *testing.T) {
	knownissue.ExpectFailure(t, "Late votes can miss the payout", "the offender was paid out", func(t *testing.T) {
		const offender = 4
		s := startScript(t, exitConfig)
		payoutHeight := s.withdrawDeposit(offender)
		s.WaitForBlocks(payoutHeight-1-s.Height(), s.Hosts...)
		undo := s.DropFinalizingVotes()
		s.RunFor(2 * Slot)
		offense := s.signDoubleVoteFrom(futureRound, offender)
		if verdict := s.submitVotes(s.Hosts[0], offense.First, offense.Second)[1]; verdict.Status != enforcer.StatusUndecided {
			t.Fatalf("verdict is %+v, expected status %q", verdict, enforcer.StatusUndecided)
		}
		undo()
		if s.RunFor(penaltyDeadline); len(s.history.penalties) == 0 {
			t.Error("the offender was paid out")
		}
	})
}

package consensus_test

import (
	"math"
	"slices"
	"testing"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/consensus/protocol"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/storage/voteindex"
	"marlowe.example/marrow/internal/testing/sim"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

type lateVoteList []types.Aggregate

func (l *lateVoteList) Code(c *codec.Coder) {
	codec.Slice(c, (*[]types.Aggregate)(l), types.MaxLateVotesPerBlock)
}

// Copies of a certificate would fill the section, and cost the late voters their rewards.
func TestLeaderAcceptsLateVotesOnlyFromTheirCollector(t *testing.T) {
	s := sim.NewScript(t, sim.Config{Stakes: sim.EqualStakes(7)})
	s.RunFor(sim.ReactionTime)
	leader := s.FindLeader(s.Hosts[0].View())
	parent := leader.Replica().Chain.Finality()
	sender := s.ListOthers(leader, s.FindLeader(parent.LastLink().View()))[0]
	copies := lateVoteList(slices.Repeat(parent.Certificates[:1], types.MaxLateVotesPerBlock))
	s.Deliver(sender, wire.KindLateVotes, &copies, leader)
	s.WaitForBlocks(1, leader)
	for index, participation := range leader.Replica().Chain.Registry().Participation {
		if expected := parent.Header.Height + 1; participation.LastVoteHeight != expected {
			t.Errorf("last recorded vote of validator %d is at height %d, expected %d", index, participation.LastVoteHeight, expected)
		}
	}
}

// Rule 15.
func TestLeaderIndexesVotesThatFormNoCertificate(t *testing.T) {
	expectIndexedVote(t, sim.NewScript(t, sim.Config{Stakes: sim.EqualStakes(7)}))
}

// expectIndexedVote lets only one validator's votes reach the current view's leader.
func expectIndexedVote(t *testing.T, s *sim.Script) {
	t.Helper()
	view := s.Hosts[0].View()
	leader := s.FindLeader(view)
	voter := s.ListOthers(leader)[0]
	s.Drop(func(m *sim.Message) bool {
		var shares protocol.Shares
		return m.Kind == wire.KindShares && m.From != voter && codec.Decode(m.Payload, &shares) == nil && shares.Vote != nil
	})
	link := s.WaitForProof(view, sim.StepPermitJ).Permit.Link
	s.WaitForView(view+3, leader)
	logged, _, err := leader.Replica().Enforcer.Votes().ReadVotes(0, math.MaxInt)
	if !slices.ContainsFunc(testnet.Must(logged, err), func(votes voteindex.LoggedVotes) bool { return votes.Link == link && votes.Signers.Has(voter.Node) }) {
		t.Errorf("the vote log lacks the vote of validator %d for %v", voter.Node, link)
	}
}

// A leader of two views in a row collects the votes for one link twice.
func TestLeaderIndexesVotesOfACollectionThatItRepeats(t *testing.T) {
	s := sim.NewScript(t, sim.Config{})
	view := s.Hosts[0].View()
	for s.FindLeader(view) != s.FindLeader(view+1) {
		view++
	}
	s.WaitForView(view, s.Hosts...)
	expectIndexedVote(t, s)
}

func TestSmallValidatorEarnsItsRewardWithOneVote(t *testing.T) {
	stakes := slices.Concat([]uint64{9000, 9000}, slices.Repeat([]uint64{20}, 31), []uint64{10})
	s := sim.NewScript(t, sim.Config{Stakes: stakes})
	smallest, justifyingCount := s.Hosts[len(s.Hosts)-1], 0
	s.WaitForBlocks(2, s.Hosts...)
	s.Drop(func(m *sim.Message) bool {
		var shares protocol.Shares
		if m.From == smallest && m.Kind == wire.KindShares && codec.Decode(m.Payload, &shares) == nil {
			if shares.Vote != nil && !shares.Vote.Link.IsFinalizing() {
				justifyingCount++
			}
		}
		return false
	})
	for range 4 {
		s.WaitForBlocks(1, smallest)
		registry := smallest.Replica().Chain.Registry()
		height := registry.Participation[smallest.Node].LastVoteHeight
		if height != registry.Height || justifyingCount > 0 {
			t.Fatalf("block %d records a vote at height %d after %d votes for J, expected its own height and none",
				registry.Height, height, justifyingCount)
		}
	}
}

package enforcer

import (
	"fmt"
	"slices"
	"testing"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/loop/looptest"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/storage/voteindex"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// filterStrayVotes drops forwarded votes, and empties each copy request, so that it is
// acknowledged without delivering a vote.
func filterStrayVotes(message *looptest.Message) bool {
	if message.Kind == wire.KindVoteCheckRequest {
		const requestIDBytes = 8
		var request voteCheckRequest
		testnet.Must(0, codec.Decode(message.Payload[requestIDBytes:], &request))
		if len(request) > 0 && request[0].Link == (types.Link{}) {
			message.Payload = slices.Concat(message.Payload[:requestIDBytes], codec.Encode(new(voteCheckRequest)))
		}
	}
	return message.Kind != wire.KindStrayVotes
}

func (c *cluster) signHarmlessVotes(count int, signer types.NodeID) (votes []types.Aggregate) {
	for round := uint64(1 << 30); len(votes) < count; round++ {
		votes = append(votes, c.signVote(round, round+1, signer)...)
	}
	return votes
}

// fillPeerQuotas uses up the peers' quota of key at every node, and leaves no backlog.
func (c *cluster) fillPeerQuotas(key types.NodeID) {
	votes := c.signHarmlessVotes(voteindex.StrayVoteQuota, key)
	for _, node := range c.nodes {
		node.handleStrayVotes(wire.Peer{Node: key}, new(strayMessage(votes)))
	}
	c.runViews(6)
}

func TestRepeatOfARefusedVoteIsRefusedOrQueued(t *testing.T) {
	const offender = 15
	c := newCluster(t, 16)
	c.fillPeerQuotas(offender)
	c.floodNode(0, offender, "test")
	c.floodNode(14, offender, "test")
	c.runViews(6)
	c.network.Filter = filterStrayVotes
	for index, id := range []int{0, 14} {
		half := c.signVote(5000+uint64(index), 6000, offender)
		c.requireStatus(StatusQuotaExceeded, id, half)
		c.requireStatus(StatusQuotaExceeded, id, half)
		if verdict := c.submitAs("second client", id, half)[0]; verdict.Status != StatusStored {
			t.Fatalf("verdict is %+v, expected status %q", verdict, StatusStored)
		}
		c.simulatePowerLoss(types.NodeID(id))
	}
	c.network.Filter = nil
	c.runViews(6)
	c.requirePenalties(offender)
}

func TestRepeatOfAStoredVoteUsesNoQuota(t *testing.T) {
	c := newCluster(t, 4)
	votes := c.signHarmlessVotes(voteindex.StrayVoteQuota, 3)
	for _, viewCount := range []int{0, 5, 0} {
		c.requireStatus(StatusStored, 0, votes)
		c.runViews(viewCount)
	}
	if count := len(c.nodes[0].Pending().StrayVotes); count != 0 {
		t.Errorf("%d recorded votes wait for a block again, expected 0", count)
	}
}

func TestRepeatOfACertificateIsNotQueued(t *testing.T) {
	c := newCluster(t, 4)
	certificate := c.SignVotes(c.signVote(5000, 6000, 0)[0].Link, 0, 1, 2)
	c.nodes[0].ObserveVerified(certificate)
	c.requireStatus(StatusStored, 0, []types.Aggregate{certificate})
	if count := len(c.nodes[0].Pending().StrayVotes); count != 0 {
		t.Errorf("%d votes wait for a block, expected 0", count)
	}
}

func TestCopyBeyondThePeerQuotaSurvivesARestore(t *testing.T) {
	const offender = 15
	for _, harmlessCount := range []int{0, types.MaxStrayVotesPerBlock} {
		for _, isSecondRestored := range []bool{false, true} {
			t.Run(fmt.Sprint("harmless votes ", harmlessCount, ", second node restored ", isSecondRestored), func(t *testing.T) {
				c := newCluster(t, 16)
				c.fillPeerQuotas(offender)
				// Only the copy delivers the vote, as if its recipient did not lead in time.
				c.network.Filter = func(message *looptest.Message) bool { return message.Kind != wire.KindStrayVotes }
				harmless := c.signHarmlessVotes(voteindex.StrayVoteQuota+harmlessCount, offender)[voteindex.StrayVoteQuota:]
				c.requireStatus(StatusStored, 0, append(harmless, c.signVote(5000, 6000, offender)...))
				c.eraseDisk(0)
				c.runViews(1)
				if c.submitAs("test", 14, c.signVote(5001, 6000, offender)); isSecondRestored {
					c.eraseDisk(14)
				}
				c.network.Filter = nil
				c.runViews(8)
				c.requirePenalties(offender)
			})
		}
	}
}

func TestPeerThatLacksASignerAcknowledgesNoCopy(t *testing.T) {
	const added = 4
	c := newCluster(t, added)
	c.nodes[0].HandleFinalized(c.AppendBlock(c.SignOperation(3, 1, c.NewRegistration("join", 5_00))))
	var verdicts []Verdict
	collectVerdicts := func(received []Verdict) { verdicts = append(verdicts, received...) }
	c.nodes[0].Submit("test", c.signVote(5000, 6000, added), nil, collectVerdicts)
	c.runForSlots(4)
	c.nodes[0].Submit("test", nil, []types.Evidence{c.SignDoubleVote(1000, added)}, collectVerdicts)
	c.runForSlots(4)
	if len(verdicts) != 2 || verdicts[0].Status != StatusUnreplicated || verdicts[1].Status != StatusUnreplicated {
		t.Errorf("verdicts are %+v, expected status %q twice", verdicts, StatusUnreplicated)
	}
}

func TestLastVoteOfAFullRequestIsCopied(t *testing.T) {
	c := newCluster(t, 16)
	c.runViews(1)
	var votes []types.Aggregate
	for signer := types.NodeID(12); len(votes) < voteindex.MaxForwardedVotes; signer++ {
		votes = append(votes, c.signHarmlessVotes(voteindex.StrayVoteQuota, signer)...)
	}
	c.network.Filter = func(message *looptest.Message) bool { return message.Kind != wire.KindStrayVotes }
	if verdict := c.submitAs("test", 0, votes)[len(votes)-1]; verdict.Status != StatusStored {
		t.Fatalf("verdict is %+v, expected status %q", verdict, StatusStored)
	}
	c.eraseDisk(0)
	c.network.Filter = nil
	last := votes[len(votes)-1].Link
	last.Target.Hash[0]++
	c.submitAs("test", 11, []types.Aggregate{c.SignVotes(last, 15)})
	c.runViews(8)
	c.requirePenalties(15)
}

func TestCopyIsRecordedAfterItsSenderIsRestored(t *testing.T) {
	const offender = 15
	for _, hasPermit := range []bool{false, true} {
		t.Run(fmt.Sprint("link with a permit ", hasPermit), func(t *testing.T) {
			c := newCluster(t, 16)
			c.fillPeerQuotas(offender)
			half := c.signVote(5000, 6000, offender)
			for _, node := range c.nodes {
				if hasPermit {
					node.ObserveVerified(c.SignVotes(half[0].Link, listRange(0, 12)...))
				}
			}
			c.network.Filter = func(message *looptest.Message) bool { return message.Kind != wire.KindStrayVotes }
			c.requireStatus(StatusStored, 0, half)
			c.eraseDisk(0)
			c.network.Filter = nil
			c.runViews(8)
			if !slices.ContainsFunc(c.Blocks, func(finalized *ledger.Finalized) bool {
				return slices.ContainsFunc(finalized.Block.Votes.StrayVotes, func(votes types.Aggregate) bool { return votes.Signature == half[0].Signature })
			}) {
				t.Error("no block records the copied vote")
			}
		})
	}
}

package enforcer

import (
	"fmt"
	"slices"
	"testing"
	"time"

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

// Finality needs the disks of a quorum, of which a restore of less than two thirds leaves one.
func TestAnswerNeedsTheDisksOfAQuorum(t *testing.T) {
	const offender = 15
	for reachableCount, expected := range map[types.NodeID]Status{10: StatusUnreplicated, 11: StatusStored} {
		c := newCluster(t, 16)
		c.network.Filter = func(message *looptest.Message) bool { return message.To.Node < reachableCount }
		if verdict := c.submitAs("test", 0, c.signVote(5000, 6000, offender))[0]; verdict.Status != expected {
			t.Errorf("verdict with %d of 16 validators is %+v, expected status %q", reachableCount, verdict, expected)
		}
	}
}

func TestAnswerSurvivesAPowerLossOfTheOnlyHolderThatIsNotRestored(t *testing.T) {
	const offender, intactNode = 15, 10
	for _, expected := range []Status{StatusStored, StatusConvicted} {
		t.Run(string(expected), func(t *testing.T) {
			c := newCluster(t, 16)
			c.network.Filter = func(message *looptest.Message) bool { return message.To.Node <= intactNode }
			// The copy waits behind these for its signature check.
			for _, node := range c.nodes[1:] {
				node.copiedVotes.budget.Charge(0, time.Minute)
			}
			if expected == StatusStored {
				c.requireStatus(expected, 0, c.signVote(5000, 6000, offender))
			} else {
				c.requireStatus(expected, 0, nil, c.SignDoubleVote(6000, offender))
			}
			c.simulatePowerLoss(intactNode)
			for id := range types.NodeID(intactNode) {
				c.eraseDisk(id)
			}
			c.network.Filter = nil
			// Once the holder has led, a block has the vote, and the holder's disk is not needed either.
			c.runViews(intactNode)
			c.eraseDisk(intactNode)
			c.submitAs("test", 14, c.signVote(5001, 6000, offender))
			c.runViews(3)
			c.requirePenalties(offender)
		})
	}
}

func TestFinalizedBlockReplacesTheCopies(t *testing.T) {
	c := newCluster(t, 16)
	c.runViews(1)
	c.network.Filter = func(message *looptest.Message) bool { return message.Kind != wire.KindVoteCheckResponse }
	var verdicts []Verdict
	c.runView(func() {
		c.nodes[0].Submit("test", c.signVote(5000, 6000, 15), []types.Evidence{c.SignDoubleVote(1000, 14)},
			func(received []Verdict) { verdicts = received })
	})
	if verdicts != nil {
		t.Fatalf("verdicts are %+v before any block or acknowledgement, expected none", verdicts)
	}
	c.runViews(1)
	c.network.RunFor(2 * c.network.JobDuration)
	if len(verdicts) != 2 || verdicts[0].Status != StatusStored || verdicts[1].Status != StatusConvicted {
		t.Fatalf("verdicts are %+v, expected %q and %q", verdicts, StatusStored, StatusConvicted)
	}
}

func TestForgedCopyIsNotProposedAndLeavesTheLog(t *testing.T) {
	c := newCluster(t, 4)
	forged := c.signVote(5000, 6000, 3)[0]
	forged.Signers = types.NewBitmap(2)
	votes := slices.Repeat([]types.Aggregate{forged}, 3*maxBatchSubmissions)
	c.nodes[0].serveCopyRequest(wire.Peer{Node: 3}, forged.Signers, votes, func(codec.Value) {})
	c.runForSlots(3)
	if _, strayVotes := c.nodes[0].SelectForBlock(c.Ledger.Registry()); len(strayVotes) > 0 {
		t.Errorf("block has stray votes %v, expected none", strayVotes)
	}
	if count := c.nodes[0].checkLog.recordCount; count != 0 {
		t.Errorf("recordCount is %d, expected 0", count)
	}
}

package enforcer

import (
	"slices"
	"testing"
	"time"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/loop/looptest"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/storage/voteindex"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// floodNode shows a node a whole quota of harmless votes of key from each of clients.
func (c *cluster) floodNode(id int, key types.NodeID, clients ...string) {
	for index, client := range clients {
		var votes []types.Aggregate
		for round := uint64(1<<20 + (id*len(clients)+index)*voteindex.StrayVoteQuota); len(votes) < voteindex.StrayVoteQuota; round++ {
			votes = append(votes, c.signVote(round, round+1, key)...)
		}
		c.nodes[id].Submit(client, votes, nil, func([]Verdict) {})
	}
}

func TestHalvesMeetDespiteAFloodAtEveryNode(t *testing.T) {
	t.Parallel()
	t.Run("with copies", func(t *testing.T) { testHalvesBehindFloods(t, nil) })
	// The copies that precede an answer must not be all that brings the halves together.
	t.Run("without copies", func(t *testing.T) { testHalvesBehindFloods(t, filterStrayVotes) })
}

func testHalvesBehindFloods(t *testing.T, filterDuringSubmission func(*looptest.Message) bool) {
	t.Parallel()
	const offender = 15
	for _, fault := range []string{"none", "power loss", "lost messages"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 16)
			for id := range c.nodes {
				c.floodNode(id, offender, "a", "b", "c", "d", "e")
			}
			c.runForSlots(4)
			c.network.Filter = filterDuringSubmission
			c.requireStatus(StatusStored, 0, c.signVote(5000, 6000, offender))
			c.requireStatus(StatusStored, 14, c.signVote(5001, 6000, offender))
			c.network.Filter = nil
			switch fault {
			case "power loss":
				c.simulatePowerLoss(0)
				c.simulatePowerLoss(14)
			case "lost messages":
				c.network.Filter = func(message *looptest.Message) bool { return message.Kind != wire.KindVoteCheckRequest }
				c.runViews(5)
				c.network.Filter = func(*looptest.Message) bool { return true }
			}
			c.runViews(6)
			c.requirePenalties(offender)
		})
	}
}

func TestForgedVoteInAVoteCheckConvictsNobody(t *testing.T) {
	c := newCluster(t, 4)
	offense := types.Evidence{First: c.signVote(5000, 6000, 1)[0], Second: c.signVote(5001, 6000, 1)[0]}
	c.requireStatus(StatusStored, 0, []types.Aggregate{offense.First})
	offense.Second.Signature = offense.First.Signature
	c.nodes[0].serveVoteCheck(wire.Peer{Node: 3}, &voteCheckRequest{offense.Second}, func(codec.Value) {})
	c.runViews(4)
	c.requirePenalties()
	if !c.nodes[0].isBlocked(sender{node: 3}) {
		t.Error("the sender of the forged vote is not blocked")
	}
}

func TestRefusedVoteConvictsWithALaterVoteOfItsRequest(t *testing.T) {
	c := newCluster(t, 4)
	c.floodNode(0, 3, "test")
	c.nodes[0].ObserveVerified(c.signVote(999, 1000, 1)[0])
	c.requireStatus(StatusQuotaExceeded, 0, c.signVote(900, 2000, 3))
	c.requireStatus(StatusConvicted, 0, slices.Concat(c.signVote(900, 2000, 3), c.signVote(901, 1000, 3)))
}

func TestFalseClaimOfABroadcastCannotSaveAPayout(t *testing.T) {
	c := newCluster(t, 48)
	c.withdrawDeposits(1, 47)
	c.censors = types.NewBitmap(listRange(1, 6)...)
	// Submit would copy the evidence to a quorum.
	c.nodes[0].ObserveEvidence([]types.Evidence{c.SignDoubleVote(1000, 47)})
	c.runForSlots(1)
	c.nodes[0].handleEvidence(wire.Peer{Node: 47}, &evidenceMessage{offered: types.NewBitmap(47), isBroadcast: true})
	c.runViews(7)
	c.requirePenalties(47)
}

func TestUnknownSignerIsRetryableWhileTheNodeIsBehind(t *testing.T) {
	for _, clockOffset := range []time.Duration{0, -time.Hour} {
		c := newCluster(t, 4)
		c.nodes[0].process.ClockOffset = clockOffset
		votes := c.signVote(1, 2, 3)
		votes[0].Signers = types.NewBitmap(4)
		c.runForSlots(3)
		var status Status
		c.nodes[0].Submit("test", votes, nil, func(verdicts []Verdict) { status = verdicts[0].Status })
		if c.runForSlots(catchUpSlots + 1); status != StatusNotReady {
			t.Fatalf("status with a clock offset of %v is %q, expected %q", clockOffset, status, StatusNotReady)
		}
	}
}

func TestUnknownSignerIsRetryableWhileASlowClockHidesTheAgeOfTheTip(t *testing.T) {
	for name, setUpNode := range map[string]func(c *cluster){
		"syncing":       func(c *cluster) { c.nodes[0].process.IsUnsynced = true },
		"peer is ahead": func(c *cluster) { c.nodes[1].process.Height = 100 },
		"halted":        func(c *cluster) { c.nodes[0].Halt() },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 4)
			c.nodes[0].process.ClockOffset = -time.Hour
			setUpNode(c)
			votes := c.signVote(1, 2, 3)
			votes[0].Signers = types.NewBitmap(4)
			var status Status
			c.nodes[0].Submit("test", votes, nil, func(verdicts []Verdict) { status = verdicts[0].Status })
			if c.runViews(catchUpSlots + 1); status != StatusNotReady {
				t.Fatalf("status is %q, expected %q", status, StatusNotReady)
			}
		})
	}
}

func TestSyncingNodeWithASlowClockIsDetached(t *testing.T) {
	c := newCluster(t, 4)
	c.nodes[0].process.ClockOffset, c.nodes[0].process.IsUnsynced, c.nodes[1].process.Height = -time.Hour, true, 100
	if c.runViews(1); !c.nodes[0].isDetached() {
		t.Error("isDetached is false at height 1 with a peer at height 100, expected true")
	}
}

func TestForgedStrayVoteIsNotProposed(t *testing.T) {
	c := newCluster(t, 4)
	forged := c.signVote(5000, 6000, 3)[0]
	forged.Signers = types.NewBitmap(2)
	c.nodes[0].handleStrayVotes(wire.Peer{Node: 3}, &strayMessage{forged})
	c.runForSlots(1)
	if _, strayVotes := c.nodes[0].SelectForBlock(c.Ledger.Registry()); len(strayVotes) > 0 {
		t.Errorf("block has stray votes %v, expected none", strayVotes)
	}
}

func TestCensorsCannotReleaseAReplacedKey(t *testing.T) {
	const replaced, successor = 47, 48
	c := newCluster(t, successor)
	operation := c.NewRegistration("replace", 0)
	operation.Kind, operation.Node = types.OperationReplaceVoteKey, replaced
	c.AppendBlock(c.SignOperation(replaced, 1, operation))
	finalized := c.AppendBlock(c.SignTransaction(c.TransportKeys[successor], types.Transaction{
		Member: testnet.FormatMemberName(replaced), Expiry: c.ComputeExpiry(2), Operation: types.NewActivation(successor, 0),
	}))
	for c.Tip.Header.Height+2 < c.Ledger.Registry().Validators[replaced].ReleaseHeight {
		finalized = c.AppendBlock()
	}
	c.publishBlock(finalized)
	c.censors = types.NewBitmap(listRange(1, 6)...)
	c.requireStatus(StatusConvicted, 0, nil, c.SignDoubleVote(1000, replaced))
	c.runViews(7)
	c.requireStatus(StatusNoDeposit, 0, nil, c.SignDoubleVote(1000, replaced), c.SignDoubleVote(1000, successor))
	c.requirePenalties(successor)
}

// The deadline of 6 slots must also cover views that fail.
func TestHalvesBehindAFloodArePenalizedWithinThreeViews(t *testing.T) {
	const offender = 15
	c := newCluster(t, 16)
	c.network.Filter = filterStrayVotes
	c.floodNode(0, offender, "a", "b", "c", "d", "e")
	c.floodNode(14, offender, "a", "b", "c", "d", "e")
	c.runForSlots(4)
	c.requireStatus(StatusStored, 0, c.signVote(5000, 6000, offender))
	c.requireStatus(StatusStored, 14, c.signVote(5001, 6000, offender))
	c.network.Filter = nil
	c.runViews(3)
	c.requirePenalties(offender)
}

// queueingPeers finds a queue on the link, so the vote checks of each block stay at their first step. The cap has that effect among 640 peers.
type queueingPeers struct{ Peers }

func (queueingPeers) MeasureLinkQueueing(maxQueueing time.Duration, done func(time.Duration)) {
	done(maxQueueing)
}

// Node 0 reconnects, so it and node 14 owe each other all their overdue votes again. Both halves are beyond the quota.
func TestHalvesMeetAfterAReconnectionBehindAFlood(t *testing.T) {
	t.Parallel()
	const offender = 15
	c, holders := newCluster(t, 16), []int{0, 14}
	flood := slices.Collect(slices.Chunk(c.signHarmlessVotes(4*voteindex.MaxForwardedVotes, offender), voteindex.MaxForwardedVotes))
	for index, votes := range flood {
		c.nodes[holders[index%2]].Submit("test", votes, nil, func([]Verdict) {})
	}
	c.runViews(8)
	for index, id := range holders {
		c.floodNode(id, offender, "test")
		c.requireStatus(StatusQuotaExceeded, id, c.signVote(5000+uint64(index), 6000, offender))
		c.nodes[id].peers = queueingPeers{c.nodes[id].peers}
	}
	clear(c.nodes[0].voteChecks.cursors)
	delete(c.nodes[14].voteChecks.cursors, c.nodes[0].process.Peer)
	c.runViews(6)
	c.requirePenalties(offender)
}

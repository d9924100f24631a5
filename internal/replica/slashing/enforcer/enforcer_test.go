package enforcer

import (
	"math"
	"slices"
	"testing"
	"time"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/loop/looptest"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/storage/voteindex"
	"marlowe.example/marrow/types"
)

// Every input path feeds the slasher, also with unknown hashes. The
// other half exists only inside a certificate that a block records.
func TestEveryInputPathLeadsToAPenalty(t *testing.T) {
	c := newCluster(t, 16)
	c.runViews(2)
	c.simulatePowerLoss(0)
	c.runView(func() {
		c.nodes[0].ObserveVerified(c.signVote(0, math.MaxUint64, 11)[0])
		c.nodes[9].ObserveUnverified(wire.Peer{Node: 1}, c.signVote(0, 4, 12)[0])
		c.requireStatus(StatusConvicted, 0, c.signVote(0, 9, 13))
		c.requireStatus(StatusConvicted, 10, nil, c.SignDoubleVote(1<<50, 14))
	})
	c.runViews(1)
	c.requirePenalties(11, 12, 13, 14)
}

func TestHalvesShownToDifferentNodesMeet(t *testing.T) {
	for name, viewsBetween := range map[string]int{"at once": 0, "one view apart": 1, "after the first is recorded": 4} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 16)
			c.requireStatus(StatusStored, 0, c.signVote(1000, 2000, 15))
			c.simulatePowerLoss(0)
			c.runViews(viewsBetween)
			c.runView(func() { c.nodes[14].Submit("test", c.signVote(1001, 1002, 15), nil, func([]Verdict) {}) })
			c.runViews(2)
			c.requirePenalties(15)
		})
	}
}

// Counterexample 16, with the cheater's quota full at every node but the two that
// hold a half.
func TestFullQuotasAtLeadersHideNoOffense(t *testing.T) {
	c := newCluster(t, 16)
	// Until the quotas are full, each vote stays at the node that it is shown to.
	c.network.Filter = filterStrayVotes
	c.requireStatus(StatusStored, 0, c.signVote(5000, 6000, 15))
	c.requireStatus(StatusStored, 14, c.signVote(5001, 6000, 15))
	var harmless []types.Aggregate
	for round := range uint64(voteindex.StrayVoteQuota) {
		harmless = append(harmless, c.signVote(1000+round, 1001+round, 15)...)
	}
	for id := 1; id < 14; id++ {
		c.requireStatus(StatusStored, id, harmless)
		c.requireStatus(StatusQuotaExceeded, id, c.signVote(2000, 2001, 15))
	}
	c.network.Filter = nil
	c.runViews(4)
	c.requirePenalties(15)
}

func TestRecordedStrayVoteIsNoLongerForwarded(t *testing.T) {
	c := newCluster(t, 8)
	c.requireStatus(StatusStored, 0, c.signVote(1000, 1001, 7))
	c.runViews(2)
	c.messageCount = 0
	c.runViews(8)
	recordedCount := 0
	for _, finalized := range c.Blocks {
		recordedCount += len(finalized.Block.Votes.StrayVotes)
	}
	if recordedCount != 1 || c.messageCount != 0 {
		t.Fatalf("vote was recorded %d times, and %d messages followed; expected 1 and 0", recordedCount, c.messageCount)
	}
	c.requirePenalties()
}

// The inputs include a signer index that no validator has.
func TestInvalidInputConvictsNobody(t *testing.T) {
	c := newCluster(t, 4)
	offense := c.SignDoubleVote(1000, 1)
	link := offense.Second.Link
	for _, signature := range []types.Multisignature{
		c.SignMessage(link.ApprovalMessage(c.GenesisHash), 1),
		c.SignMessage(link.VoteMessage(types.Hash{9}), 1),
		{Signers: types.NewBitmap(1, 2), Signature: offense.Second.Signature},
		{Signers: types.NewBitmap(1, types.MaxValidators-1), Signature: offense.Second.Signature},
		{},
	} {
		invalid := types.Aggregate{Link: link, Multisignature: signature}
		c.requireStatus(StatusInvalid, 0, []types.Aggregate{invalid}, types.Evidence{First: offense.First, Second: invalid})
	}
	c.requireStatus(StatusInvalid, 0, c.signVote(5, 5, 1),
		types.Evidence{First: offense.First, Second: offense.First}, types.Evidence{First: offense.First, Second: c.SignVotes(link, 2)})
	c.runViews(5)
	c.requirePenalties()
}

func TestRepeatedEvidenceNeedsNoSignatureCheck(t *testing.T) {
	c := newCluster(t, 8)
	offense := c.SignDoubleVote(1000, 7)
	c.requireStatus(StatusConvicted, 0, nil, offense)
	c.simulatePowerLoss(0)
	for _, expected := range []Status{StatusConvicted, StatusNoDeposit} {
		c.requireStatus(expected, 0, c.signVote(1, 2, 7), offense, types.Evidence{First: offense.Second, Second: offense.First}, c.SignDoubleVote(9, 7))
		c.runViews(3)
	}
	if count := c.nodes[0].scheme.checkCount; count != 0 {
		t.Fatalf("repeats cost %d signature checks, expected 0", count)
	}
	c.requirePenalties(7)
}

func TestQueuedDuplicatesAreVerifiedOnce(t *testing.T) {
	c := newCluster(t, 4)
	c.requireStatus(StatusConvicted, 0, nil, slices.Repeat([]types.Evidence{c.SignDoubleVote(1000, 2), c.SignDoubleVote(1000, 3)}, 400)...)
	if count := c.nodes[0].scheme.checkCount; count != 4 {
		t.Fatalf("two distinct records cost %d signature checks, expected 4", count)
	}
}

// The answer costs one copy per validator. After that, each holder offers the evidence to a few peers only.
func TestStallCausesNoBroadcast(t *testing.T) {
	const validatorCount, slotCount = 200, 5
	c := newCluster(t, validatorCount)
	c.requireStatus(StatusConvicted, 0, nil, c.SignDoubleVote(1000, 3))
	if c.messageCount > 3*validatorCount {
		t.Fatalf("the answer took %d messages, expected at most 3 per validator", c.messageCount)
	}
	sentCounts := make([]int, validatorCount)
	c.network.Filter = func(message *looptest.Message) bool {
		sentCounts[message.From.Node]++
		return true
	}
	c.runForSlots(slotCount)
	if count := slices.Max(sentCounts); count == 0 || count > slotCount*gossipFanOut {
		t.Fatalf("a node sent %d messages, expected some but at most %d per slot", count, gossipFanOut)
	}
}

func TestFloodIsRateLimitedAndDelaysNoOtherSender(t *testing.T) {
	c := newCluster(t, 4)
	c.network.JobDuration = 2 * maxBatchSubmissions * maxCheckCost
	invalid := c.SignDoubleVote(1000, 1)
	invalid.Second.Signature = invalid.First.Signature
	c.nodes[0].Submit("flood", nil, slices.Repeat([]types.Evidence{invalid}, maxQueuedPerSender), func([]Verdict) {})
	c.nodes[0].Submit("flood", nil, slices.Repeat([]types.Evidence{invalid}, maxBatchSubmissions), func([]Verdict) {})
	var overflow Status
	c.nodes[0].Submit("flood", nil, []types.Evidence{invalid}, func(verdicts []Verdict) { overflow = verdicts[0].Status })
	c.runForSlots(10)
	c.requireStatus(StatusConvicted, 0, nil, c.SignDoubleVote(1000, 2))
	used, limit := time.Duration(c.nodes[0].scheme.checkCount)*maxCheckCost, (cpuBurst+c.network.Elapsed())/defaultCPUDivisor+2*c.network.JobDuration
	if used > limit || overflow != StatusBusy {
		t.Fatalf("verification used %v and overflow got %q, expected at most %v and %q", used, overflow, limit, StatusBusy)
	}
}

func TestCensoringLeadersCannotPayOutAnOffender(t *testing.T) {
	const blocksAfterDeadline = 11
	c := newCluster(t, 48)
	c.withdrawDeposits(blocksAfterDeadline, 46, 47)
	c.censors = types.NewBitmap(listRange(1, 15)...)
	c.requireStatus(StatusConvicted, 0, nil, c.SignDoubleVote(1000, 47))
	c.runViews(15 + blocksAfterDeadline)
	c.requirePenalties(47)
	if c.refusedCount == 0 || c.Ledger.Registry().HasDeposit(46) {
		t.Fatalf("%d blocks were refused, expected some, and expected the payout of validator 46", c.refusedCount)
	}
}

// Evidence shown during a halt outlives the node that took it.
func TestEvidenceShownDuringAHaltLandsFirst(t *testing.T) {
	c := newCluster(t, 16)
	c.withdrawDeposits(0, 15)
	c.requireStatus(StatusConvicted, 0, nil, c.SignDoubleVote(1000, 15))
	c.runForSlots(4)
	c.nodes[0].process.Stop()
	c.runViews(1)
	c.requirePenalties(15)
}

// Counterexample 14.
func TestBlockProposedAgainIsAlwaysAllowed(t *testing.T) {
	c := newCluster(t, 4)
	locked := c.AppendBlockAt(1, []types.Evidence{c.SignDoubleVote(1000, 3)})
	c.requireStatus(StatusConvicted, 0, nil, c.SignDoubleVote(1000, 2))
	c.runForSlots(overdueSlots)
	for viewOffset, expected := range []bool{false, true} {
		c.nodes[0].HandleView(locked.Block.Header.View+types.View(viewOffset), 1, 2)
		if c.nodes[0].AllowBlock(locked.Block, locked.Result, 1) != expected {
			t.Fatalf("%d views after its proposal, AllowBlock is not %v", viewOffset, expected)
		}
	}
}

func TestPayoutOfAnOffenderIsRefusedAtOnce(t *testing.T) {
	c := newCluster(t, 4)
	c.withdrawDeposits(0, 3)
	c.runView(func() { c.requireStatus(StatusConvicted, 0, nil, c.SignDoubleVote(1000, 3)) })
	c.runViews(1)
	c.requirePenalties(3)
}

// Counterexample 15: 150 offenders are due together, and their
// records do not merge.
func TestOverfullPoolNeitherDeadlocksNorPaysOut(t *testing.T) {
	c, offenders := newCluster(t, 160), listRange(10, 160)
	c.withdrawDeposits(0, offenders...)
	c.nodes = c.nodes[:10]
	var evidence []types.Evidence
	for _, offender := range offenders {
		evidence = append(evidence, c.SignDoubleVote(1000+uint64(offender), offender))
	}
	c.requireStatus(StatusConvicted, 0, nil, evidence...)
	c.runForSlots(8)
	c.runViews(2)
	c.requirePenalties(offenders...)
}

// A bad release: 150 of 640 keys equivocate, amid 6,000 valid and 6,000 invalid records.
func TestBadReleaseIsPenalizedWithoutAllToAllTraffic(t *testing.T) {
	for name, scenario := range map[string]struct{ roundCount, receiverCount, viewCount int }{
		"same links at all nodes":    {1, 640, 2},
		"distinct links at 64 nodes": {6000, 64, 3},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, offenders := newCluster(t, 640), listRange(490, 640)
			c.runView(func() {
				for index := range 6000 {
					valid := c.SignDoubleVote(uint64(1000+index%scenario.roundCount), offenders[index%len(offenders)])
					invalid, nonOffenders := valid, types.NewBitmap(types.NodeID(index%490))
					invalid.First.Signers, invalid.Second.Signers = nonOffenders, nonOffenders
					c.nodes[index%scenario.receiverCount*640/scenario.receiverCount].Submit("test", nil, []types.Evidence{invalid, valid}, func([]Verdict) {})
				}
			})
			c.runViews(scenario.viewCount - 1)
			c.requirePenalties(offenders...)
			c.runViews(2)
			t.Logf("%d messages", c.messageCount)
			if c.refusedCount > 0 || c.messageCount > 20*640 {
				t.Fatalf("%d blocks were refused and %d messages sent, expected 0 and at most 20 per node", c.refusedCount, c.messageCount)
			}
		})
	}
}

func FuzzPeerMessages(f *testing.F) {
	offense := newCluster(f, 4).SignDoubleVote(1000, 3)
	f.Add(codec.Encode(&evidenceMessage{offered: types.NewBitmap(2), requested: types.NewBitmap(3), records: []types.Evidence{offense}}))
	f.Add(codec.Encode(&strayMessage{offense.First, offense.Second}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		c := newCluster(t, 4)
		for _, kind := range []wire.Kind{wire.KindEvidence, wire.KindStrayVotes} {
			_ = c.nodes[0].ctx.Dispatch(c.nodes[1].process.Peer, kind, payload)
		}
		// runViews fails the test if a leader builds an invalid block.
		c.runViews(3)
	})
}

func BenchmarkObserveKnownVotes(b *testing.B) {
	c := newCluster(b, 640)
	c.runViews(2)
	certificate := c.Blocks[1].Block.Votes.Certificates[0]
	b.ReportAllocs()
	for b.Loop() {
		c.nodes[0].ObserveUnverified(wire.Peer{Node: 1}, certificate)
	}
}

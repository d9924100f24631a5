package pacemaker

import (
	"slices"
	"testing"
	"time"

	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/replica/consensus/consensustest"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/tuning"
	"marlowe.example/marrow/types"
)

const (
	slot     = 2 * time.Second
	stepTime = 10 * time.Millisecond
)

// script is an active validator among ten, with a failure detector that the test sets.
type script struct {
	*consensustest.Fixture
	*Pacemaker
	t             *testing.T
	now           time.Duration
	health        map[types.NodeID]peers.Health
	failureCounts map[types.NodeID]int
	isCongested   bool
	silence       time.Duration
	// The validators below siteSize are at another site, whose probes are open since siteProbedAt.
	siteSize     types.NodeID
	siteProbedAt time.Duration
}

func newScript(t *testing.T) *script {
	s := &script{Fixture: consensustest.New(10), t: t, health: map[types.NodeID]peers.Health{}}
	s.Pacemaker, s.failureCounts = New(&tuning.NewDefaults(slot).Views, s), map[types.NodeID]int{}
	s.enterViewOf(0)
	return s
}

func (s *script) GetDutyHealth(node types.NodeID, _ peers.Duty) peers.Health {
	if s.failureCounts[node] > 0 {
		return max(s.health[node], peers.Slow)
	}
	return s.health[node]
}

func (s *script) GetHealth(node types.NodeID) peers.Health          { return s.health[node] }
func (s *script) CountFailures(node types.NodeID, _ peers.Duty) int { return s.failureCounts[node] }
func (s *script) RecordFailure(node types.NodeID, _ peers.Duty)     { s.failureCounts[node]++ }
func (s *script) RecordSuccess(node types.NodeID, _ peers.Duty)     { delete(s.failureCounts, node) }

func (s *script) HasAnsweredSince(types.NodeID, time.Duration) bool { return s.silence == 0 }

func (s *script) GetSilence(node types.NodeID) time.Duration {
	if node > 0 && node < s.siteSize && s.siteProbedAt > 0 {
		return s.now - s.siteProbedAt
	}
	return s.silence
}

func (s *script) GetLandmark(node types.NodeID) (peers.Landmark, bool) {
	if node < s.siteSize {
		return 1, true
	}
	return 2, true
}

func (s *script) SampleSite(types.NodeID, int) []types.NodeID { return []types.NodeID{1, 2} }
func (s *script) IsWideArea() bool                            { return s.siteSize > 0 }
func (s *script) TypicalRoundTrip() time.Duration             { return 0 }
func (s *script) IsCongested() bool                           { return s.isCongested }
func (s *script) ListByStake() []types.NodeID                 { return peers.SortByStake(s.Set) }

func (s *script) ListValidators(worst peers.Health) types.Bitmap {
	return types.NewBitmap(slices.DeleteFunc(s.ListByStake(), func(node types.NodeID) bool { return s.health[node] > worst })...)
}

// enterViewOf enters leader's next view, whose seal is expected in one slot.
func (s *script) enterViewOf(leader types.NodeID) {
	turn := s.NewTurn(s.view.View + 2)
	for turn.Leader != leader {
		turn = s.NewTurn(turn.View + 1)
	}
	turn.SealAt = s.now + slot
	s.EnterView(s.now, turn)
}

// streamFor lets the leader make progress for duration.
func (s *script) streamFor(duration time.Duration) {
	s.t.Helper()
	for end := s.now + duration; s.now < end; {
		s.now += stepTime
		if s.RecordProgress(s.now, s.view.View); s.Advance(Input{Now: s.now}).Sign {
			s.t.Fatalf("timed out at %v: %s", s.now, s.DescribeTimeout())
		}
	}
}

func (s *script) expectTimeoutAfter(expected time.Duration) {
	s.t.Helper()
	startedAt := s.now
	for actions := s.Advance(Input{Now: s.now}); !actions.Sign; actions = s.Advance(Input{Now: s.now}) {
		s.now = actions.AdvanceBy
	}
	if s.now-startedAt != expected {
		s.t.Fatalf("timed out after %v, expected %v: %s", s.now-startedAt, expected, s.DescribeTimeout())
	}
}

func TestViewWaitsForASlowSignerThatEveryPermitNeeds(t *testing.T) {
	s := newScript(t)
	s.streamFor(slot)
	s.RecordProposal(s.now, s.view.View)
	in := Input{Now: s.now + 5*slot, IsProposalExecuted: true, NeedsSlowSigner: true}
	if s.Advance(in).Sign {
		t.Fatalf("timed out within 5 slots: %s", s.DescribeTimeout())
	}
	if in.Now += 2 * slot; !s.Advance(in).Sign {
		t.Error("no timeout within 7 slots")
	}
}

func TestTimeoutDelays(t *testing.T) {
	for name, test := range map[string]struct {
		prepare  func(*script)
		expected time.Duration
	}{
		"silent_leader": {func(*script) {}, slot / 4},
		"down_leader":   {func(s *script) { s.health[0] = peers.Down }, 0},
		"leader_behind": {func(s *script) { s.health[0] = peers.Behind }, 0},
		"slow_leader":   {func(s *script) { s.health[0] = peers.Slow }, 0},
		"refused_block": {func(s *script) { s.ReportLeader(s.view.View, ReasonRefused, "invalid") }, 0},
		"other_view":    {func(s *script) { s.ReportLeader(s.view.View+1, ReasonRefused, "") }, slot / 4},
		"never_sealed":  {func(s *script) { s.streamFor(slot*3/2 - stepTime) }, stepTime},
		"slow_near_the_seal": {func(s *script) {
			s.streamFor(slot * 7 / 8)
			s.health[0] = peers.Slow
		}, slot / 4},
		"silent_at_the_seal":     {func(s *script) { s.streamFor(slot) }, slot / 4},
		"probed_before_the_view": {func(s *script) { s.silence = slot / 4 }, 0},
		"slow_during_a_stall": {func(s *script) {
			s.now, s.health[0] = 3*slot, peers.Slow
			s.enterViewOf(0)
		}, slot / 4},
		"slow_after_an_outage": {func(s *script) {
			s.now, s.health[0], s.history.scale = 3*slot, peers.Slow, s.tuning.MaxScale
			s.enterViewOf(0)
		}, 0},
		"suspended_once_during_a_stall": {func(s *script) {
			s.now, s.failureCounts[0] = 3*slot, 1
			s.enterViewOf(0)
		}, slot / 4},
		"silent_after_the_seal": {func(s *script) {
			s.streamFor(slot)
			s.RecordProposal(s.now, s.view.View)
		}, slot / 2},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			test.prepare(s)
			s.expectTimeoutAfter(test.expected)
		})
	}
}

func TestLimitsGrowOncePerLateLeaderAndFallWithFinality(t *testing.T) {
	s := newScript(t)
	s.now = 3 * slot
	for index, leader := range []types.NodeID{0, 0, 1, 2} {
		s.enterViewOf(leader)
		s.expectTimeoutAfter([]time.Duration{500, 750, 750, 1125}[index] * time.Millisecond)
	}
	for range 2 {
		s.enterViewOf(3)
		s.RecordFinality(s.now)
	}
	s.enterViewOf(3)
	s.expectTimeoutAfter(slot / 4)
}

func TestSlowViewChangeRaisesTheLimitsAndStopsOptionalOnes(t *testing.T) {
	s := newScript(t)
	s.health[0], s.health[1] = peers.Down, peers.Down
	s.expectTimeoutAfter(0)
	s.now, s.silence = slot/2, slot/2
	s.enterViewOf(1)
	s.ReportLeader(s.view.View, ReasonOmitsBatches, "too few batches")
	s.expectTimeoutAfter(3 * slot / 4)
}

// enterView enters view, whose seal is expected in one slot.
func (s *script) enterView(view types.View) {
	turn := s.NewTurn(view)
	turn.SealAt = s.now + slot
	s.EnterView(s.now, turn)
}

func TestEarlyTimeoutsExemptEveryFourthViewOnceTheBudgetIsSpent(t *testing.T) {
	for reason, trigger := range map[Reason]func(*script){
		ReasonSlow:         func(s *script) { s.health[s.view.Leader] = peers.Slow },
		ReasonOmitsBatches: func(s *script) { s.ReportLeader(s.view.View, ReasonOmitsBatches, "") },
		ReasonNoQuorum:     func(s *script) { s.RecordProposal(s.now-slot/2, s.view.View) },
	} {
		s, sparedViews := newScript(t), []types.View{}
		for view := types.View(101); view <= 120; view++ {
			s.enterView(view)
			s.history.scale = s.tuning.MaxScale
			clear(s.failureCounts)
			if trigger(s); !s.Advance(Input{Now: s.now, IsProposalOutdated: reason == ReasonNoQuorum}).Sign {
				sparedViews = append(sparedViews, view)
			} else if s.view.timeout.reason != reason {
				t.Fatalf("view %d ended because %v, expected %v", view, s.view.timeout.reason, reason)
			}
			if view == 112 {
				s.RecordFinality(s.now)
			}
		}
		if expected := []types.View{108, 112, 120}; !slices.Equal(sparedViews, expected) {
			t.Errorf("%v: views %v kept their limits, expected %v", reason, sparedViews, expected)
		}
	}
}

// Wrong verdicts on all leaders must leave one of them its full limits, wherever the first verdict falls.
func TestOptionalViewChangesBetweenTwoBlocksAreLimited(t *testing.T) {
	const maxConsecutiveCount, viewCount = 8, 64
	for firstView := types.View(100); firstView < 116; firstView++ {
		s, consecutiveCount := newScript(t), 0
		for view := firstView; view < firstView+viewCount; view++ {
			s.enterView(view)
			s.history.scale, s.health[s.view.Leader] = s.tuning.MaxScale, peers.Slow
			if !s.Advance(Input{Now: s.now}).Sign {
				consecutiveCount = 0
			} else if consecutiveCount++; consecutiveCount > maxConsecutiveCount {
				t.Fatalf("%d views up to %d have ended early, expected at most %d", consecutiveCount, view, maxConsecutiveCount)
			}
		}
	}
}

func TestOnlyALeaderThatAnswersProbesIsBlamedForItsView(t *testing.T) {
	s := newScript(t)
	s.expectTimeoutAfter(slot / 4)
	s.enterViewOf(1)
	s.health[1] = peers.Down
	s.ReportLeader(s.view.View, ReasonRefused, "invalid")
	s.expectTimeoutAfter(0)
	s.enterViewOf(0)
	if s.expectTimeoutAfter(0); s.failureCounts[0] != 1 || s.failureCounts[1] != 0 {
		t.Errorf("failure counts are %v, expected one of validator 0", s.failureCounts)
	}
	s.RecordFinality(s.now)
	if s.enterViewOf(2); len(s.failureCounts) > 0 {
		t.Errorf("failure counts after the leader's block are %v, expected none", s.failureCounts)
	}
}

func TestCongestionRaisesTheLimitsAndAddsNoWork(t *testing.T) {
	s := newScript(t)
	s.isCongested, s.health[0] = true, peers.Slow
	for _, limit := range []time.Duration{500, 750, 1125} {
		s.ReportLeader(s.view.View, ReasonOmitsBatches, "too few batches")
		s.expectTimeoutAfter(limit * time.Millisecond)
		s.enterViewOf(0)
	}
	if len(s.failureCounts) > 0 {
		t.Errorf("failure counts are %v, expected none", s.failureCounts)
	}
	s.health[0], s.silence = peers.Down, 2*slot
	s.expectTimeoutAfter(0)
	if probes := s.Advance(Input{Now: s.now + 4*slot}).Probes; len(probes) > 0 {
		t.Errorf("probed %v during a congested view change, expected none", probes)
	}
}

func TestOutageDoesNotPostponeTheVerdictOnAFailedLeader(t *testing.T) {
	s := newScript(t)
	s.history.scale = s.tuning.MaxScale
	s.streamFor(slot / 2)
	s.now += s.tuning.LeaderProbeDelay
	if probes := s.Advance(Input{Now: s.now}).Probes; !slices.Contains(probes, 0) {
		t.Fatalf("probed %v, expected the silent leader", probes)
	}
	s.health[0], s.silence = peers.Down, slot/4
	s.expectTimeoutAfter(0)
}

func TestTimeoutGoesToTheNextLiveLeaderAndThenToEveryone(t *testing.T) {
	s := newScript(t)
	leaders := s.listLeaders(s.view.View + 1)
	s.health[leaders[0]], s.health[leaders[1]] = peers.Down, peers.Down
	s.ReportLeader(s.view.View, ReasonRefused, "invalid")
	s.expectTimeoutAfter(0)
	s.HandleSignature(s.view.View, &bls.Share{})
	var reached types.Bitmap
	for sendCount := range 5 {
		actions := s.Advance(Input{Now: s.now})
		if sendCount == 0 && !slices.Equal(actions.Recipients, leaders[2:3]) {
			t.Errorf("the first recipients are %v, expected the third of leaders %v", actions.Recipients, leaders)
		}
		s.now, reached = actions.AdvanceBy, reached.Union(types.NewBitmap(actions.Recipients...))
	}
	if reached.Count() != 10 {
		t.Errorf("five sends reached %d of 10 validators", reached.Count())
	}
}

func TestLagExtendsTheLimitsUpToACap(t *testing.T) {
	for lag, expected := range map[time.Duration]time.Duration{slot / 100: slot / 4, slot / 25: slot / 2, slot: slot * 3 / 4} {
		s := newScript(t)
		s.Advance(Input{Lag: lag})
		s.expectTimeoutAfter(expected)
	}
}

func TestRepeatsToOneRecipientAreSpacedByTheValidatorCount(t *testing.T) {
	s := newScript(t)
	s.tuning.TimeoutSpacing = slot / time.Duration(len(s.Set.Validators()))
	s.expectTimeoutAfter(slot / 4)
	s.HandleSignature(s.view.View, new(bls.Share))
	sendCounts := map[types.NodeID]int{}
	for end := s.now + slot*3/2; s.now < end; s.now += stepTime {
		for _, node := range s.Advance(Input{Now: s.now}).Recipients {
			sendCounts[node]++
		}
	}
	if nextLeader := s.view.FindLeader(s.view.View + 1); sendCounts[nextLeader] != 2 || len(sendCounts) != 10 {
		t.Errorf("sent %v in 1.5 slots, expected 2 to leader %d and at least 1 to all", sendCounts, nextLeader)
	}
}

func TestSilentLeaderDoesNotRaiseTheLimits(t *testing.T) {
	s := newScript(t)
	s.history.recordMeasurement(2)
	s.isCongested, s.health[0], s.silence = true, peers.Down, slot/2
	for range 3 {
		s.expectTimeoutAfter(0)
		s.enterViewOf(0)
	}
	if s.history.scale != 2 {
		t.Errorf("the scale is %v, expected 2", s.history.scale)
	}
}

func TestProbeRoundSlowsDownWithoutAQuorum(t *testing.T) {
	s := newScript(t)
	s.tuning.ProbeBatchSize, s.tuning.IsolatedProbeBatchSize = 4, 1
	s.expectTimeoutAfter(slot / 4)
	for _, expected := range []int{4, 1, 1} {
		s.now += s.tuning.StallDuration
		probes := s.Advance(Input{Now: s.now}).Probes
		if len(probes) != expected {
			t.Fatalf("probed %v, expected %d validators", probes, expected)
		}
		for _, node := range probes {
			s.health[node] = peers.Down
		}
	}
}

// Only repeated early timeouts can keep a slow network from finalizing.
func TestEarlierOutdatedProposalsOfAnOutageSpendNoBudget(t *testing.T) {
	s := newScript(t)
	for view := types.View(101); view <= 112; view++ {
		s.enterView(view)
		s.history.scale = s.tuning.MaxScale
		s.RecordProposal(s.now-slot/2, view)
		isOutdated := view <= 106 || view == 112
		if hasTimedOut := s.Advance(Input{Now: s.now, IsProposalOutdated: isOutdated}).Sign; hasTimedOut != isOutdated {
			t.Errorf("view %d timed out after half a slot: %t, expected %t", view, hasTimedOut, isOutdated)
		}
	}
}

func TestOutdatedProposalGetsScaledLimitsOnlyInSomeViewsOrUnderCongestion(t *testing.T) {
	for _, test := range []struct {
		view                                   types.View
		isOutdated, isCongested, expectTimeout bool
	}{{5, true, false, true}, {5, false, false, false}, {5, true, true, false}, {8, true, false, false}} {
		s := newScript(t)
		turn := s.NewTurn(test.view)
		turn.SealAt = slot
		s.EnterView(0, turn)
		s.history.scale, s.history.earlyTimeoutCount = s.tuning.MaxScale, s.tuning.MaxEarlyTimeouts
		s.isCongested = test.isCongested
		s.RecordProposal(0, test.view)
		isEarly := s.Advance(Input{Now: slot/2 - stepTime, IsProposalOutdated: test.isOutdated}).Sign
		if hasTimedOut := s.Advance(Input{Now: slot / 2, IsProposalOutdated: test.isOutdated}).Sign; isEarly || hasTimedOut != test.expectTimeout {
			t.Errorf("%+v: timed out before half a slot: %t, and then: %t", test, isEarly, hasTimedOut)
		}
	}
}

func TestLeaderThatMayLackAPermitGetsASlotAndIsNotBlamed(t *testing.T) {
	s := newScript(t)
	for range 3 {
		startedAt := s.now
		for !s.Advance(Input{Now: s.now, MayLackPermit: true}).Sign {
			s.now += stepTime
		}
		if s.now-startedAt != slot {
			t.Fatalf("timed out after %v, expected %v: %s", s.now-startedAt, slot, s.DescribeTimeout())
		}
		s.enterViewOf(0)
	}
	if len(s.failureCounts) > 0 {
		t.Errorf("failure counts are %v, expected none", s.failureCounts)
	}
}

func TestLimitsStartWhenALeaderStopsWaitingForAPermit(t *testing.T) {
	s := newScript(t)
	s.view.SealAt = 0
	s.now = slot - stepTime
	s.Advance(Input{Now: s.now, MayLackPermit: true})
	s.RecordProposal(s.now, s.view.View)
	s.expectTimeoutAfter(slot / 2)
}

func TestOnlyASilentSiteShortensTheWaitForAProposal(t *testing.T) {
	s := newScript(t)
	s.siteSize = 3
	s.streamFor(slot)
	s.expectTimeoutAfter(slot / 4) // The leader may be busy, because its site answers.

	s.RecordFinality(s.now)
	s.enterViewOf(0)
	clear(s.failureCounts)
	s.history = history{scale: 1, measuredScale: 1}
	s.streamFor(slot)
	s.siteProbedAt = s.now + s.tuning.SiteCheckMargin
	s.expectTimeoutAfter(2 * s.tuning.SiteCheckMargin)
	s.HandleSignature(s.view.View, new(bls.Share))
	// The next leader is at that site too, and the others have just been probed.
	s.silence, s.siteSize = stepTime, max(s.siteSize, s.view.FindLeader(s.view.View+1)+1)
	if recipients := s.Advance(Input{Now: s.now}).Recipients; slices.Max(recipients) < s.siteSize {
		t.Errorf("the timeout goes to %v, expected a validator of another site", recipients)
	}
	s.enterViewOf(1)
	s.silence, s.siteSize, s.siteProbedAt = 0, 3, 0
	s.expectTimeoutAfter(0)
	s.enterViewOf(5)
	s.streamFor(slot)
}

func TestOutageDoesNotProlongTheWaitForSignatures(t *testing.T) {
	for _, isExecuted := range []bool{false, true} {
		s := newScript(t)
		s.history.scale = s.tuning.MaxScale
		s.RecordProposal(0, s.view.View)
		isEarly := s.Advance(Input{Now: 3*slot/4 - stepTime, IsProposalExecuted: isExecuted}).Sign
		hasTimedOut := s.Advance(Input{Now: 3 * slot / 4, IsProposalExecuted: isExecuted}).Sign
		if isEarly || hasTimedOut != isExecuted {
			t.Errorf("executed %t: timed out before 3/4 slot: %t, and then: %t", isExecuted, isEarly, hasTimedOut)
		}
	}
}

func TestQuickPermitCorrectsTheMeasurementOfASlowViewChange(t *testing.T) {
	s := newScript(t)
	s.history.recordMeasurement(s.tuning.MaxMeasuredScale)
	s.RecordProposal(0, s.view.View)
	if s.Advance(Input{Now: 3 * slot / 4, IsProposalExecuted: true}).Sign {
		t.Fatal("timed out early, although the last view change was slow")
	}
	s.RecordPermit(stepTime, s.view.View)
	if !s.Advance(Input{Now: 3*slot/4 + stepTime, IsProposalExecuted: true}).Sign {
		t.Error("no timeout 3/4 slot after a permit that took 10 ms")
	}
}

// The view change waits for a validator that restarts, which looks like a slow network.
func TestShortHaltDoesNotProlongTheNextView(t *testing.T) {
	s := newScript(t)
	s.expectTimeoutAfter(slot / 4)
	s.health[9] = peers.Down
	s.HandleSignature(s.view.View, new(bls.Share))
	s.Advance(Input{Now: s.now})
	s.now, s.health[9] = s.now+slot, peers.Healthy
	s.enterViewOf(1)
	s.RecordProposal(s.now, s.view.View)
	if !s.Advance(Input{Now: s.now + 3*slot/4, IsProposalExecuted: true}).Sign {
		t.Error("no timeout 3/4 slot after the proposal")
	}
}

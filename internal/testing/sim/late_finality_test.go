package sim

import (
	"bytes"
	"testing"
	"time"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/testing/knownissue"
	"marlowe.example/marrow/types"
)

const overloadIssue = "Validators that lack CPU time miss the deadlines."

// An outage has raised the timeouts. The restarted validator skips two views. The others must not wait
// through both, although the faulty validator answers probes and could approve.
func TestFinalityResumesWithinOneEpochAfterAnOutage(t *testing.T) {
	s := startScript(t, Config{Stakes: []uint64{30, 30, 30, 10}, Byzantine: types.NewBitmap(0)})
	faulty := s.Hosts[0]
	faulty.Behavior = Withhold
	faulty.process.adversary.withheldFrom, faulty.process.adversary.withheldKinds = nil, kindSet{wire.KindShares: true}
	s.restartAfterOutages(s.Hosts[3], finalityTarget)
}

// The outage has used up the optional view changes. The quorum needs the restarted validator, because another is down.
func TestSkippedViewsEndAtOnceAfterManyFailedViews(t *testing.T) {
	s := startScript(t, Config{})
	s.Hosts[0].Kill()
	s.restartAfterOutages(s.Hosts[3], 2*Slot)
}

// restartAfterOutages repeats the outage, because the gap depends on the leaders of the skipped views.
func (s *Script) restartAfterOutages(restarted *Host, maxGap time.Duration) {
	s.t.Helper()
	for range 16 {
		undo := s.DropKinds(wire.KindShares)
		s.RunFor(30 * Slot)
		s.WaitForView(restarted.View()+1, s.listHosts((*Host).IsRunning)...)
		undo()
		restarted.Kill()
		restarted.Start()
		s.requireFinalityWithin(maxGap)
	}
}

// The leader answers probes and streams its block, but is too slow to seal it. The draw gives it four views in a row.
func TestLateLeaderCostsAtMostTwoConsecutiveViews(t *testing.T) {
	const viewCount = 4
	s := startScript(t, Config{})
	_, late, _ := s.waitForLeaders(func(leader, _ *Host) bool {
		offset := types.View(1)
		for s.FindLeader(s.Hosts[0].View()+offset) == leader {
			offset++
		}
		return offset >= viewCount
	})
	s.Drop(func(m *Message) bool { return m.From == late && m.Kind == wire.KindProposal })
	undo := s.DropKinds(wire.KindTimeout)
	s.RunFor(5 * Slot / 2)
	undo()
	s.requireFinalityWithin(3 * Slot)
}

// The faulty validator states no height to the rebooted ones, which still have their incarnations.
func TestUnstatedHeightDoesNotDelayARebootedNetwork(t *testing.T) {
	s := startScript(t, Config{Byzantine: types.NewBitmap(0), PersistentKeys: types.NewBitmap(0, 1, 2, 3)})
	s.Drop(func(m *Message) bool { return m.From.isByzantine() && m.Kind == wire.KindPresence })
	for range 8 {
		rebootHosts(s.Hosts)
		s.requireFinalityWithin(finalityTarget)
	}
}

// The same with digest stores on tmpfs, so that each reboot needs one confirmation.
func TestUnstatedHeightDoesNotDelayARebootedNetworkOnTmpfs(t *testing.T) {
	s := startScript(t, Config{Byzantine: types.NewBitmap(0)})
	s.Drop(func(m *Message) bool { return m.From.isByzantine() && m.Kind == wire.KindPresence })
	for range 8 {
		rebootedAt := s.Elapsed()
		rebootHosts(s.Hosts)
		s.confirmDisks(s.Hosts[1])
		s.requireFinalityWithin(finalityTarget - (s.Elapsed() - rebootedAt))
		s.WaitForRole(peers.RoleActive, s.Hosts[1:]...)
	}
}

// The outage has raised the limits to their maximum. Then a leader fails silently in the middle of its view.
func TestLeaderThatFailsAfterAnOutageIsReplacedInTime(t *testing.T) {
	s := startScript(t, Config{Stakes: EqualStakes(7)})
	for range 8 {
		undo := s.DropKinds(wire.KindShares)
		s.RunFor(60 * Slot)
		view := s.Hosts[0].View() + 1
		s.WaitForView(view, s.Hosts...)
		heal := s.Isolate(s.FindLeader(view))
		undo()
		s.requireFinalityWithin(2 * Slot)
		heal()
		s.WaitForBlocks(2, s.Hosts...)
	}
}

// The steps of a view exceed the unscaled limit, although probes show no congestion. The faulty validator
// withholds its signatures throughout, which alone misses no deadline.
func TestFalseSkipClaimDoesNotDelayASlowNetwork(t *testing.T) {
	s := startSlowNetwork(t)
	s.RunFor(16 * Slot)
	for range slowBlockCount {
		s.requireFinalityWithin(finalityDeadline)
	}
	s.requireBlocksAfterASkipClaim()
}

// No block has shown yet that the network is slow.
func TestFalseSkipClaimDoesNotDelayTheFirstSlowBlock(t *testing.T) {
	startSlowNetwork(t).requireBlocksAfterASkipClaim()
}

const slowBlockCount = 24

func startSlowNetwork(t *testing.T) *Script {
	s := startScript(t, Config{Stakes: []uint64{30, 30, 30, 10}, Byzantine: types.NewBitmap(0)})
	s.Drop(func(m *Message) bool { return m.From == s.Hosts[0] && m.Kind == wire.KindShares })
	s.config.JobDuration = Slot / 7
	return s
}

func (s *Script) requireBlocksAfterASkipClaim() {
	faulty := s.Hosts[0]
	faulty.Replica().Peers.Version4.SetLastSkippedView(faulty.View() + 1000)
	for range slowBlockCount {
		height := s.Height()
		s.WaitWithin(finalityDeadline, "block after the claim", func() bool { return s.Height() > height })
	}
}

// rebootOnSlowCores returns validators that have kept their incarnations, on cores that barely sustain an idle chain.
func rebootOnSlowCores(t *testing.T) *Script {
	config := Config{Stakes: EqualStakes(15), Exempt: BeyondExemptions}
	for node := range types.NodeID(len(config.Stakes)) {
		config.PersistentKeys.Add(node)
	}
	s := startScript(t, config)
	for _, h := range s.Hosts {
		h.Limits.CoreCount = 0.0007
	}
	rebootHosts(s.Hosts)
	return s
}

// Every answer to a probe is late. Unless that counts as congestion, probes and timeouts take all CPU time for good.
func TestRebootedNetworkRecoversOnSlowCores(t *testing.T) {
	s := rebootOnSlowCores(t)
	s.requireFinalityWithin(6 * finalityDeadline)
	for range 8 {
		s.requireFinalityWithin(finalityDeadline)
	}
}

func TestRebootedNetworkFinalizesInTimeOnSlowCores(t *testing.T) {
	knownissue.ExpectFailure(t, overloadIssue, "no finality within", func(t *testing.T) {
		rebootOnSlowCores(t).requireFinalityWithin(finalityDeadline)
	})
}

// Under overload, reports arrive after the seal, which dropping them stands for. Each block then orders
// one allowance per disseminator. The reduced tuning makes that one batch, so that few transfers exceed it.
func TestBacklogSettlesInTimeWithoutOrderReports(t *testing.T) {
	knownissue.ExpectFailure(t, overloadIssue, "the backlog remains", func(t *testing.T) {
		s := startScript(t, Config{TuningDivisor: 16})
		s.DropKinds(wire.KindOrderReport, wire.KindHandover)
		submitFor := func(duration time.Duration) {
			for range duration / (Slot / 4) {
				s.RunFor(Slot / 4)
				for _, h := range s.Hosts {
					s.submitTimedTransfer(h, s.signRandomTransfers(1, false), waitDeadline)
				}
			}
		}
		undo := s.DropLeaderMessages()
		submitFor(10 * Slot)
		undo()
		resumedAt := s.liveness.clock
		if submitFor(finalityTarget); len(s.timedTransfers) > 0 && s.timedTransfers[0].acceptedAt < resumedAt {
			t.Errorf("the backlog remains %v after the stall", finalityTarget)
		}
	})
}

// The checks of a flood of stray votes exceed the links' capacity for many slots. They delay the next block,
// so they must pause while it is overdue, and resume after it.
func TestVoteChecksPauseWhileFinalityIsOverdue(t *testing.T) {
	const clientCount, prefixBytes = 12, 8 + 4 // A request starts with its ID and its vote count.
	s := startScript(t, Config{Stakes: EqualStakes(6), Byzantine: types.NewBitmap(0), Limits: Limits{LinkBitsPerSecond: 2e6}})
	f := &flood{scenario: &scenario{Cluster: s.Cluster}, offender: s.Hosts[0], nextRound: futureRound}
	f.offender.Kill()
	finalizedAt := map[*Host]time.Duration{}
	for _, h := range s.Hosts[1:] {
		h.Replica().Chain.Subscribe(func(*ledger.Finalized) { finalizedAt[h] = s.Elapsed() })
	}
	requestCount, lateCount := 0, 0
	s.onSend = func(m *Message) {
		// A copy request has the same kind, and starts with the zero link.
		if m.Kind != wire.KindVoteCheckRequest || bytes.HasPrefix(m.Payload[prefixBytes:], codec.Encode(&types.Link{})) {
			return
		}
		if requestCount++; m.From.Height() == s.Height() && s.Elapsed()-finalizedAt[m.From] > 3*Slot/2 {
			lateCount++
		}
	}
	for f.remainingSlots = range clientCount {
		for _, h := range s.Hosts {
			f.floodHost(h)
		}
	}
	s.WaitWithin(stepTimeout, "vote check", func() bool { return requestCount > 0 })
	undo := s.DropLeaderMessages()
	if s.RunFor(4 * Slot); lateCount > 0 {
		t.Fatalf("%d vote check requests were sent while finality was overdue, expected 0", lateCount)
	}
	requestCount = 0
	undo()
	s.WaitWithin(finalityDeadline, "resumed vote check", func() bool { return requestCount > 0 })
}

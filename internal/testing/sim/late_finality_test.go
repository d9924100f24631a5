package sim

import (
	"testing"
	"time"

	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/testing/knownissue"
	"marlowe.example/marrow/types"
)

const overloadIssue = "Validators that lack CPU time miss the deadlines."

// An outage has raised the timeouts. The restarted validator skips two views, and the others wait
// through both, because the faulty validator answers probes and could approve.
func TestFinalityResumesWithinOneEpochAfterAnOutage(t *testing.T) {
	knownissue.ExpectFailure(t, "Finality can take over one epoch after an outage.", "no finality within", func(t *testing.T) {
		s := startScript(t, Config{Stakes: []uint64{30, 30, 30, 10}, Byzantine: types.NewBitmap(0)})
		faulty, restarted := s.Hosts[0], s.Hosts[3]
		faulty.Behavior = Withhold
		faulty.process.adversary.withheldFrom, faulty.process.adversary.withheldKinds = nil, kindSet{wire.KindShares: true}
		// The gap depends on the leaders of the skipped views.
		for range 16 {
			undo := s.DropKinds(wire.KindShares)
			s.RunFor(30 * Slot)
			s.WaitForView(restarted.View()+1, s.Hosts...)
			undo()
			restarted.Kill()
			restarted.Start()
			s.requireFinalityWithin(finalityTarget)
		}
	})
}

// All validators run their queries at once, on cores that barely sustain an idle chain.
func TestRebootedNetworkFinalizesInTimeOnSlowCores(t *testing.T) {
	knownissue.ExpectFailure(t, overloadIssue, "no finality within", func(t *testing.T) {
		s := startScript(t, Config{Stakes: EqualStakes(15)})
		for _, h := range s.Hosts {
			h.Limits.CoreCount = 0.0007
		}
		rebootHosts(s.Hosts)
		s.requireFinalityWithin(finalityDeadline)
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

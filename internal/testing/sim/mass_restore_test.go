package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/replica/consensus/protocol"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/testing/knownissue"
	"marlowe.example/marrow/types"
)

func TestRestoredMajorityWaitsForTheIntactValidator(t *testing.T) {
	for name, disable := range map[string]func(*Script, *Host) (undo func()){
		"isolated": func(s *Script, h *Host) func() { return s.Isolate(h) },
		"paused":   func(_ *Script, h *Host) func() { h.Pause(); return h.Resume },
		"rebooted": func(s *Script, h *Host) func() {
			h.CutPower()
			return func() { h.Start(); s.confirmDisks(h) }
		},
		"slow to upload": func(s *Script, _ *Host) func() { return s.dropBlockTransfers() },
	} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t, Config{})
			restore := planRestore(s.Hosts[:3]...)
			s.WaitForBlocks(6, s.Hosts...)
			undo := disable(s, s.Hosts[3])
			restore()
			if s.requireWaitFor(30*Slot, s.Hosts[:3]...); name != "slow to upload" {
				s.requireWaitingReason(s.Hosts[0], "largest absent: [3]")
			}
			undo()
			s.requireFinalityWithin(finalityDeadline)
			s.CheckConvergence()
		})
	}
}

func TestIntactValidatorsThatLagDoNotCompleteARecovery(t *testing.T) {
	s := startScript(t, Config{Stakes: []uint64{52, 20, 10, 9, 9}})
	restore, heal := planRestore(s.Hosts[0]), s.Isolate(s.Hosts[2:]...)
	s.WaitForBlocks(5, s.Hosts[:2]...)
	s.Hosts[1].Pause()
	restore()
	heal()
	s.requireWaitFor(30*Slot, s.Hosts[0])
	s.Hosts[1].Resume()
	s.CheckConvergence()
}

// The four replaced founders are a quorum of an era that has ended, and have lost their checkpoints too.
func TestRestoredFoundersDoNotContinueAnEndedEra(t *testing.T) {
	s := startScript(t, Config{Stakes: []uint64{1000, 1000, 1000, 1000, 100}, UnbondingBlocks: 4})
	founders := slices.Clone(s.Hosts[:4])
	restore := planRestore(founders...)
	s.replaceFounders(founders...)
	heal := s.Isolate(founders...)
	for _, h := range founders {
		h.CutPower()
		h.home = vfs.NewCrashableMem()
	}
	restore()
	s.requireWaitFor(30*Slot, founders...)
	heal()
	s.CheckConvergence()
}

// No validator has the block, but a node outside the set has shown its proof.
func TestVerifiedFinalityProofStopsAllRestoredValidators(t *testing.T) {
	s := startScript(t, Config{})
	restore := planRestore(s.Hosts...)
	s.WaitForBlocks(4, s.Hosts...)
	status := &protocol.Status{Finality: protocol.Proof{Justification: *s.Hosts[0].Replica().Chain.Finality()}}
	s.DropKinds() // The deadlines do not apply.
	restore()
	s.Deliver(&Host{process: &process{peer: wire.Peer{Node: types.FirstObserverID}}}, wire.KindStatus, status, s.Hosts...)
	s.requireNoSignatureFor(30*Slot, s.Hosts...)
	s.requireWaitingReason(s.Hosts[0], "which a peer has proven to be final")
}

// One kept checkpoint stops a mass restart, even after a false confirmation.
func TestErasedNetworkDoesNotStartAgainBelowACheckpoint(t *testing.T) {
	s := startScript(t, Config{})
	s.WaitForBlocks(4, s.Hosts...)
	s.DropKinds() // The deadlines do not apply.
	for index, h := range s.Hosts {
		if h.Restore(Backup{}); index > 0 {
			h.home = vfs.NewCrashableMem()
		}
	}
	rebootHosts(s.Hosts)
	s.requireNoSignatureFor(10*Slot, s.Hosts[0])
	s.requireWaitingReason(s.Hosts[0], "checkpoint or stored proofs")
	s.confirmDisks(s.Hosts[1])
	s.requireNoPermitFor(20 * Slot)
	s.requireWaitingReason(s.Hosts[1], "largest absent: [0]")
}

func TestOnlyValidatorDoesNotReplaceBlocksThatItsWatermarksProve(t *testing.T) {
	s := startScript(t, Config{Stakes: EqualStakes(1)})
	h := s.Hosts[0]
	s.WaitForBlocks(2, h)
	backup := h.TakeBackup()
	s.WaitForBlocks(4, h)
	s.DropKinds() // The deadlines do not apply.
	h.restoreBlocks(backup)
	h.Start()
	s.requireNoSignatureFor(30*Slot, h)
	s.requireWaitingReason(h, "checkpoint or stored proofs")
}

// A node that is behind its checkpoint's era approves nothing, and a mass restart needs it.
func TestTotalPowerLossEndsWithANodeBehindItsCheckpoint(t *testing.T) {
	s := startScript(t, Config{})
	s.waitForEraEndingProposal(1)
	s.WaitForBlocks(6, s.Hosts...)
	s.Hosts[0].Restore(Backup{})
	if rebootHosts(s.Hosts); s.Hosts[0].Replica().Trust.FindCheckpointAhead() == nil {
		t.Fatal("the erased node is not behind its checkpoint's era")
	}
	s.confirmDisks(s.Hosts[1])
	s.requireFinalityWithin(finalityTarget)
}

// The restored 40% could sign with each of the other two, if a mass restart needed only a quorum.
func TestRestoredValidatorDoesNotResumeWithALaggingOne(t *testing.T) {
	s := startScript(t, Config{Stakes: []uint64{40, 30, 30}})
	restore, heal := planHomeRestore(s.Hosts[0]), s.Isolate(s.Hosts[1])
	s.WaitForBlocks(4, s.Hosts[0], s.Hosts[2])
	healIntact := s.Isolate(s.Hosts[2])
	restore()
	heal()
	s.allowRequiredWaits()
	s.RunFor(20 * Slot)
	healIntact()
	s.CheckConvergence()
}

// The founders cannot tell their images, of any age, from a reboot. No later validator dials them.
func TestFoundersWithDiskImagesWait(t *testing.T) {
	t.Parallel()
	for _, founderCount := range []int{1, 4} {
		for _, outage := range []time.Duration{0, time.Hour} {
			s := NewScript(t, Config{Stakes: EqualStakes(founderCount)})
			founders := slices.Clone(s.Hosts)
			var restores []func()
			for _, h := range founders {
				restores = append(restores, planHomeRestore(h))
			}
			s.addValidator(0, 10)
			s.cutAllPowerFor(outage)
			s.allowRequiredWaits()
			for _, restore := range restores {
				restore()
			}
			s.RunFor(20 * Slot)
			s.requireWaitingReason(founders[0], noPermitReason)
		}
	}
}

// Validator 3 has kept its incarnation, and stopped before the later validator joined.
// It has the messages of a power cut.
func TestRestoredFoundersBesideALaggingOneDoNotFork(t *testing.T) {
	knownissue.ExpectFailure(t, restoredFoundersIssue, "promise 1, agreement", func(t *testing.T) {
		restoreFoundersBesideALaggingOne(t, false)
	})
}

func TestRestoredFoundersBesideALaggingOneWaitWithoutMassRestarts(t *testing.T) {
	restoreFoundersBesideALaggingOne(t, true)
}

func restoreFoundersBesideALaggingOne(t *testing.T, disablesMassRestart bool) {
	s := startScript(t, Config{DisablesMassRestart: disablesMassRestart})
	s.Hosts[3].Kill()
	restores := []func(){
		planHomeRestore(s.Hosts[0]), planHomeRestore(s.Hosts[1]), planHomeRestore(s.Hosts[2]), s.Hosts[3].Start,
	}
	s.addValidator(0, 10).CutPower()
	s.allowRequiredWaits()
	for _, restore := range restores {
		restore()
	}
	s.RunFor(20 * Slot)
}

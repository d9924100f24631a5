package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/replica/consensus/protocol"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/testing/knownissue"
	"marlowe.example/marrow/types"
)

// requireNoSignatureFor ends the test if one of hosts completes its first query within duration.
func (s *Script) requireNoSignatureFor(duration time.Duration, hosts ...*Host) {
	s.t.Helper()
	if s.RunUntil(duration, func() bool {
		return slices.ContainsFunc(hosts, func(h *Host) bool { return !h.HasRole(peers.RoleSyncing) })
	}) {
		s.t.Fatalf("one of %v has ended its first query%v", hosts, (*hostSummary)(s.Cluster))
	}
}

func (s *Script) requireWaitingReason(h *Host, expected string) {
	s.t.Helper()
	if reason := h.Replica().Consensus.BuildReport().WaitingReason; !strings.Contains(reason, expected) {
		s.t.Errorf("waiting reason of %v is %q, expected it to contain %q", h, reason, expected)
	}
}

func (s *Script) requireFinalityWithin(timeout time.Duration) {
	s.t.Helper()
	height := s.Height()
	s.WaitWithin(timeout, "finality", func() bool { return s.Height() > height })
}

// planRestore takes backups of hosts, and returns a function that restores and starts them.
func planRestore(hosts ...*Host) (restore func()) {
	var backups []Backup
	for _, h := range hosts {
		backups = append(backups, h.TakeBackup())
	}
	return func() {
		for index, h := range hosts {
			h.Restore(backups[index])
		}
		for _, h := range hosts {
			h.Start()
		}
	}
}

func (s *Script) dropBlockTransfers() (undo func()) {
	return s.DropKinds(wire.KindSyncResponse, wire.KindSnapshotResponse, wire.KindPieceResponse)
}

func TestRestoredMajorityWaitsForTheIntactValidator(t *testing.T) {
	for name, disable := range map[string]func(*Script, *Host) (undo func()){
		"isolated":       func(s *Script, h *Host) func() { return s.Isolate(h) },
		"paused":         func(_ *Script, h *Host) func() { h.Pause(); return h.Resume },
		"rebooted":       func(_ *Script, h *Host) func() { h.CutPower(); return h.Start },
		"slow to upload": func(s *Script, _ *Host) func() { return s.dropBlockTransfers() },
	} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t, Config{})
			restore := planRestore(s.Hosts[:3]...)
			s.WaitForBlocks(6, s.Hosts...)
			undo := disable(s, s.Hosts[3])
			restore()
			s.requireNoSignatureFor(30*Slot, s.Hosts[:3]...)
			s.requireWaitingReason(s.Hosts[0], "largest missing: [3]")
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
	s.requireNoSignatureFor(30*Slot, s.Hosts[0])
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
	s.requireNoSignatureFor(30*Slot, founders...)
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

// One kept checkpoint stops the others too, since its node does not reply.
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
	s.requireNoSignatureFor(30*Slot, s.Hosts...)
	s.requireWaitingReason(s.Hosts[0], "checkpoint or stored proofs")
	s.requireWaitingReason(s.Hosts[1], "largest missing: [0]")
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

// A node that is behind its checkpoint's era answers no query, and all need its reply.
func TestTotalPowerLossEndsWithANodeBehindItsCheckpoint(t *testing.T) {
	s := startScript(t, Config{})
	s.waitForEraEndingProposal(1)
	s.WaitForBlocks(6, s.Hosts...)
	s.Hosts[0].Restore(Backup{})
	if rebootHosts(s.Hosts); s.Hosts[0].Replica().Trust.FindCheckpointAhead() == nil {
		t.Fatal("the erased node is not behind its checkpoint's era")
	}
	s.requireFinalityWithin(finalityTarget)
}

func TestConfirmedThirdEndsTheWaitForALostValidator(t *testing.T) {
	s := startScript(t, Config{})
	restore := planRestore(s.Hosts[2])
	s.WaitForBlocks(3, s.Hosts...)
	s.Hosts[3].CutPower()
	rebootHosts(s.Hosts[:2])
	restore()
	s.requireNoSignatureFor(3*Slot, s.Hosts[:3]...)
	if s.Hosts[2].ConfirmIntactDisk() {
		t.Fatal("a node whose digest contradicts its disk has accepted the confirmation")
	}
	if !s.Hosts[0].ConfirmIntactDisk() {
		t.Fatal("an intact node has refused the confirmation")
	}
	s.requireNoSignatureFor(10*Slot, s.Hosts[:3]...)
	s.Hosts[1].ConfirmIntactDisk()
	s.requireFinalityWithin(finalityTarget)
	s.CheckConvergence()
}

// Promise 5 asks for finality here. The two nodes cannot tell this run from one in which they were
// restored and the others hold later blocks, where promise 1 forbids it.
func TestRebootedQuorumFinalizesWithoutTheOtherValidators(t *testing.T) {
	knownissue.ExpectFailure(t, "A rebooted quorum waits for the other validators.", "no finality within", func(t *testing.T) {
		s := startScript(t, Config{Stakes: []uint64{45, 40, 5, 5, 5}})
		for _, h := range s.Hosts {
			h.CutPower()
		}
		rebootHosts(s.Hosts[:2])
		s.requireFinalityWithin(finalityDeadline)
	})
}

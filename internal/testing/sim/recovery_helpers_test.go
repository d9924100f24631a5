package sim

import (
	"slices"
	"strings"
	"time"

	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// allowRequiredWaits states that the test leaves a connected quorum without a possible permit.
func (s *Script) allowRequiredWaits() {
	s.config.Exempt = append(slices.Clip(s.config.Exempt), PropertyNoRequiredWait)
}

// requireWaitFor ends the test if one of hosts becomes active within duration.
func (s *Script) requireWaitFor(duration time.Duration, hosts ...*Host) {
	s.t.Helper()
	s.allowRequiredWaits()
	if s.RunUntil(duration, func() bool {
		return slices.ContainsFunc(hosts, func(h *Host) bool { return h.HasRole(peers.RoleActive) })
	}) {
		s.t.Fatalf("one of %v has become active%v", hosts, (*hostSummary)(s.Cluster))
	}
}

// requireNoSignatureFor ends the test if one of hosts may vote within duration.
func (s *Script) requireNoSignatureFor(duration time.Duration, hosts ...*Host) {
	s.t.Helper()
	s.allowRequiredWaits()
	if s.RunUntil(duration, func() bool {
		return slices.ContainsFunc(hosts, func(h *Host) bool { return !h.HasRole(peers.RoleSyncing) })
	}) {
		s.t.Fatalf("one of %v has stopped syncing%v", hosts, (*hostSummary)(s.Cluster))
	}
}

// requireNoPermitFor ends the test if a further link gets a permit within duration.
func (s *Script) requireNoPermitFor(duration time.Duration) {
	s.t.Helper()
	s.allowRequiredWaits()
	count := len(s.signatures.permitted)
	if s.RunUntil(duration, func() bool { return len(s.signatures.permitted) > count }) {
		s.t.Fatalf("%v has a permit, expected none%v", s.signatures.permitted[count], (*hostSummary)(s.Cluster))
	}
}

// confirmDisks confirms each of hosts as soon as it lets its operator do so.
func (s *Script) confirmDisks(hosts ...*Host) {
	s.t.Helper()
	for _, h := range hosts {
		s.WaitWithin(finalityTarget, "confirmation of "+h.String(), h.ConfirmIntactDisk)
	}
}

// rebootAllAndConfirm cuts the power of all hosts, and confirms the first one.
func (s *Script) rebootAllAndConfirm() {
	s.t.Helper()
	rebootHosts(s.Hosts)
	s.confirmDisks(s.Hosts[0])
}

// listKeys returns the keys from 0 to count - 1.
func listKeys(count int) (keys types.Bitmap) {
	for node := range types.NodeID(count) {
		keys.Add(node)
	}
	return keys
}

// noPermitReason is part of the waiting reason during a required wait.
const noPermitReason = "no permit is possible"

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

// planHomeRestore takes a backup of h with its checkpoint, and returns a function that restores it and reboots h.
func planHomeRestore(h *Host) (restore func()) {
	backup, home := h.TakeBackup(), cloneSynced(h.home)
	return func() {
		h.CutPower()
		h.Restore(backup)
		h.home = cloneSynced(home)
		h.Start()
	}
}

// replaceVoteKey returns the index of the pending successor of validator.
func (s *Script) replaceVoteKey(validator types.NodeID) types.NodeID {
	s.t.Helper()
	node := types.NodeID(len(s.Signers))
	replacement := s.NewRegistration("", 0)
	replacement.Kind, replacement.Node = types.OperationReplaceVoteKey, validator
	s.SubmitOperation(int(validator), replacement)
	s.WaitWithin(stepTimeout, "registration", func() bool { return s.Registry().FindValidator(node) != nil })
	return node
}

// cutAllPowerFor leaves all hosts stopped.
func (s *Script) cutAllPowerFor(duration time.Duration) {
	for _, h := range s.Hosts {
		h.CutPower()
	}
	s.RunFor(duration)
}

func rebootHosts(hosts []*Host) {
	for _, h := range hosts {
		h.CutPower()
	}
	for _, h := range hosts {
		h.Start()
	}
}

func (s *Script) requireActiveWithin(timeout time.Duration, hosts []*Host) {
	s.t.Helper()
	s.WaitWithin(timeout, "recovery", func() bool {
		return !slices.ContainsFunc(hosts, func(h *Host) bool { return !h.HasRole(peers.RoleActive) })
	})
}

func (s *Script) restartAndRecover(h *Host) {
	s.t.Helper()
	h.Kill()
	h.Start()
	s.WaitForRole(peers.RoleActive, h)
}

// stopBeforeEraEnd kills validator 0 after its last vote for the block with operation, which validator 2 then
// finalizes.
func (s *Script) stopBeforeEraEnd(operation *types.Operation) {
	s.t.Helper()
	finality := s.WaitForProof(s.proposeEraEnd(operation).View, StepCertificateF)
	s.Hosts[0].Pause()
	s.Deliver(s.Hosts[0], wire.KindAnnouncement, finality, s.Hosts[2])
	s.Hosts[0].Kill()
	s.RunFor(Slot)
}

func applyToHosts(hosts []*Host, action func(*Host)) {
	for _, h := range hosts {
		action(h)
	}
}

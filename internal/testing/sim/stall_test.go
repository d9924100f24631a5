package sim

import (
	"testing"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/consensus/protocol"
	"marlowe.example/marrow/internal/replica/wire"
)

// Hedged requests accumulate during the pause, and overflow the server's queue after it.
func TestSyncResumesAfterTheOnlyPeerRefusesManyRequests(t *testing.T) {
	s := startScript(t, Config{Stakes: []uint64{10, 1000}})
	client, server := s.Hosts[0], s.Hosts[1]
	client.Kill()
	s.WaitForBlocks(20, server)
	s.DropKinds(wire.KindSnapshotRequest)
	client.Start()
	s.WaitWithin(stepTimeout, "sync target", func() bool { return client.Replica().Syncer.Progress().TargetHeight > client.Height() })
	server.Pause()
	s.RunFor(15 * Slot)
	// Only the refusals arrive, because an imported block would reset the backoff.
	const maxRefusalBytes = 64
	undo := s.Drop(func(m *Message) bool { return m.Kind == wire.KindSyncResponse && len(m.Payload) > maxRefusalBytes })
	server.Resume()
	s.RunFor(ReactionTime)
	undo()
	s.WaitWithin(4*Slot, "completed sync", func() bool { return client.Height() == server.Height() })
}

func TestValidatorApprovesAfterLosingTheOnlyCopyOfAPermittedBlock(t *testing.T) {
	s := startScript(t, Config{Stakes: []uint64{24, 26, 26, 24}})
	leader := s.Hosts[0]
	s.Hosts[3].Kill()
	view := s.FindViewLedBy(leader, leader.View()+2)
	s.WaitForView(view, s.Hosts[:3]...)
	s.WaitForProof(view, StepPermitJ)
	// The leader approves F, and no other host learns of the permit.
	undo := s.Drop(func(m *Message) bool { return m.From == leader && m.To != leader })
	s.RunFor(Slot / 8)
	leader.CutPower()
	leader.Restore(leader.TakeBackup())
	if err := leader.disk.RemoveAll("data/blocks"); err != nil {
		t.Fatal(err)
	}
	undo()
	leader.Start()
	height := s.Height()
	s.WaitWithin(finalityTarget, "finality", func() bool { return s.Height() > height })
}

// Having voted for F, the victim may not vote for J again, and the quorum needs it.
func TestCertificateSurvivesTheLossOfItsBlock(t *testing.T) {
	s := startScript(t, Config{Stakes: []uint64{24, 24, 26, 26}})
	leader, victim := s.Hosts[0], s.Hosts[1]
	view := s.FindViewLedBy(leader, leader.View()+2)
	s.WaitForView(view, s.Hosts...)
	undo := s.Drop(func(m *Message) bool {
		var proof protocol.Proof
		hasCertificate := m.Kind == wire.KindStatus || (m.Kind == wire.KindAnnouncement && codec.Decode(m.Payload, &proof) == nil && len(proof.Certificates) > 0)
		return hasCertificate && m.To != leader && m.To != victim
	})
	s.WaitForProof(view, StepCertificateJ)
	s.RunFor(Slot / 16)
	leader.Kill()
	victim.CutPower()
	victim.Restore(victim.TakeBackup())
	if err := victim.disk.RemoveAll("data/blocks"); err != nil {
		t.Fatal(err)
	}
	undo()
	// The first process stores its proofs again before it can fetch a block.
	undo = s.DropKinds(wire.KindSyncResponse, wire.KindSnapshotResponse, wire.KindCandidateResponse)
	victim.Start()
	s.RunFor(Slot / 2)
	victim.Kill()
	undo()
	victim.Start()
	height := s.Height()
	s.WaitWithin(finalityTarget, "finality", func() bool { return s.Height() > height })
}

func TestEarlierPermitFromANonLeaderDoesNotDelayTheTimeout(t *testing.T) {
	s := startScript(t, Config{Stakes: EqualStakes(5)})
	view := s.Hosts[0].View() + 1
	for s.FindLeader(view) == s.FindLeader(view+1) {
		view++
	}
	permitted := s.WaitForProof(view, StepPermitJ)
	s.FindLeader(view).Kill()
	s.DropLeaderMessages()
	followers := s.listHosts(func(h *Host) bool { return h.IsRunning() && h != s.FindLeader(view+1) })
	sender, recipient := followers[0], followers[1]
	s.WaitForView(view+1, followers...)
	getTimeoutCount := func(h *Host) uint64 { return h.Replica().Consensus.BuildReport().TimeoutCount }
	senderCount, recipientCount := getTimeoutCount(sender), getTimeoutCount(recipient)
	s.RunFor(Slot / 5)
	s.Deliver(sender, wire.KindAnnouncement, permitted, recipient)
	s.WaitWithin(stepTimeout, "timeout of the sender", func() bool { return getTimeoutCount(sender) > senderCount })
	s.WaitWithin(Slot/10, "timeout of the recipient", func() bool { return getTimeoutCount(recipient) > recipientCount })
}

func TestChainAheadOfCorrectedClocksFinalizesAndReturnsToRealTime(t *testing.T) {
	const jumpSlots = 20
	s := startScript(t, Config{})
	// A running process ignores the jump.
	setClockOffsets(jumpSlots*Slot, s.Hosts...)
	s.restartHosts(s.Hosts...)
	s.RunFor(2 * Slot)
	setClockOffsets(0, s.Hosts...)
	s.RunFor(2 * Slot)
	if lead := s.getBlockTimeLead(); lead < (jumpSlots-3)*Slot {
		t.Fatalf("block time is ahead by %v, expected about %d slots", lead, jumpSlots)
	}
	s.SubmitTransfer()
	s.WaitWithin(finalityTarget, "outcome of the transfer", func() bool { return !s.hasPendingRequest() })
	s.WaitWithin(5*jumpSlots*Slot, "block time at real time", func() bool { return s.getBlockTimeLead() <= 0 })
}

func TestSnapshotProbeIsRepeatedIfItsRequestsAreLost(t *testing.T) {
	s := startScript(t, Config{})
	lagging := s.Hosts[0]
	lagging.Kill()
	s.WaitForBlocks(64, s.Hosts[1:]...)
	s.DropKinds(wire.KindSyncResponse)
	undo := s.DropKinds(wire.KindSnapshotRequest)
	lagging.Start()
	height := lagging.Height()
	s.RunFor(2 * Slot)
	undo()
	s.WaitWithin(4*Slot, "snapshot sync", func() bool { return lagging.Height() > height })
}

package sim

import (
	"slices"
	"testing"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica"
	"marlowe.example/marrow/internal/replica/consensus/fencing"
	"marlowe.example/marrow/internal/replica/consensus/protocol"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/signer"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/storage/recordlog"
	"marlowe.example/marrow/internal/testing/knownissue"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// runForPairKinds runs with second addresses in the ledger, and without.
func runForPairKinds(t *testing.T, stakes []uint64, nodes []types.NodeID, run func(s *Script, standbys []*Host)) {
	t.Parallel()
	for name, start := range map[string]func(*Script, ...types.NodeID) []*Host{
		"listed": (*Script).registerPairs, "unlisted": (*Script).startStandbys,
	} {
		t.Run(name, func(t *testing.T) {
			s := NewScript(t, Config{Stakes: stakes, Trace: getTrace()})
			run(s, start(s, nodes...))
		})
	}
}

// requireNoBlockAt lets h catch up for two slots, and ends the test if it finalizes a block within slotCount more.
func (s *Script) requireNoBlockAt(h *Host, slotCount int) {
	s.t.Helper()
	s.allowRequiredWaits()
	s.RunFor(2 * Slot)
	for height := h.Height(); slotCount > 0; slotCount-- {
		if s.RunFor(Slot); h.Height() > height {
			s.t.Fatalf("%v has finalized block %d, expected a wait%v", h, h.Height(), (*hostSummary)(s.Cluster))
		}
	}
}

// No former primary has seen its replacement, so none is marked as a standby.
func TestFormerPrimariesCompleteNoMassRestart(t *testing.T) {
	runForPairKinds(t, EqualStakes(4), []types.NodeID{0, 1, 2}, func(s *Script, standbys []*Host) {
		primaries := s.Hosts[:3]
		for index, primary := range primaries {
			primary.Kill()
			s.WaitForRole(peers.RoleActive, standbys[index])
		}
		s.WaitForBlocks(2, s.Hosts[3:]...)
		heal := s.Isolate(standbys...)
		applyToHosts(primaries, (*Host).Start)
		s.requireNoBlockAt(s.Hosts[3], 12)
		s.requireWaitingReason(s.Hosts[3], "pairs that need their other host or a confirmation: [0 1 2]")
		heal()
		s.CheckConvergence()
	})
}

// The standby finalizes with 52%, which is then restored beside its registered primary.
func TestRegisteredPrimaryCompletesNoMassRestartWithoutItsStandby(t *testing.T) {
	runForPairKinds(t, []uint64{26, 26, 18, 30}, []types.NodeID{2}, func(s *Script, standbys []*Host) {
		restores := []func(){planHomeRestore(s.Hosts[0]), planHomeRestore(s.Hosts[1])}
		heal := s.Isolate(s.Hosts[2:4]...)
		s.WaitForBlocks(3, s.Hosts[:2]...)
		standbys[0].Kill()
		for _, restore := range restores {
			restore()
		}
		heal()
		s.requireNoBlockAt(s.Hosts[3], 12)
		standbys[0].Start()
		s.CheckConvergence()
	})
}

// The primary and its standby have never been connected.
func TestSecondAddressAloneMakesAPair(t *testing.T) {
	s := startScript(t, Config{})
	standby := s.registerSecondHost(0)
	s.WaitForBlocks(1, s.Hosts[:4]...)
	rebootHosts(s.Hosts[:3])
	s.requireNoPermitFor(8 * Slot)
	standby.Start()
	s.requireFinalityWithin(finalityTarget)
}

func TestPairTakesPartInAMassRestart(t *testing.T) {
	for name, prepare := range map[string]func(primary, standby *Host){
		"intact":                      func(_, _ *Host) {},
		"erased standby":              func(_, standby *Host) { standby.Restore(Backup{}) },
		"primary from standby's disk": func(primary, standby *Host) { primary.RestoreByCommand(standby.TakeBackup()) },
	} {
		t.Run(name, func(t *testing.T) {
			runForPairKinds(t, []uint64{10, 25, 20, 45}, []types.NodeID{0}, func(s *Script, standbys []*Host) {
				prepare(s.Hosts[0], standbys[0])
				rebootHosts(s.ListOthers(s.Hosts[3]))
				if s.requireFinalityWithin(finalityTarget); s.Counters["permit_mass_restart"] == 0 {
					s.t.Error("no mass-restart permit was needed")
				}
				s.CheckConvergence()
			})
		})
	}
}

// Only the primary reaches the standby, so leaders learn of it from the primary.
func TestLeadersListAPartnerThatTheyDoNotReach(t *testing.T) {
	s := startScript(t, Config{})
	standby := s.registerPairs(0)[0]
	s.Cut([]*Host{standby}, s.Hosts[1:4])
	rebootHosts(slices.Concat(s.Hosts[1:4], []*Host{standby}))
	s.requireFinalityWithin(finalityTarget)
}

// The other keys get no pair notices, like nodes of 6412435f, and only they lead.
func TestPairTakesPartInAMassRestartOfLeadersWithoutPairNotices(t *testing.T) {
	knownissue.ExpectFailure(t, "A mass restart that needs an upgraded pair needs an upgraded leader.", "no finality within", func(t *testing.T) {
		s := startScript(t, Config{Stakes: []uint64{10, 30, 30, 30}})
		s.Drop(func(m *Message) bool { return m.Kind == wire.KindPairNotice && m.To.Node != 0 })
		s.registerPairs(0)
		s.Drop(func(m *Message) bool { return m.Kind == wire.KindProposal && m.From.Node == 0 })
		rebootHosts(s.Hosts[1:3])
		s.requireFinalityWithin(finalityDeadline)
	})
}

// The standby sends no pair notices, like a node of 6412435f.
func TestPairTakesPartInAMassRestartWithAStandbyWithoutPairNotices(t *testing.T) {
	knownissue.ExpectFailure(t, "A pair with one upgraded host can stop a mass restart.", "no finality within", func(t *testing.T) {
		s := startScript(t, Config{Stakes: EqualStakes(4)})
		s.Drop(func(m *Message) bool {
			return m.Kind == wire.KindPairNotice && m.From.Node == 0 && m.From != s.Hosts[0]
		})
		s.registerPairs(0)
		rebootHosts(s.Hosts[1:4])
		s.requireFinalityWithin(finalityDeadline)
	})
}

func TestConfirmationWaivesTheAbsentPartnerForOneEra(t *testing.T) {
	runForPairKinds(t, EqualStakes(4), []types.NodeID{0}, func(s *Script, standbys []*Host) {
		primary := s.Hosts[0]
		standbys[0].CutPower()
		standbys[0].isDisabled = true
		for range 2 {
			rebootHosts(s.Hosts[1:4])
			s.requireNoPermitFor(6 * Slot)
			s.confirmDisks(primary)
			s.requireActiveWithin(finalityTarget, s.Hosts[:4])
			s.WaitForBlocks(2, s.Hosts[:4]...)
		}
	})
}

// Validator 0 returns in place of the only candidate, so no registration ends the era.
func TestWaiverEndsWithAWaitThatEndsInItsEra(t *testing.T) {
	runForPairKinds(t, []uint64{26, 26, 18, 30}, []types.NodeID{2}, func(s *Script, standbys []*Host) {
		primary := s.Hosts[2]
		checkStanding := func(expected fencing.Standing) {
			if standing := primary.Replica().Consensus.BuildReport().Fencing.Standing; standing != expected {
				s.t.Errorf("the standing is %s, expected %s", standing, expected)
			}
		}
		standbys[0].Kill()
		standbys[0].isDisabled = true
		s.Hosts[0].Kill()
		rebootHosts(s.Hosts[3:4])
		s.requireNoPermitFor(6 * Slot)
		era := primary.View().Era()
		s.confirmDisks(primary)
		s.RunFor(Slot)
		checkStanding(fencing.StandingConfirmed)
		s.Hosts[3].Kill()
		s.Hosts[0].Start()
		if s.WaitForBlocks(2, s.Hosts[:3]...); primary.View().Era() != era {
			s.t.Fatalf("the era is %d, expected %d", primary.View().Era(), era)
		}
		checkStanding(fencing.StandingRegistered)
		rebootHosts(s.Hosts[:2])
		s.Hosts[3].Start()
		s.requireNoPermitFor(8 * Slot)
	})
}

// The first mass restart finalizes a block from before the reboots, which has no registrations.
func TestWaiverOutlastsABlockThatEndsNoWait(t *testing.T) {
	runForPairKinds(t, EqualStakes(4), []types.NodeID{0}, func(s *Script, standbys []*Host) {
		standbys[0].Kill()
		standbys[0].isDisabled = true
		undo := s.DropFinalizingVotes()
		s.RunFor(2 * Slot)
		rebootHosts(s.Hosts[1:4])
		s.allowRequiredWaits()
		s.RunFor(6 * Slot)
		s.confirmDisks(s.Hosts[0])
		undo()
		s.requireActiveWithin(finalityTarget, s.Hosts[:4])
	})
}

func TestReturnOfThePartnerEndsTheWaiver(t *testing.T) {
	s := startScript(t, Config{})
	primary, standby := s.Hosts[0], s.registerPairs(0)[0]
	standby.Kill()
	standby.isDisabled = true
	rebootHosts(s.Hosts[1:4])
	undo := s.DropLeaderMessages()
	s.requireNoPermitFor(4 * Slot)
	s.confirmDisks(primary)
	s.RunFor(Slot)
	standby.isDisabled = false
	standby.Start()
	s.RunFor(2 * Slot)
	standby.Kill()
	undo()
	s.requireNoPermitFor(8 * Slot)
}

// requireMassRestartWithout forgets the stopped standby, and requires that its primary alone takes part in a mass restart.
func (s *Script) requireMassRestartWithout(standby *Host) {
	s.t.Helper()
	s.Hosts = slices.DeleteFunc(s.Hosts, func(h *Host) bool { return h == standby })
	rebootHosts(s.Hosts[:3])
	s.requireFinalityWithin(finalityTarget)
}

func (s *Script) removeSecondAddress(node types.NodeID) {
	s.t.Helper()
	s.SubmitOperation(int(node), &types.Operation{Kind: types.OperationUpdateAddresses, Node: node, Addresses: []string{"a.example:7601"}})
	s.WaitWithin(stepTimeout, "single address", func() bool { return len(s.Registry().Validators[node].Addresses) == 1 })
	s.WaitForBlocks(2, s.Hosts[node])
}

// The hosts have met before the address was listed, and the standby's connection stays open without an answer.
func TestRemovalOfTheSecondAddressEndsAPair(t *testing.T) {
	s := startScript(t, Config{})
	standby := s.startStandbys(0)[0]
	s.submitSecondAddress(0)
	s.WaitForBlocks(4, s.Hosts...)
	standby.Pause()
	s.removeSecondAddress(0)
	standby.Kill()
	s.requireMassRestartWithout(standby)
}

func TestRemovalOfTheAddressOfARunningStandbyEndsNoPair(t *testing.T) {
	s := startScript(t, Config{})
	standby := s.registerPairs(0)[0]
	s.removeSecondAddress(0)
	standby.Kill()
	rebootHosts(s.Hosts[:3])
	s.requireNoPermitFor(8 * Slot)
}

func TestDeletionOfItsRecordEndsAnUnlistedPair(t *testing.T) {
	s := startScript(t, Config{})
	primary, standby := s.Hosts[0], s.startStandbys(0)[0]
	standby.Kill()
	deletePairRecord(primary)
	s.WaitForRole(peers.RoleActive, primary)
	s.WaitForBlocks(2, primary)
	s.RunFor(ReactionTime)
	s.requireMassRestartWithout(standby)
}

// A validator can go back to 6412435f until protocol version 6 starts.
func TestStoredProofsOfAnUnlistedPairKeepTheLayoutOf6412435f(t *testing.T) {
	s := startScript(t, Config{})
	primary := s.Hosts[0]
	s.startStandbys(0)
	s.WaitForBlocks(2, primary)
	primary.Kill()
	disk, directory := primary.locateData()
	testnet.Must(disk.Stat(disk.PathJoin(directory, replica.PartnerFile)))
	opened, stored, err := signer.Open(signer.Config{FS: disk, Path: disk.PathJoin(directory, replica.WatermarksFile)})
	testnet.Must(0, err)
	testnet.Must(0, opened.Close())
	if err := codec.Decode(stored.Proofs, new(releasedProofs)); err != nil {
		t.Errorf("6412435f cannot decode the stored proofs: %v", err)
	}
}

// releasedProofs has the decoder of 6412435f for the proofs that are stored with the watermarks.
type releasedProofs struct {
	protocol.Status
	lost []*protocol.Proof
}

func (p *releasedProofs) Code(c *codec.Coder) {
	const maxLostProofs = 6
	if p.Status.Code(c); c.HasInput() {
		codec.SliceFunc(c, &p.lost, maxLostProofs, func(proof **protocol.Proof) { codec.Optional(c, proof) })
	}
}

// deletePairRecord restarts h without the file that the operator deletes to end a pair.
func deletePairRecord(h *Host) {
	h.Kill()
	disk, directory := h.locateData()
	testnet.Must(0, disk.Remove(disk.PathJoin(directory, replica.PartnerFile)))
	h.Start()
}

func TestDeletionOfItsRecordEndsNoPairDuringAWait(t *testing.T) {
	checkPairOutlastsAWait(t, deletePairRecord)
}

func TestRecordOfAnotherKeyEndsNoPairDuringAWait(t *testing.T) {
	checkPairOutlastsAWait(t, func(h *Host) {
		disk, directory := h.locateData()
		payload, format := encodeFields(uint32(h.Node+1), uint64(1)), recordlog.Format{Name: "partner", Version: 1}
		testnet.Must(0, recordlog.WriteFile(disk, disk.PathJoin(directory, replica.PartnerFile), format, payload))
		h.Start()
	})
}

// checkPairOutlastsAWait passes the stopped primary to startWithoutRecord. Before that, its standby finalizes with 52%, which is
// then restored. Validator 3 returns last, with blocks from before the takeover.
func checkPairOutlastsAWait(t *testing.T, startWithoutRecord func(*Host)) {
	t.Parallel()
	for _, oldBlockCount := range []uint64{0, 3} {
		s := NewScript(t, Config{Stakes: []uint64{26, 26, 18, 30}, Trace: getTrace()})
		primary, standby := s.Hosts[2], s.startStandbys(2)[0]
		restores := []func(){planHomeRestore(s.Hosts[0]), planHomeRestore(s.Hosts[1])}
		standby.Pause()
		primary.Kill()
		s.WaitForBlocks(oldBlockCount, s.Hosts[3])
		s.Hosts[3].Kill()
		standby.Resume()
		s.WaitForBlocks(3, s.Hosts[:2]...)
		applyToHosts([]*Host{standby, s.Hosts[0], s.Hosts[1]}, (*Host).Kill)
		for _, restore := range restores {
			restore()
		}
		s.allowRequiredWaits()
		startWithoutRecord(primary)
		s.WaitForRole(peers.RoleActive, primary)
		s.Hosts[3].Start()
		s.requireNoBlockAt(s.Hosts[3], 12)
		s.restartAndRecover(primary)
		s.requireNoBlockAt(s.Hosts[3], 12)
	}
}

func TestReturnOfThePartnerRestoresADeletedRecord(t *testing.T) {
	s := startScript(t, Config{})
	primary, standby := s.Hosts[0], s.startStandbys(0)[0]
	deletePairRecord(primary)
	s.RunFor(Slot)
	standby.Kill()
	s.WaitForBlocks(4, primary)
	rebootHosts(s.Hosts[:3])
	s.requireNoPermitFor(8 * Slot)
}

// The standby has only its mark, like one of a release without the record of a pair: its address was removed while it was cut off from its primary.
func TestMarkedStandbyWithoutARecordNeedsItsPartner(t *testing.T) {
	s := startScript(t, Config{})
	standby := s.registerPairs(0)[0]
	s.Cut([]*Host{standby}, s.Hosts[:1])
	s.removeSecondAddress(0)
	applyToHosts(s.Hosts, (*Host).Kill)
	rebootHosts(s.Hosts[2:4])
	s.Hosts[1].Start()
	standby.Start()
	s.requireNoPermitFor(8 * Slot)
}

// stopAtMassRestart returns a pair of key 1 in a view of the Byzantine validator 0, which has proposed nothing.
func stopAtMassRestart(t *testing.T) (s *Script, byzantine, primary, standby *Host) {
	s = NewScript(t, Config{Stakes: EqualStakes(7), Trace: getTrace(), Byzantine: types.NewBitmap(0)})
	standby = s.registerPairs(1)[0]
	s.DropLeaderMessages()
	s.StopAtViewLedBy(s.Hosts[0])
	s.RunFor(Slot)
	return s, s.Hosts[0], s.Hosts[1], standby
}

func (s *Script) hasApproved(node types.NodeID, proposal *protocol.Proposal) bool {
	registered, candidates := s.listApprovers(proposal.NextLink(proposal.View), proposal.ComputeTerms())
	return registered.Union(candidates).Has(node)
}

func TestMassRestartMustListThePartner(t *testing.T) {
	t.Parallel()
	for _, isListed := range []bool{false, true} {
		s, byzantine, primary, standby := stopAtMassRestart(t)
		proposal := byzantine.SignTerms(s.buildChild(byzantine, 0, primary), types.PermitMassRestart)
		if isListed {
			proposal = byzantine.SignTerms(proposal, types.PermitMassRestart, standby)
		}
		s.Deliver(byzantine, wire.KindProposal, proposal, primary)
		if s.RunFor(Slot); s.hasApproved(1, proposal) != isListed {
			t.Errorf("the list has the partner: %t; the primary has approved: %t", isListed, !isListed)
		}
	}
}

// The standby takes over in the view in which it has answered its primary.
func TestPartnerApprovesNothingThatConflictsWithItsAnswer(t *testing.T) {
	s, byzantine, primary, standby := stopAtMassRestart(t)
	first := byzantine.SignTerms(s.buildChild(byzantine, 0, primary), types.PermitMassRestart, standby)
	s.Deliver(byzantine, wire.KindProposal, first, primary)
	s.WaitWithin(Slot, "approval", func() bool { return s.hasApproved(1, first) })
	primary.Kill()
	s.WaitForRole(peers.RoleRecovering, standby)
	s.RunFor(Slot / 2)
	second := s.proposeChildWithTerms(byzantine, 1, types.PermitMajority, standby)
	if !standby.Replica().Chain.HasExecutedBlock(second.Header.Hash()) {
		t.Fatal("the standby lacks the second block, so its watermark was not what stopped it")
	}
	if s.hasApproved(1, second) {
		t.Error("the standby has approved a link that conflicts with the mass restart")
	}
}

func TestOnlyTheOwnKeyAnswersForThePartner(t *testing.T) {
	s, byzantine, primary, standby := stopAtMassRestart(t)
	s.DropKinds(wire.KindPartnerQuery)
	proposal := byzantine.SignTerms(s.buildChild(byzantine, 0, primary), types.PermitMassRestart, standby)
	s.Deliver(byzantine, wire.KindProposal, proposal, primary)
	approval := &protocol.PartnerApproval{Link: proposal.NextLink(proposal.View), Terms: proposal.ComputeTerms()}
	if s.Deliver(byzantine, wire.KindPartnerApproval, approval, primary); s.hasApproved(1, proposal) {
		t.Fatal("the primary has taken another key's answer for its partner's")
	}
	if s.Deliver(standby, wire.KindPartnerApproval, approval, primary); !s.hasApproved(1, proposal) {
		t.Error("the primary has not approved after its partner's answer")
	}
}

// Another key could otherwise move the watermark, so that the host refuses the view's proposal.
func TestOnlyTheOwnKeyQueriesThePartner(t *testing.T) {
	s, byzantine, primary, _ := stopAtMassRestart(t)
	finality := primary.Replica().Chain.Finality()
	query := &protocol.PartnerQuery{Status: protocol.Status{Finality: protocol.Proof{Justification: *finality}}}
	query.Link, query.Terms.Kind = finality.NextLink(primary.View()), types.PermitMassRestart
	s.Deliver(byzantine, wire.KindPartnerQuery, query, primary)
	if proposal := s.ProposeChild(byzantine, 0, primary); !s.hasApproved(1, proposal) {
		t.Error("the primary refuses the proposal after a query by another key")
	}
}

// Validator 3 and the standbys are a quorum that lacks the later blocks.
func TestLoneStandbysDoNotMakeAStaleValidatorActive(t *testing.T) {
	s := startScript(t, Config{})
	site := append(s.registerPairs(0, 1), s.Hosts[3])
	heal := s.Isolate(site...)
	applyToHosts(site, (*Host).Kill)
	s.WaitForBlocks(10, s.Hosts[:3]...)
	applyToHosts(site, (*Host).Start)
	s.requireWaitFor(8*Slot, s.Hosts[3])
	heal()
	s.CheckConvergence()
}

// The pair reaches only validator 1. The proposals of both keys are lost, so the leader is beyond that relay.
func TestPairTakesPartInAMassRestartThroughRelays(t *testing.T) {
	s := startScript(t, Config{Stakes: []uint64{10, 10, 40, 40}})
	pair := append(s.registerPairs(0), s.Hosts[0])
	s.Cut(pair, s.Hosts[2:4])
	s.Drop(func(m *Message) bool { return m.From.Node < 2 && m.Kind == wire.KindProposal })
	rebootHosts(s.Hosts[2:4])
	s.requireFinalityWithin(finalityDeadline)
}

func TestMassRestartOutlastsTheFaultsOfAPartner(t *testing.T) {
	for name, fault := range map[string]func(s *Script, standby *Host){
		"slow store": func(s *Script, h *Host) {
			s.allowRequiredWaits() // The monitor counts no slow host.
			h.getStore().Delay = Slot
		},
		"reboot after a query": func(_ *Script, h *Host) {
			h.CrashBefore(func(effect Effect) bool { return effect.Kind == wire.KindPartnerApproval }, func() { rebootHosts([]*Host{h}) })
		},
		"silent predecessor": func(s *Script, h *Host) {
			s.Isolate(h)
			s.AddHost(0).Start()
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t, Config{})
			fault(s, s.registerPairs(0)[0])
			rebootHosts(s.Hosts[1:4])
			s.requireFinalityWithin(2 * finalityDeadline)
		})
	}
}

// Over half of the stake is registered, and the standby answers probes but no query.
func TestUnansweredPartnerQueriesDoNotPreventAMajorityPermit(t *testing.T) {
	s := startScript(t, Config{Stakes: []uint64{26, 26, 38, 10}})
	s.registerPairs(0)
	s.DropKinds(wire.KindPartnerQuery)
	undo := s.DropLeaderMessages()
	rebootHosts(s.Hosts[2:4])
	s.WaitForView(s.Hosts[0].View()+6, s.Hosts[:4]...)
	undo()
	s.requireFinalityWithin(finalityDeadline)
}

// The partner's store loses its digest, so that it has a new ID when it should answer.
func TestPartnerThatRefusesAViewDoesNotProlongIt(t *testing.T) {
	s := startScript(t, Config{})
	standby := s.registerPairs(0)[0]
	undo := s.DropLeaderMessages()
	rebootHosts(s.Hosts[1:4])
	s.WaitForView(s.Hosts[0].View()+2, s.Hosts[:4]...)
	standby.emptyStore()
	undo()
	s.WaitWithin(finalityTarget, "new incarnation", func() bool { return standby.mayLoseIncarnation && standby.swappedIncarnation != types.IncarnationID{} })
	s.requireFinalityWithin(finalityTarget)
}

// The restored validators ignore most messages until they have the block of their checkpoint, and a notice comes only once.
func TestLeadersBehindTheirCheckpointsLearnOfAPartner(t *testing.T) {
	s := startScript(t, Config{Stakes: []uint64{45, 30, 25}})
	s.registerPairs(0)
	restore := planRestore(s.Hosts[1:3]...)
	for _, h := range s.Hosts[1:3] {
		rebootHosts([]*Host{h})
		s.WaitForRole(peers.RoleActive, h)
	}
	s.WaitForBlocks(8, s.Hosts...)
	s.Drop(func(m *Message) bool { return m.From.Node == 0 && m.Kind == wire.KindProposal })
	restore()
	if !s.Hosts[1].Replica().Consensus.IsBehindCheckpoint() {
		t.Fatal("the restored validator is not behind its checkpoint")
	}
	s.requireFinalityWithin(2 * finalityDeadline)
}

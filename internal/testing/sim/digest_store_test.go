package sim

import (
	"testing"

	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// The store has a later digest, or after a reboot none. The restored validator lacks approvals that a fork needs.
func TestRestoredDiskDoesNotResumeItsIncarnation(t *testing.T) {
	for name, test := range map[string]struct {
		persistentKeys types.Bitmap
		isRebooted     bool
	}{
		"tmpfs": {}, "tmpfs and a reboot": {isRebooted: true}, "persistent store": {listKeys(3), true},
	} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t, Config{Stakes: []uint64{40, 30, 30}, PersistentKeys: test.persistentKeys})
			restored := s.Hosts[0]
			backup, home, heal := restored.TakeBackup(), cloneSynced(restored.home), s.Isolate(s.Hosts[1])
			s.WaitForBlocks(4, restored, s.Hosts[2])
			healIntact := s.Isolate(s.Hosts[2])
			if restored.Restore(backup); test.isRebooted {
				restored.CutPower()
			}
			restored.home = home
			restored.Start()
			heal()
			s.allowRequiredWaits()
			s.RunFor(12 * Slot)
			healIntact()
			s.CheckConvergence()
		})
	}
}

// Both copies match the shared store when they start, and only the first swap may succeed.
func TestTwoCopiesDoNotShareAnIncarnation(t *testing.T) {
	s := startScript(t, Config{Stakes: []uint64{40, 30, 30}, PersistentKeys: listKeys(1)})
	s.allowRequiredWaits()
	s.RunFor(Slot / 4)
	first, second := s.Hosts[0], s.AddHost(0)
	heal := s.Isolate(first, s.Hosts[1])
	second.Restore(first.TakeBackup())
	second.Start()
	s.RunFor(16 * Slot)
	heal()
	s.CheckConvergence()
}

func TestValidatorContinuesWithoutItsStore(t *testing.T) {
	for name, outage := range map[string]Outage{
		"refused": OutageRefuses, "lost replies": OutageLosesReplies, "late writes": OutageDelaysWrites,
	} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t, Config{Stakes: []uint64{15, 30, 25, 30}, PersistentKeys: listKeys(4)})
			h := s.Hosts[0]
			s.Hosts[3].CutPower() // The quorum then needs the validator.
			h.PersistentStore.Outage = outage
			s.requireSteadyFinality()
			report := h.Replica().Consensus.BuildReport()
			if report.Role != peers.RoleActive || report.Fencing.StoreError == "" {
				t.Fatalf("the report is %+v, expected an active process with a store error", report)
			}
			h.PersistentStore.Outage = OutageNone
			s.WaitWithin(16*Slot, "return to the store", func() bool {
				return s.Registry().Validators[0].Incarnation.IsPersistent
			})
			s.WaitForBlocks(1, h)
			rebootHosts(s.Hosts[:3])
			s.requireFinalityWithin(finalityTarget)
		})
	}
}

// No incarnation is registered during the outage, and each one resumes after it.
func TestOutageOfAllStoresNeedsNoConfirmation(t *testing.T) {
	s := startScript(t, Config{PersistentKeys: listKeys(4)})
	s.allowRequiredWaits()
	applyToHosts(s.Hosts, func(h *Host) { h.PersistentStore.Outage = OutageRefuses })
	s.RunFor(8 * Slot)
	applyToHosts(s.Hosts, func(h *Host) { h.PersistentStore.Outage = OutageNone })
	s.requireFinalityWithin(finalityTarget)
	s.CheckConvergence()
}

// In each outage, the process requests a registration on tmpfs, and has resumed its suspended incarnation when a block
// includes that request. That is no second host, so the next request must not be delayed.
func TestRepeatedStoreOutagesDoNotDelayTheRegistration(t *testing.T) {
	s := startScript(t, Config{Stakes: []uint64{10, 30, 30, 30}, PersistentKeys: listKeys(4)})
	h := s.Hosts[0]
	for range 3 {
		registeredHeight := s.Registry().Validators[0].Incarnation.Height
		h.PersistentStore.Outage = OutageRefuses
		s.WaitForRole(peers.RoleRecovering, h)
		s.RunFor(Slot / 4)
		heal := s.Isolate(h)
		s.WaitWithin(finalityDeadline, "registration on tmpfs", func() bool {
			return s.Registry().Validators[0].Incarnation.Height > registeredHeight
		})
		h.PersistentStore.Outage = OutageNone
		s.WaitForRole(peers.RoleActive, h)
		heal()
		s.WaitWithin(finalityDeadline, "registration of the resumed incarnation", func() bool {
			return s.Registry().Validators[0].Incarnation.IsPersistent
		})
		s.WaitForBlocks(2, h)
	}
}

// The store still has the digest of the registered incarnation, which a restored disk could resume.
func TestProcessWithoutItsStoreRefusesAConfirmation(t *testing.T) {
	s := startScript(t, Config{PersistentKeys: listKeys(1)})
	s.Hosts[0].PersistentStore.Outage = OutageRefuses
	rebootHosts(s.Hosts)
	if s.requireWaitFor(6*Slot, s.Hosts...); s.Hosts[0].ConfirmIntactDisk() {
		t.Error("the process has accepted a confirmation while its store is down")
	}
}

// The victim has voted, and returns with its earlier disk and store. It approves again, but no second permit exists.
func TestRolledBackStoreCostsNoDeposit(t *testing.T) {
	s := startScript(t, Config{Stakes: EqualStakes(7), Byzantine: types.NewBitmap(0), PersistentKeys: listKeys(7)})
	byzantine, victim := s.Hosts[0], s.Hosts[1]
	undo := s.DropLeaderMessages()
	resumeViews := s.StopAtViewLedBy(byzantine)
	s.RunFor(Slot)
	backup, rollBack := victim.TakeBackup(), victim.TakeStoreBackup()
	s.announceApprovals(s.ProposeChild(byzantine, 0, s.Hosts[1:5]...), victim)
	rollBack()
	s.restoreAndRecover(victim, backup)
	s.WaitForView(byzantine.View(), victim)
	second := s.ProposeChild(byzantine, 1, victim, s.Hosts[5], s.Hosts[6])
	if approvers, _ := s.listApprovers(second.NextLink(second.View), types.PermitTerms{}); !approvers.Has(victim.Node) {
		t.Fatal("the victim has not approved the second block, so its store was not rolled back")
	}
	s.announceApprovals(second, victim)
	undo()
	resumeViews()
	s.WaitForBlocks(8, s.Hosts[2:]...)
}

func TestPersistentStoreKeepsAHaltThroughARestoreAndAReboot(t *testing.T) {
	config := forkConfig
	config.PersistentKeys = types.NewBitmap(2)
	s := startScript(t, config)
	witness := s.Hosts[2]
	restore := planHomeRestore(witness)
	first, second, heal := s.splitPairs()
	s.WaitForBlocks(4, first...)
	s.WaitForRole(peers.RoleActive, second...)
	heal()
	s.CheckForkReports(finalityDeadline)
	s.RunFor(Slot)
	s.Isolate(witness)
	restore()
	if s.RunFor(8 * Slot); !witness.HasRole(peers.RoleHalted) {
		t.Errorf("the restored witness has role %v, expected halted", witness.Replica().Peers.Role())
	}
}

// Each copy claims the incarnation of the genesis in a store of its own, so the key counts as Byzantine.
func TestCopyOfAnUnusedDevnetHomeBecomesAStandby(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		s := NewScript(t, Config{Seed: seed, Exempt: []Property{PropertyContinuity}})
		original, copied := s.Hosts[0], s.AddHost(0)
		s.untrustedKeys.Add(0)
		copied.provisionHome()
		copied.Start()
		s.WaitWithin(takeoverDeadline, "standby", func() bool { return copied.HasRole(peers.RoleStandby) })
		if s.requireSteadyFinality(); !original.HasRole(peers.RoleActive) || s.Registry().Set.Era() != 0 {
			t.Errorf("seed %d: the original has lost its registration%v", seed, (*hostSummary)(s.Cluster))
		}
	}
}

// Validator 0 leaves a store with the digest of its registered incarnation, and makes a true confirmation.
// A snapshot beside that store must not become a second registered incarnation of the era.
func TestConfirmationRevokesTheIncarnationOfASnapshot(t *testing.T) {
	for name, persistentKeys := range map[string]types.Bitmap{"moved home": {}, "removed store": listKeys(1)} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t, Config{Stakes: []uint64{40, 30, 30}, PersistentKeys: persistentKeys})
			s.allowRequiredWaits()
			h := s.Hosts[0]
			s.Hosts[2].Kill()
			s.WaitForBlocks(2, s.Hosts[:2]...)
			h.Kill()
			backup, home, store := h.TakeBackup(), cloneSynced(h.home), h.PersistentStore
			moveBack := h.MoveToNewMachine()
			h.ChangeStore(nil)
			h.Start()
			s.confirmDisks(h)
			s.WaitForBlocks(2, s.Hosts[:2]...)

			s.Hosts[1].Kill()
			moveBack()
			h.ChangeStore(store)
			h.Restore(backup)
			h.home = home
			h.Start()
			s.Hosts[2].Start()
			s.RunFor(12 * Slot)
			s.Hosts[1].Start()
			s.CheckConvergence()
		})
	}
}

func TestNewStandbyDoesNotDisplaceItsPrimary(t *testing.T) {
	s := startScript(t, Config{PersistentKeys: listKeys(1)})
	s.RunFor(Slot / 4)
	primary, standby := s.Hosts[0], s.AddHost(0)
	id := primary.process.getIdentity().ID
	standby.RestoreByCommand(primary.TakeBackup())
	standby.Start()
	s.WaitForBlocks(4, s.Hosts...)
	if !standby.HasRole(peers.RoleStandby) || primary.process.getIdentity().ID != id {
		t.Errorf("the second host has displaced its primary%v", (*hostSummary)(s.Cluster))
	}
}

func TestIdleStandbyLeavesAFailedStoreAndReturns(t *testing.T) {
	s := startScript(t, Config{})
	standby := s.startStandbys(0)[0]
	standby.ChangeStore(newDigestStore(true))
	standby.Start()
	s.WaitWithin(4*Slot, "move to the store", func() bool { return !standby.hasLeftItsStore() })
	s.WaitForRole(peers.RoleStandby, standby)
	standby.PersistentStore.Outage = OutageRefuses
	s.WaitWithin(2*Slot, "move to tmpfs", standby.hasLeftItsStore)
	standby.PersistentStore.Outage = OutageNone
	s.WaitWithin(4*Slot, "return to the store", func() bool { return !standby.hasLeftItsStore() })
}

// Each return doubles the delay of the next one, but a network that waits for the incarnations must not.
func TestRepeatedOutagesOfAllStoresDoNotDelayFinality(t *testing.T) {
	s := startScript(t, Config{PersistentKeys: listKeys(4)})
	s.allowRequiredWaits()
	for range 7 {
		applyToHosts(s.Hosts, func(h *Host) { h.PersistentStore.Outage = OutageRefuses })
		s.RunFor(3 * Slot)
		applyToHosts(s.Hosts, func(h *Host) { h.PersistentStore.Outage = OutageNone })
		s.requireFinalityWithin(finalityTarget)
	}
}

// Each approval takes a swap, so those of ended views would delay the one that a permit needs.
func TestSlowStoreGetsNoApprovalOfAnEndedView(t *testing.T) {
	s := startScript(t, Config{PersistentKeys: listKeys(1)})
	h := s.Hosts[0]
	id := h.process.getIdentity().ID
	h.PersistentStore.Delay = Slot / 2
	undo := s.DropKinds(wire.KindShares)
	firstView, checkedCount := h.View(), len(s.signatures.linksByIncarnation[id])
	s.config.Exempt = append(s.config.Exempt, PropertyLiveness)
	s.WaitWithin(stepTimeout, "8 views", func() bool {
		for _, link := range s.signatures.linksByIncarnation[id][checkedCount:] {
			if checkedCount++; !link.IsFinalizing() && link.View() < h.View() {
				t.Errorf("%v has approved %v in view %d", h, link, h.View())
			}
		}
		return h.View() >= firstView+8
	})
	undo()
}

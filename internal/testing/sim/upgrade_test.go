package sim

import (
	"fmt"
	"slices"
	"testing"

	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/types"
)

// upgradeNetwork installs the newest version, and runs until the last block of version 4 is final.
func (s *Script) upgradeNetwork() {
	s.t.Helper()
	s.InstallNewestVersion()
	s.waitForUpgrade()
}

func (s *Script) waitForUpgrade() {
	s.t.Helper()
	s.WaitWithin(stepTimeout, "upgrade", func() bool { return s.Registry().NextVersion().Rules().HasIncarnations })
}

func (s *Script) requireRegistrations(hosts ...*Host) {
	s.t.Helper()
	s.WaitWithin(finalityDeadline, "registrations", func() bool {
		return !slices.ContainsFunc(hosts, func(h *Host) bool {
			entry := s.Registry().Validators[h.Node].Incarnation.ID
			return entry.IsZero() || entry != h.process.getIdentity().ID
		})
	})
}

func TestUpgradeUnderLoadRegistersEachActiveProcess(t *testing.T) {
	s := startVersion4Script(t, Config{Stakes: EqualStakes(7), PersistentKeys: listKeys(3)})
	s.startStandbys(0)
	s.runEvery(Slot/4, s.SubmitTransfer)
	s.upgradeNetwork()
	for range 4 {
		s.requireFinalityWithin(2 * Slot)
	}
	active := s.listHosts(func(h *Host) bool { return h.HasRole(peers.RoleActive) })
	if s.requireRegistrations(active...); len(active) != 7 {
		t.Errorf("expected one active process of each key%v", (*hostSummary)(s.Cluster))
	}
}

func TestRestartsAfterTheUpgradeNeedNoConfirmation(t *testing.T) {
	s := startVersion4Script(t, Config{})
	s.upgradeNetwork()
	s.RunFor(Slot / 8)
	applyToHosts(s.Hosts, (*Host).Kill)
	applyToHosts(s.Hosts, (*Host).Start)
	s.requireRegistrations(s.Hosts...)
}

// Both hosts of the key were active in version 4.
// The first one syncs across the upgrade, and its standby has not registered.
func TestProcessThatSyncsAcrossTheUpgradeIsNotConfirmed(t *testing.T) {
	for name, test := range map[string]struct{ stop, start func(*Host) }{
		"killed": {(*Host).Kill, (*Host).Start}, "paused": {(*Host).Pause, (*Host).Resume},
	} {
		t.Run(name, func(t *testing.T) {
			s := startVersion4Script(t, Config{})
			primary, standby := s.Hosts[0], s.startStandbys(0)[0]
			test.stop(primary)
			s.WaitForRole(peers.RoleActive, standby)
			s.config.MaxVersion = 0
			for _, h := range s.Hosts[1:] {
				s.restartAndRecover(h)
			}
			s.waitForUpgrade()
			s.DropLeaderMessages()
			test.start(primary)
			s.WaitForView(types.FirstView(s.Registry().Set.Era()), primary)
			s.RunFor(Slot)
			s.requireWaitFor(4*Slot, primary)
		})
	}
}

func TestFounderWithABackupOfAnEarlierVersionDoesNotFinalizeAlone(t *testing.T) {
	for _, version := range []uint32{3, 4} {
		t.Run(fmt.Sprint(version), func(t *testing.T) {
			s := startScript(t, Config{
				GenesisVersion: version, MaxVersion: types.ProtocolVersion(version), Stakes: EqualStakes(1),
			})
			founder := s.Hosts[0]
			restore := planHomeRestore(founder)
			s.upgradeNetwork()
			s.addValidator(0, 10).CutPower()
			restore()
			s.requireNoSignatureFor(20*Slot, founder)
		})
	}
}

// No later block can take it, so it must not count toward the node's quota until it expires.
func TestUpgradeDropsAPendingTransferOfTheEarlierFormat(t *testing.T) {
	s := startVersion4Script(t, Config{})
	s.InstallNewestVersion()
	s.WaitWithin(stepTimeout, "last proposal of version 4", func() bool { return s.getLatestProposal().Header.EndsEra })
	pool := s.Hosts[0].Replica().Pool
	if !s.Hosts[0].addTransaction(parseRequest(s.signRandomTransfers(1, false))) {
		t.Fatal("the pool has refused the transfer")
	}
	s.waitForUpgrade()
	if s.WaitForBlocks(1, s.Hosts...); pool.Len() > 0 || s.Counters["entry_transfer"] > 0 {
		t.Errorf("%d transactions are pending and %d settled, expected none", pool.Len(), s.Counters["entry_transfer"])
	}
}

package sim

import (
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/storage/checkpointfile"
	"marlowe.example/marrow/internal/testing/testnet"
)

const restoredFoundersIssue = "Restored founders can fork the ledger beside one surviving incarnation."

// dialUnlisted runs the mesh's unlisted session.
func (s *Script) dialUnlisted(dialer, acceptor *Host) {
	s.t.Helper()
	isDone := false
	acceptor.Replica().QueryUnlisted(func(kind wire.Kind, request []byte, done func([]byte, error)) {
		dialer.Replica().Forks.ServeUnlisted(kind, request, func(response []byte) { done(response, nil) })
	}, func() { isDone = true })
	s.WaitWithin(Slot/4, "end of the session", func() bool { return isDone })
}

// The restored home and data list no other validator, and so equal those of a one-validator network.
func TestRestoredFounderSignsNothingAfterALaterValidatorHasDialedIt(t *testing.T) {
	s := startScript(t, Config{Stakes: EqualStakes(1)})
	founder := s.Hosts[0]
	s.WaitForBlocks(2, founder)
	restore, home := planRestore(founder), cloneSynced(founder.home)
	later := s.addValidator(0, 10)
	s.WaitForBlocks(3, s.Hosts...)
	founder.CutPower()
	founder.home = home
	restore()
	s.RunFor(Slot / 2) // The longest dial backoff
	s.dialUnlisted(later, founder)
	s.RunFor(ReactionTime)
	s.requireNoSignatureFor(10*Slot, founder)
	rebootHosts([]*Host{founder})
	s.requireNoSignatureFor(10*Slot, founder)

	founder.CutPower()
	founder.home = cloneSynced(later.home) // As with --checkpoint
	founder.Start()
	s.CheckConvergence()
}

// restoreFoundersOfAnEndedEra adds a validator, and then restores the homes and data that the founders had before.
func restoreFoundersOfAnEndedEra(t *testing.T, founderCount int) (s *Script, founders []*Host, later *Host) {
	s = NewScript(t, Config{Stakes: EqualStakes(founderCount)})
	founders = slices.Clone(s.Hosts)
	s.WaitForBlocks(2, founders...)
	restore := planRestore(founders...)
	var homes []*vfs.MemFS
	for _, h := range founders {
		homes = append(homes, cloneSynced(h.home))
	}
	later = s.addValidator(0, 10)
	s.WaitForBlocks(3, s.Hosts...)
	for index, h := range founders {
		h.CutPower()
		h.home = homes[index]
	}
	s.Isolate(later) // The founders refuse its connections.
	restore()
	return s, founders, later
}

func TestRestoredFoundersOfAnyNumberWaitForALaterValidatorsDial(t *testing.T) {
	t.Parallel()
	for _, founderCount := range []int{4, 7} {
		s, founders, later := restoreFoundersOfAnEndedEra(t, founderCount)
		s.requireWaitFor(Slot/2, founders...) // The longest dial backoff
		s.dialUnlisted(later, founders[0])
		height := founders[1].Height()
		if s.RunFor(20 * Slot); slices.ContainsFunc(founders, func(h *Host) bool { return h.HasRole(peers.RoleActive) }) {
			t.Fatalf("one of %d founders is active after the restore to height %d", founderCount, height)
		}
	}
}

// No dial reaches the founder, as on a machine with another address. Its disk image is seconds old.
func TestRestoredFounderThatNobodyDialsDoesNotFinalizeAlone(t *testing.T) {
	s, founders, _ := restoreFoundersOfAnEndedEra(t, 1)
	s.requireWaitFor(20*Slot, founders...)
}

func TestRecentImageOfAnUnchangedSetLosesNoBlock(t *testing.T) {
	s := startScript(t, Config{Stakes: EqualStakes(1)})
	restore := planHomeRestore(s.Hosts[0])
	s.WaitForBlocks(5, s.Hosts...)
	restore()
	s.requireNoPermitFor(20 * Slot)
}

// The founder launches with a copy of its keys, and the unused original starts later.
func TestUnusedHomeOfAFounderDoesNotFinalizeAlone(t *testing.T) {
	t.Parallel()
	s := NewScriptAtGenesis(t, Config{Stakes: EqualStakes(1), HasEmptyRegistry: true})
	s.confirmDisks(s.Hosts[0])
	s.addValidator(0, 10)
	unused := s.AddHost(0)
	s.Isolate(unused)
	unused.Start()
	s.requireWaitFor(20*Slot, unused)
}

func TestForgedProofOfAnUnlistedDialerDoesNotStopRecovery(t *testing.T) {
	s := startScript(t, Config{Stakes: EqualStakes(1)})
	other := NewScript(t, Config{Seed: 1, Stakes: EqualStakes(1)})
	other.WaitForBlocks(2, other.Hosts...)
	rebootHosts(s.Hosts)
	isDone := false
	s.Hosts[0].Replica().QueryUnlisted(func(kind wire.Kind, request []byte, done func([]byte, error)) {
		other.Hosts[0].Replica().Forks.ServeUnlisted(kind, request, func(response []byte) { done(response, nil) })
		other.RunFor(ReactionTime)
	}, func() { isDone = true })
	s.WaitWithin(Slot/4, "end of the session", func() bool { return isDone })
	s.confirmDisks(s.Hosts[0])
	s.requireFinalityWithin(finalityTarget)
}

// The two histories have one genesis and one validator set.
func TestNodeStopsOnAChainThatLacksItsCheckpoint(t *testing.T) {
	for name, blockCount := range map[string]uint64{"replay": 4, "snapshot": 60} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t, Config{SnapshotIntervalBlocks: 1})
			h := s.Hosts[0]
			s.WaitForBlocks(blockCount, s.Hosts...)
			h.Kill()
			file := checkpointfile.File{FS: h.home, Path: checkpointPath}
			checkpoint := testnet.Must(file.Read(s.Genesis))
			checkpoint.Header.OutcomeRoot[0]++
			testnet.Must(0, file.Write(checkpoint))
			expectStop := func(step string) {
				h.Start()
				s.WaitWithin(40*Slot, "stop "+step, func() bool { return !h.IsRunning() })
				if len(s.Violations) != 1 || !strings.Contains(s.Violations[0].Detail, "is not on the chain of the trusted checkpoint") {
					t.Fatalf("%s: violations are %v, expected only the stop", step, s.Violations)
				}
				s.Violations = nil
			}
			expectStop("with the block on the disk")
			h.Restore(Backup{})
			s.Drop(func(m *Message) bool {
				return name == "snapshot" && m.Kind == wire.KindSyncResponse && h.IsRunning() && h.Height() == 0
			})
			expectStop("during sync")
			if hasUsedSnapshot := s.Counters["snapshot_sync"] > 0; hasUsedSnapshot != (name == "snapshot") {
				t.Errorf("the node has used a snapshot: %t", hasUsedSnapshot)
			}
		})
	}
}

func TestDamagedCheckpointIsRepairedFromItsCopy(t *testing.T) {
	s := startScript(t, Config{})
	h := s.Hosts[0]
	s.WaitForBlocks(2, s.Hosts...)
	expected := *h.Replica().Trust.GetHeader()
	h.Kill()
	testnet.Must(testnet.Must(h.home.Create(checkpointPath, vfs.WriteCategoryUnspecified)).Write([]byte("{")))
	h.Start()
	if repaired, err := (checkpointfile.File{FS: h.home, Path: checkpointPath}).Read(s.Genesis); err != nil || *repaired.Header != expected {
		t.Fatalf("checkpoint is %+v with error %v, expected block %d", repaired, err, expected.Height)
	}
	s.CheckConvergence()
}

// Only one validator saw the finalizing certificate, and wrote its checkpoint. The others need its vote again.
func TestCheckpointOfAJustifiedBlockDoesNotStopItsFinalization(t *testing.T) {
	s := NewScriptAtGenesis(t, Config{Stakes: []uint64{24, 26, 26, 24}})
	s.WaitForBlocks(1, s.Hosts...)
	victim, view := s.Hosts[0], s.Hosts[0].View()
	restore, undo := planRestore(victim), s.DropFinalizingVotes()
	finality := s.WaitForProof(view, StepCertificateF)
	heal := s.Isolate(victim)
	s.Deliver(s.Hosts[1], wire.KindAnnouncement, finality, victim)
	if s.RunFor(ReactionTime); victim.Replica().Trust.GetHeader() == nil {
		t.Fatal("the victim has no checkpoint")
	}
	s.Hosts[3].Kill()
	restore()
	heal()
	undo()
	s.WaitForBlocks(1, s.Hosts[:3]...)
}

// The validator is absent, so it is no upcoming leader.
func TestStoppedFounderIsDialedWithoutTheBackgroundLimit(t *testing.T) {
	s := startScript(t, Config{})
	s.Hosts[0].CutPower()
	if s.WaitForBlocks(20, s.Hosts[1:]...); !s.Hosts[1].Replica().BuildDialPlan().Urgent.Has(0) {
		t.Error("the dial of validator 0 is not urgent")
	}
}

// The backup lists the later validator as pending. Its connection opens in time, and its first message is late.
func TestRestoredFounderWaitsForTheHeightOfAConnectedNode(t *testing.T) {
	s := startScript(t, Config{Stakes: EqualStakes(1)})
	founder, later := s.Hosts[0], s.AddHost(s.registerValidator(0, 10))
	restore := planHomeRestore(founder)
	later.Start()
	s.WaitForRole(peers.RoleActive, later)
	undo := s.Drop(func(m *Message) bool { return m.From == later })
	restore()
	s.requireWaitFor(2*Slot, founder)
	undo()
	s.CheckConvergence()
}

package sim

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// Incident 1, Persistence: validators restarted from shared snapshots during a halt.
func TestRestoreDuringAHaltCausesNoConflict(t *testing.T) {
	for name, takeBackup := range map[string]func(s *Script, h *Host) Backup{
		"old disk":            func(_ *Script, h *Host) Backup { return h.TakeBackup() },
		"empty disk":          func(*Script, *Host) Backup { return Backup{} },
		"another node's disk": func(s *Script, _ *Host) Backup { return s.Hosts[6].TakeBackup() },
	} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t, Config{Stakes: EqualStakes(7)})
			backups := []Backup{takeBackup(s, s.Hosts[0]), takeBackup(s, s.Hosts[1])}
			s.WaitForBlocks(3, s.Hosts...)
			s.WaitForProof(s.Hosts[0].View(), StepPermitF)
			heal := s.Isolate(s.Hosts[4:]...)
			for index, backup := range backups {
				s.Hosts[index].Restore(backup)
				s.Hosts[index].Start()
			}
			s.RunFor(10 * Slot)
			heal()
			s.CheckConvergence()
		})
	}
}

// Incident 2, Staked: the signing database was dropped at each restart.
func TestRestartLoopThatErasesTheDiskCausesNoConflict(t *testing.T) {
	s := startScript(t, Config{})
	victim := s.Hosts[0]
	for range 12 {
		hasVoted := false
		s.onVote = func(voter *Host, _ types.Link) { hasVoted = hasVoted || (voter == victim && s.drawBool(0.4)) }
		s.WaitWithin(stepTimeout, "vote", func() bool { return hasVoted })
		victim.Restore(Backup{})
		victim.Start()
	}
	s.CheckConvergence()
}

// Incident 5, Nimbus: two copies started together, and both passed the duplicate check.
func TestPairStartedTogetherHasOneActiveInstance(t *testing.T) {
	s := startScript(t, Config{})
	pair := []*Host{s.Hosts[0], s.AddHost(0)}
	for range 6 {
		for _, h := range pair {
			h.Kill()
			h.Start()
		}
		s.CheckConvergence()
	}
}

// outages stop a host from taking part, and return the function that brings it back.
var outages = map[string]func(*Host) (repair func()){
	"kill":       func(h *Host) func() { h.Kill(); return h.Start },
	"power loss": func(h *Host) func() { h.CutPower(); return h.Start },
	"pause":      func(h *Host) func() { h.Pause(); return h.Resume },
	"partition":  func(h *Host) func() { return h.cluster.Isolate(h) },
}

// Incident 6, RockLogic: an old host came back with a key that had moved.
func TestOldHostReturningWithAMovedKeyCausesNoConflict(t *testing.T) {
	for name, startOutage := range outages {
		t.Run(name, func(t *testing.T) {
			s := startScript(t, Config{})
			view := s.Hosts[0].View()
			s.WaitForProof(view, StepPermitJ)
			repair, replacement := startOutage(s.FindLeader(view)), s.AddHost(s.FindLeader(view).Node)
			replacement.Start()
			s.WaitForRole(peers.RoleActive, replacement)
			s.WaitForBlocks(12, replacement)
			repair()
			s.CheckConvergence()
		})
	}
}

// Incident 8, Medalla: clocks jumped by 4 hours.
func TestClockJumpsCauseNoConflict(t *testing.T) {
	for _, offset := range []time.Duration{largeClockJump, -largeClockJump} {
		for _, hostCount := range []int{1, 2, 4} {
			for _, isRestored := range []bool{false, true} {
				t.Run(fmt.Sprintf("%v on %d hosts, restore %t", offset, hostCount, isRestored), func(t *testing.T) {
					runClockJump(startScript(t, Config{}), offset, hostCount, isRestored)
				})
			}
		}
	}
}

func runClockJump(s *Script, offset time.Duration, hostCount int, isRestored bool) {
	setClocks := func(offset time.Duration) {
		for _, h := range s.Hosts[:hostCount] {
			h.ClockOffset = offset
		}
	}
	backup := s.Hosts[0].TakeBackup()
	setClocks(offset)
	if s.RunFor(8 * Slot); isRestored {
		s.Hosts[0].Restore(backup)
		s.Hosts[0].Start()
	}
	setClocks(0)
	s.CheckConvergence()
	height := s.Height()
	s.WaitWithin(finalityDeadline, "recorded vote of validator 0", func() bool { return s.Registry().Participation[0].LastVoteHeight > height })
}

// Incident 9, Holesky: a long halt exhausted memory and disks. The test is not
// parallel, because it measures the heap.
func TestLongHaltKeepsMemoryAndDiskFlat(t *testing.T) {
	const offender, maxHeapGrowthBytes = 4, 64 << 10
	s := NewScript(t, exitConfig)
	s.withdrawDeposit(offender)
	s.ShowVotes(s.Hosts[0], s.Hosts[0], 30*time.Minute, s.SignDoubleVote(1<<40, offender))
	s.Hosts[2].Kill()
	s.Hosts[3].CutPower()
	measureUsage := func() (heapBytes, diskBytes int64) {
		for _, h := range s.Hosts {
			for _, path := range listFiles(h.disk, "") {
				diskBytes += testnet.Must(h.disk.Stat(path)).Size()
			}
		}
		var statistics runtime.MemStats
		runtime.GC()
		runtime.GC() // The second collection empties the sync.Pools.
		runtime.ReadMemStats(&statistics)
		return int64(statistics.HeapAlloc), diskBytes
	}
	s.RunFor(time.Minute)
	heapBefore, diskBefore := measureUsage()
	s.RunFor(28 * time.Minute)
	if heapBytes, diskBytes := measureUsage(); heapBytes > heapBefore+maxHeapGrowthBytes || diskBytes != diskBefore {
		t.Errorf("the heap grew by %d bytes and the disks by %d bytes", heapBytes-heapBefore, diskBytes-diskBefore)
	}
	s.RunFor(2 * time.Minute)
	s.expectEntryCounts(0, 0)
	s.Hosts[2].Start()
	s.Hosts[3].Start()
	s.WaitWithin(finalityTarget, "penalty after the halt", func() bool { return len(s.history.penalties) > 0 })
	s.CheckConvergence()
	s.expectEntryCounts(1, 0)
}

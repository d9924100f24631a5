package sim

import (
	"slices"
	"testing"

	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

var forkConfig = Config{Exempt: BeyondExemptions}

// splitPairs runs validators 0 and 1 on both sides of a partition, with validator 2 on
// the first side and validator 3 on the second. All hosts run unmodified code, but the
// operators of the second side falsely confirm their disks.
func (s *Script) splitPairs() (first, second []*Host, heal func()) {
	s.confirmAllDisks()
	first, second = s.Hosts[:3], []*Host{s.AddHost(0), s.AddHost(1), s.Hosts[3]}
	heal = s.Cut(first, second)
	second[0].Start()
	second[1].Start()
	return first, second, heal
}

// expectForkReport checks promise 2, and that the halt survives a restart.
func (s *Script) expectForkReport() *types.ForkReport {
	s.t.Helper()
	s.CheckForkReports(finalityDeadline)
	witness := s.Hosts[2]
	s.RunFor(ReactionTime)
	witness.CutPower()
	witness.Start()
	height := witness.Height()
	s.RunFor(2 * Slot)
	report := witness.Replica().Forks.Report()
	if report == nil || !slices.Equal(report.Offenders, []types.NodeID{0, 1}) || !witness.HasRole(peers.RoleHalted) || witness.Height() != height {
		s.t.Fatalf("report after a restart is %+v, expected a halt with offenders 0 and 1%v", report, (*hostSummary)(s.Cluster))
	}
	return report
}

func TestForkIsProvenByEachSlashingRule(t *testing.T) {
	for expected, viewGap := range map[types.Conflict]types.View{types.DoubleVote: 0, types.SurroundVote: 1} {
		t.Run(string(expected), func(t *testing.T) {
			s := startScript(t, forkConfig)
			// Each side finalizes one block, in its one view with leader messages.
			firstView := s.FindViewLedBy(s.Hosts[0], s.Hosts[0].View()+4)
			secondView := s.FindViewLedBy(s.Hosts[0], firstView+viewGap)
			first, second, heal := s.splitPairs()
			s.Drop(func(m *Message) bool {
				return m.IsFromLeader() && m.From.View() != map[bool]types.View{true: firstView, false: secondView}[slices.Contains(first, m.From)]
			})
			// The second side waits, so that its block has another slot.
			undo := s.Drop(func(m *Message) bool { return slices.Contains(second, m.From) && m.Kind == wire.KindTimeout })
			s.WaitForBlocks(1, first...)
			s.RunFor(3 * Slot)
			undo()
			s.WaitForBlocks(0, second...)
			heal()
			for _, evidence := range s.expectForkReport().Evidence {
				if conflict := types.FindConflict(evidence.First.Link, evidence.Second.Link); conflict != expected {
					t.Errorf("evidence is a %s, expected a %s", conflict, expected)
				}
			}
		})
	}
}

func TestForkIsProvenAcrossChangesOfTheValidatorSet(t *testing.T) {
	s := startScript(t, forkConfig)
	s.waitForEraEndingProposal(1)
	s.CheckConvergence()
	first, second, heal := s.splitPairs()
	// Each side changes the set twice, in its own way.
	for index, side := range [][]*Host{first, second, first, second} {
		h := side[2]
		s.WaitForRole(peers.RoleActive, side...)
		operation := &types.Operation{ID: s.generateID(), Kind: types.OperationDeposit, Node: h.Node, Amount: 200}
		h.addTransaction(parseRequest(s.SignOperation(int(h.Node), h.Replica().Chain.Registry().Slot, operation)))
		s.WaitForView(types.FirstView(uint64(2+index/2)), side...)
	}
	heal()
	if report := s.expectForkReport(); report.Era != 1 {
		t.Errorf("the report names era %d, expected era 1", report.Era)
	}
}

// The node has lost its data. Its trusted checkpoint is on the first branch, and it reaches the second one first.
func syncOtherBranch(t *testing.T, isCheckpointOwn bool) (s *Script, h *Host, reconnect func()) {
	s = NewScriptAtGenesis(t, forkConfig)
	first, second, heal := s.splitPairs()
	h = first[2]
	undo := s.Drop(func(m *Message) bool { return slices.Contains(second, m.From) }) // Its blocks get other slots.
	s.WaitForBlocks(4, first...)
	undo()
	s.WaitForBlocks(4, second...)
	h.Kill()
	h.Restore(Backup{})
	if !isCheckpointOwn {
		h.home = cloneSynced(first[0].home) // As with --checkpoint
	}
	reconnect = s.Isolate(first[:2]...)
	heal()
	h.Start()
	s.WaitForBlocks(8, second...)
	return s, h, reconnect
}

func TestNodeWithACheckpointOfAnotherBranchHaltsWithAReport(t *testing.T) {
	for name, isCheckpointOwn := range map[string]bool{"own": true, "given": false} {
		t.Run(name, func(t *testing.T) {
			s, h, reconnect := syncOtherBranch(t, isCheckpointOwn)
			reconnect()
			s.CheckForkReports(finalityDeadline)
			if s.RunFor(40 * Slot); !h.IsRunning() {
				t.Fatal("the node has exited after its report")
			}
			s.expectForkReport()
		})
	}
}

// Commit 3c61a0d wrote no file of the own height.
func TestUpgradedNodeWritesItsOwnCheckpoint(t *testing.T) {
	s := startScript(t, Config{})
	h := s.Hosts[0]
	s.WaitForBlocks(4, h)
	h.Kill()
	if err := h.home.Remove(checkpointPath + ".own-height"); err != nil {
		t.Fatal(err)
	}
	h.Start()
	s.WaitWithin(8*Slot, "own checkpoint", func() bool { return h.Replica().Trust.IsCheckpointOwn() })
}

func TestNodeWaitsForTheBranchOfItsOwnCheckpoint(t *testing.T) {
	s, h, reconnect := syncOtherBranch(t, true)
	height := h.Height()
	for _, step := range []string{"after the sync", "after a restart"} {
		if s.RunFor(30 * Slot); !h.HasRole(peers.RoleHalted) || h.Height() != height || h.Replica().Forks.HasVerifiedHalt() {
			t.Fatalf("%s: expected role halted at height %d without a verified fork%v", step, height, (*hostSummary)(s.Cluster))
		}
		h.CutPower()
		h.Start()
	}
	reconnect()
	s.expectForkReport()
}

func TestForkNeedsAReportWhileOneDiskHasEachBranch(t *testing.T) {
	for event, restoredCount := range map[string]int{"fork": 2, "erased_fork": 3} {
		t.Run(event, func(t *testing.T) {
			s := startScript(t, forkConfig)
			first, second, heal := s.splitPairs()
			s.WaitForBlocks(2, slices.Concat(first, second)...)
			for _, h := range second[:restoredCount] {
				h.Restore(Backup{})
			}
			heal()
			applyToHosts(second, (*Host).Start)
			if s.checkForkOutcome(convergenceTimeout); s.Counters[event] != 1 {
				t.Errorf("the events are %v, expected %s", s.Counters, event)
			}
		})
	}
}

package forkwatch

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/loop/looptest"
	"marlowe.example/marrow/internal/replica/slashing/forkwatch/forktest"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/storage/voteindex"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func buildReport(fork *forktest.Fork, height uint64) *types.ForkReport {
	other := testnet.Must(voteindex.ReadBranch(fork.Sides[1].Store, height))
	return testnet.Must(voteindex.BuildForkReport(fork.Genesis, fork.Scheme, fork.Sides[0].Prover, other))
}

// newUnforkedCluster returns nodes that all have the blocks of steps.
func newUnforkedCluster(common, steps []forktest.Step) *cluster {
	c := newCluster(testnet.Config{}, forktest.Scenario{Common: common, First: steps}, 0)
	c.Sides[1] = c.Sides[0]
	for id := range types.NodeID(12) {
		c.nodes = append(c.nodes, c.startNode(id, vfs.NewCrashableMem()))
	}
	return c
}

func (c *cluster) showReport(report *types.ForkReport) (err error) {
	err = errors.New("ExamineReport has not finished")
	c.nodes[0].ExamineReport(report.OmitSetProofs(), func(result error) { err = result })
	c.runForSlots(6)
	return err
}

// The other nodes drop notices with a report, like those of 6412435f. Node 0 is below the fork.
func TestReportShownToALaggingNodeHaltsPeersThatReadNoReport(t *testing.T) {
	scenario := forktest.Scenario{Common: make([]forktest.Step, 2), First: make([]forktest.Step, 3), Second: make([]forktest.Step, 3)}
	for side := range 2 {
		c := newCluster(testnet.Config{}, scenario, 0)
		report, peerSide := buildReport(c.Fork, c.Height), c.Sides[side]
		c.Sides[0] = forktest.New(testnet.Config{}, forktest.Scenario{Common: scenario.Common}).Sides[0]
		c.Sides[1] = peerSide
		for _, id := range []types.NodeID{0, 1, 3, 5} {
			c.nodes = append(c.nodes, c.startNode(id, vfs.NewCrashableMem()))
		}
		c.network.Filter = func(m *looptest.Message) bool {
			return m.Kind != wire.KindForkNotice || codec.Decode(m.Payload, new(voteindex.Branch)) == nil
		}
		testnet.Must(0, c.showReport(report))
		for _, node := range c.nodes {
			if !node.IsHalted() {
				t.Errorf("node %d has not halted beside peers on side %d", node.process.Peer.Node, side)
			}
		}
	}
}

func TestShownReportOfEachKindHaltsEveryNode(t *testing.T) {
	scenario := forktest.Scenario{Common: []forktest.Step{{EndsEra: true}, {}}, First: make([]forktest.Step, 3), Second: make([]forktest.Step, 3)}
	fork := forktest.New(testnet.Config{}, scenario)
	set := fork.Sides[0].Ledger.Registry().Set
	withoutEvidence := buildReport(fork, fork.Height)
	withoutEvidence.Evidence = nil
	testnet.Must(0, withoutEvidence.Summarize(fork.Genesis, set))
	withStep := new(*withoutEvidence)
	step := withStep.Branches[1].Justification
	step.Certificates = step.Certificates[len(step.Certificates)-1:]
	withStep.Branches, withStep.StepBranch = []types.FinalityProof{withStep.Branches[0], {Justification: step}}, &types.StepBranch{FromEra: 1}
	reports := map[string]*types.ForkReport{
		"complete": buildReport(fork, fork.Height), "no common parent": buildReport(fork, fork.Height+2), "no evidence": withoutEvidence, "step": withStep,
	}
	for name, report := range reports {
		for _, steps := range [][]forktest.Step{scenario.First, nil} {
			t.Run(fmt.Sprint(name, "/blocks after the fork point ", len(steps)), func(t *testing.T) {
				c := newUnforkedCluster(scenario.Common, steps)
				testnet.Must(0, c.showReport(report))
				for id, node := range append(slices.Clone(c.nodes), c.simulatePowerLoss(0)) {
					if !node.IsHalted() || node.Report() == nil || node.Report().FindDisputedHeight() > fork.Height {
						t.Fatalf("node %d has halted %t with the report %+v, expected a halt from height %d", id, node.IsHalted(), node.Report(), fork.Height)
					}
				}
			})
		}
	}
}

func TestShownReportOfTwoOtherBranchesDisputesTheOwnOne(t *testing.T) {
	fork := forktest.New(testnet.Config{}, forktest.Scenario{Common: make([]forktest.Step, 3), First: []forktest.Step{{}}, Second: []forktest.Step{{}}})
	c := newUnforkedCluster(make([]forktest.Step, 1), append([]forktest.Step{{SkippedViews: 9}}, make([]forktest.Step, 3)...))
	testnet.Must(0, c.showReport(buildReport(fork, fork.Height)))
	if node := c.nodes[0]; !node.IsHalted() || node.Report().FindDisputedHeight() > 2 {
		t.Fatalf("halted is %t from height %d, expected a halt from at most height 2", node.IsHalted(), node.Report().FindDisputedHeight())
	}
}

func TestShownReportNeedsTheSignaturesOfTheNodesOwnSet(t *testing.T) {
	scenario := forktest.Scenario{Common: []forktest.Step{{EndsEra: true}}, First: []forktest.Step{{}}, Second: []forktest.Step{{}}}
	fork := forktest.New(testnet.Config{}, scenario)
	c := newUnforkedCluster(nil, nil)
	if err := c.showReport(buildReport(fork, fork.Height)); !errors.Is(err, voteindex.ErrUnknownEra) || c.nodes[0].IsHalted() {
		t.Errorf("a report of a later era gives the error %v, expected ErrUnknownEra and no halt", err)
	}
	for name, forgeReport := range map[string]func(*types.ForkReport){
		"branch":   func(r *types.ForkReport) { r.Branches[1].Header.Slot++ },
		"evidence": func(r *types.ForkReport) { r.Evidence[0].Second.Signature = r.Evidence[0].First.Signature },
		"no proof": func(r *types.ForkReport) { r.Branches[1].Certificates = nil },
		"step": func(r *types.ForkReport) {
			r.Evidence, r.StepBranch, r.Branches[1].Certificates = nil, new(types.StepBranch), r.Branches[1].Certificates[1:]
			r.Branches[1].Certificates[0].Signature = r.Branches[0].Certificates[1].Signature
		},
	} {
		c, report := newUnforkedCluster(scenario.Common, nil), buildReport(forktest.New(testnet.Config{}, scenario), fork.Height)
		forgeReport(report)
		if err := c.showReport(report); err == nil || c.nodes[0].IsHalted() || c.nodes[0].Report() != nil {
			t.Errorf("a report with a forged %s gives the error %v, expected one and no halt", name, err)
		}
	}
}

func TestShownReportOfWithdrawnKeysHaltsNoNode(t *testing.T) {
	c := newClusterWithShortPeriod()
	c.Sides[0].WithdrawOffenders()
	c.Sides[0].AppendSteps(make([]forktest.Step, unbondingBlocks+1)...)
	c.nodes[1].process.Stop()
	testnet.Must(0, c.showReport(buildReport(c.Fork, c.Height)))
	if node := c.nodes[0]; node.IsHalted() || len(node.evidence) == 0 {
		t.Errorf("halted is %t with %d evidence records, expected no halt and some evidence", node.IsHalted(), len(node.evidence))
	}
}

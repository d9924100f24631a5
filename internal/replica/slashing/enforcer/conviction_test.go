package enforcer

import (
	"testing"
	"time"

	"marlowe.example/marrow/types"
)

const exitingValidator = 4

// submitEvidence shows an offense of exitingValidator to node 0, and runs for one slot. The result is empty until its answer.
func (c *cluster) submitEvidence() *Verdict {
	verdict := new(Verdict)
	c.nodes[0].Submit("test", nil, []types.Evidence{c.SignDoubleVote(1000, exitingValidator)}, func(verdicts []Verdict) { *verdict = verdicts[0] })
	c.runForSlots(1)
	return verdict
}

func (c *cluster) requireVerdict(verdict *Verdict, expected Status) {
	c.t.Helper()
	if verdict.Status != expected {
		c.t.Fatalf("the verdict is %+v, expected status %q", verdict, expected)
	}
}

func TestLaggingNodeConvictsNoKeyThatIsPaidOut(t *testing.T) {
	c := newCluster(t, 5)
	c.withdrawDeposits(1, exitingValidator)
	c.AppendBlock()
	payout := c.AppendBlock()
	for _, node := range c.nodes[1:] {
		node.HandleFinalized(payout)
	}
	first := c.submitEvidence()
	c.runForSlots(convictionTimeoutSlots)
	c.requireVerdict(first, StatusUndecided)
	second := c.submitEvidence()
	c.nodes[0].HandleFinalized(payout)
	c.runForSlots(1)
	c.requireVerdict(second, StatusNoDeposit)
}

func TestApprovedPayoutPreventsAConviction(t *testing.T) {
	for name, forgetApproval := range map[string]func(*cluster, types.NodeID){
		"running": func(*cluster, types.NodeID) {},
		"restarted": func(c *cluster, id types.NodeID) {
			c.simulatePowerLoss(id)
		},
		"standby that has taken over": func(c *cluster, id types.NodeID) {
			node := c.nodes[id]
			clear(node.approvals.heights)
			node.process.IsUnsynced = true
			node.HandleTick()
			node.process.IsUnsynced = false
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 5)
			c.withdrawDeposits(0, exitingValidator)
			c.runForSlots(time.Duration(c.Tip.Header.Slot))
			block := &types.Block{Header: types.Header{Height: c.Tip.Header.Height + 1}, Votes: types.Votes{Certificates: c.Tip.Certificates}}
			if approvers := c.collectApprovals(block, c.Ledger.Registry()); approvers.Count() != len(c.nodes) {
				t.Fatalf("the payout has the approvers %v, expected all", approvers)
			}
			for id := range types.NodeID(len(c.nodes)) {
				forgetApproval(c, id)
			}
			verdict := c.submitEvidence()
			c.requireVerdict(verdict, "")
			c.publishBlock(c.AppendBlock())
			c.runForSlots(1)
			c.requireVerdict(verdict, StatusNoDeposit)
		})
	}
}

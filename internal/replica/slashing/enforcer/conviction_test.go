package enforcer

import (
	"slices"
	"testing"
	"time"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/testing/testnet"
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

// buildTakeover returns the tip as if it had registered other processes for the validators 1 and 2.
func (c *cluster) buildTakeover() *ledger.Finalized {
	tip := c.Blocks[len(c.Blocks)-1]
	finalized, result, registry := *tip, *tip.Result, *tip.Result.Registry
	registry.Validators = slices.Clone(registry.Validators)
	registry.Validators[1].Incarnation.ID[0]++
	registry.Validators[2].Incarnation.ID[0]++
	registry.Set = testnet.Must(types.NewValidatorSet(registry.Set.Era()+1, registry.Set.Validators()))
	finalized.Result, result.Registry, result.EndsEra = &result, &registry, true
	return &finalized
}

// The quorum needs one of the nodes 1 and 2, whose standbys may have approved the payout.
func TestFormerPrimariesConfirmNoConviction(t *testing.T) {
	for name, test := range map[string]struct {
		applyTakeover func(c *cluster, takeover *ledger.Finalized)
		expected      Status
	}{
		"no takeover": {func(*cluster, *ledger.Finalized) {}, StatusConvicted},
		"earlier era": {func(c *cluster, takeover *ledger.Finalized) {
			for _, id := range []int{0, 3, 4} {
				c.nodes[id].HandleFinalized(takeover)
			}
		}, StatusUndecided},
		"approved takeover": {func(c *cluster, takeover *ledger.Finalized) {
			block := &types.Block{Header: types.Header{Height: c.Tip.Header.Height + 1}}
			for _, node := range c.nodes[1:3] {
				node.AllowBlock(block, takeover.Result, 0)
			}
		}, StatusUndecided},
		"finalized takeover": {(*cluster).publishBlock, StatusUndecided},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 5)
			c.withdrawDeposits(0, exitingValidator)
			c.runForSlots(time.Duration(c.Tip.Header.Slot))
			test.applyTakeover(c, c.buildTakeover())
			verdict := c.submitEvidence()
			c.runForSlots(convictionTimeoutSlots)
			c.requireVerdict(verdict, test.expected)
		})
	}
}

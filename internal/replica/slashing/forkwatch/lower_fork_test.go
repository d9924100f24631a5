package forkwatch

import (
	"testing"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/slashing/forkwatch/forktest"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/storage/voteindex"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// haltOnHigherFork halts node 0 on a fork at height 5, and returns a third branch from height 2.
func haltOnHigherFork(t *testing.T) (*cluster, *voteindex.Branch) {
	c := newCluster(testnet.Config{}, forktest.Scenario{Common: make([]forktest.Step, 4), First: []forktest.Step{{}}, Second: []forktest.Step{{}}}, 1)
	c.deliverNotice(1, testnet.Must(voteindex.ReadBranch(c.Sides[1].Store, c.Height)))
	if height := c.nodes[0].Report().FindDisputedHeight(); height != 5 {
		t.Fatalf("disputed height is %d, expected 5", height)
	}
	lower := forktest.New(testnet.Config{}, forktest.Scenario{Common: []forktest.Step{{}}, Second: []forktest.Step{{}}})
	return c, testnet.Must(voteindex.ReadBranch(lower.Sides[1].Store, lower.Height))
}

// deliverNotice passes branch to node 0, and runs for one slot.
func (c *cluster) deliverNotice(sender types.NodeID, branch *voteindex.Branch) {
	testnet.Must(0, c.nodes[0].ctx.Dispatch(wire.Peer{Node: sender}, wire.KindForkNotice, codec.Encode(branch)))
	c.runForSlots(1)
}

func TestLowerForkIsExpectedUntilItsNoticeIsVerified(t *testing.T) {
	c, notice := haltOnHigherFork(t)
	node := c.nodes[0]
	// A peer's notices fail while the node syncs, which raises its backoff.
	node.states[2] = &peerState{nextStartAt: node.ctx.Elapsed() + maxBackoffSlots*node.ctx.Slot}
	for node.Report().FindDisputedHeight() != 2 {
		if !node.MayHaveLowerFork() {
			t.Fatalf("the wait has ended with disputed height %d, expected 2", node.Report().FindDisputedHeight())
		}
		c.deliverNotice(2, notice)
	}
	for range lowerForkWaitSlots {
		c.deliverNotice(2, notice)
	}
	if node.MayHaveLowerFork() {
		t.Error("notices of the reported fork extend the wait")
	}
}

func TestFalseNoticesOfALowerForkHaveABoundedEffect(t *testing.T) {
	c, notice := haltOnHigherFork(t)
	notice.Proof.Header.OutcomeRoot[0]++
	for range maxLowerForkWaitSlots {
		c.deliverNotice(2, notice)
	}
	if node := c.nodes[0]; node.MayHaveLowerFork() || node.Report().FindDisputedHeight() != 5 {
		t.Errorf("MayHaveLowerFork is %t at disputed height %d, expected false at 5", node.MayHaveLowerFork(), node.Report().FindDisputedHeight())
	}
}

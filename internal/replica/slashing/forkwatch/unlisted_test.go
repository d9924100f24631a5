package forkwatch

import (
	"slices"
	"testing"

	"marlowe.example/marrow/internal/replica/loop/looptest"
	"marlowe.example/marrow/internal/replica/slashing/forkwatch/forktest"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/testing/testnet"
)

// runUnlistedSession lets two nodes that are no peers talk, and returns the kinds that acceptor sent.
func (c *cluster) runUnlistedSession(t *testing.T, acceptor, dialer *testNode) (kinds []wire.Kind) {
	t.Helper()
	c.network.Filter = func(*looptest.Message) bool { return false }
	doneCount := 0
	acceptor.InvestigateUnlisted(func(kind wire.Kind, payload []byte, done func([]byte, error)) {
		kinds = append(kinds, kind)
		dialer.ServeUnlisted(kind, payload, func(response []byte) { done(response, nil) })
	}, func() { doneCount++ })
	if c.runForSlots(3); doneCount != 1 {
		t.Fatalf("the session ended %d times, expected once", doneCount)
	}
	return kinds
}

func TestUnlistedSessionHaltsBothSides(t *testing.T) {
	for name, scenario := range forktest.Scenarios {
		for acceptor := range 2 {
			c := newCluster(testnet.Config{}, scenario, 2)
			c.runUnlistedSession(t, c.nodes[acceptor], c.nodes[1-acceptor])
			for id, node := range c.nodes {
				if !node.IsHalted() || !isComplete(node.Report()) || node.Report().Height != c.Height {
					t.Errorf("%s, acceptor %d: node %d has no halt with a complete report at height %d", name, acceptor, id, c.Height)
				}
			}
		}
	}
}

func TestUnlistedDialerWithoutAForkGetsNoProof(t *testing.T) {
	c := newCluster(testnet.Config{}, forktest.Scenario{Common: make([]forktest.Step, 3), First: make([]forktest.Step, 30)}, 2)
	if kinds := c.runUnlistedSession(t, c.nodes[0], c.nodes[1]); slices.Contains(kinds, wire.KindForkNotice) || c.nodes[0].IsHalted() {
		t.Errorf("the acceptor sent %v, and halted is %v; expected only requests and no halt", kinds, c.nodes[0].IsHalted())
	}
}

func TestUnlistedNodeCannotHaltANodeBehindItsCheckpoint(t *testing.T) {
	for acceptor := range 2 {
		c := newForkedPair()
		c.nodes[0].ctx.IgnoresKind = func(wire.Kind) bool { return true }
		if c.runUnlistedSession(t, c.nodes[acceptor], c.nodes[1-acceptor]); c.nodes[0].IsHalted() {
			t.Errorf("with acceptor %d, the node behind its checkpoint halted", acceptor)
		}
	}
}

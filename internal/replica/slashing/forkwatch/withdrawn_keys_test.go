package forkwatch

import (
	"slices"
	"testing"

	"marlowe.example/marrow/internal/replica/slashing/forkwatch/forktest"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/internal/storage/prover"
	"marlowe.example/marrow/internal/testing/knownissue"
	"marlowe.example/marrow/types"
)

// storeWithoutEraProofs is a store after a snapshot sync, before backfill.
type storeWithoutEraProofs struct{ prover.Blocks }

func (storeWithoutEraProofs) ReadEraProof(uint64) (*types.EraProof, error) {
	return nil, blockstore.ErrNotFound
}

func TestWithdrawnKeysCannotHaltANodeThatLacksEraProofs(t *testing.T) {
	c := newClusterWithShortPeriod()
	c.Sides[0].AppendSteps(forktest.Step{})
	c.Sides[0].WithdrawOffenders()
	c.Sides[0].AppendSteps(make([]forktest.Step, 40)...)
	node := c.nodes[0]
	node.store = prover.New(prover.Config{Genesis: c.Genesis, Scheme: c.Scheme, Blocks: storeWithoutEraProofs{node.side.Store}})
	exchangeFinality(node, c.nodes[1])
	if c.runForSlots(5); node.IsHalted() || node.Report() == nil {
		t.Error("keys of an era that ended 40 blocks ago halted the node or gave no report, with unbonding_blocks 4")
	}
}

func TestOldForkOfCurrentValidatorsHaltsANode(t *testing.T) {
	c := newClusterWithShortPeriod()
	c.Sides[0].AppendSteps(append([]forktest.Step{{EndsEra: true}}, make([]forktest.Step, 40)...)...)
	exchangeFinality(c.nodes[0], c.nodes[1])
	if c.runForSlots(5); !c.nodes[0].IsHalted() {
		t.Error("the node runs beside a fork whose offenders hold half of the current stake")
	}
}

func TestForkWithoutAHaltPassesItsEvidenceOn(t *testing.T) {
	c := newClusterWithShortPeriod()
	c.Sides[0].WithdrawOffenders()
	c.Sides[0].AppendSteps(make([]forktest.Step, unbondingBlocks+1)...)
	node := c.nodes[0]
	exchangeFinality(node, c.nodes[1])
	c.runForSlots(5)
	if node.IsHalted() || len(node.evidence) == 0 || !slices.Equal(node.evidence[0].Offenders(), types.NewBitmap(forktest.Offenders...)) {
		t.Errorf("halted is %v with %d evidence records, expected no halt and evidence against %v", node.IsHalted(), len(node.evidence), forktest.Offenders)
	}
}

// The node cannot tell this fork from one that keys forged after their payout.
func TestForkOfPaidOutKeysHaltsANode(t *testing.T) {
	knownissue.ExpectFailure(t, "Paid-out keys can sign another history", "the node runs beside a fork", func(t *testing.T) {
		c := newClusterWithShortPeriod()
		c.Sides[0].WithdrawOffenders()
		c.Sides[0].AppendSteps(make([]forktest.Step, 40)...)
		exchangeFinality(c.nodes[0], c.nodes[1])
		if c.runForSlots(5); !c.nodes[0].IsHalted() {
			t.Error("the node runs beside a fork")
		}
	})
}

package enforcer

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/loop/looptest"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/internal/testing/testnet/testchain"
	"marlowe.example/marrow/types"
)

// countingScheme counts the signature checks of one node.
type countingScheme struct {
	bls.Scheme
	checkCount int
}

func (s *countingScheme) Verify(checks ...bls.Check) bool {
	s.checkCount += len(checks)
	return s.Scheme.Verify(checks...)
}

type testNode struct {
	*Enforcer
	process *looptest.Node
	fs      *vfs.MemFS
	scheme  *countingScheme
}

// cluster runs real enforcers and a real ledger under a scripted consensus, in
// which validators lead in turn and each view takes one slot.
type cluster struct {
	*testchain.Chain
	t       testing.TB
	network *looptest.Network
	nodes   []*testNode
	view    types.View
	// censors propose neither evidence nor stray votes, and approve everything.
	censors                    types.Bitmap
	refusedCount, messageCount int
}

func newCluster(t testing.TB, validatorCount int) *cluster {
	c := &cluster{t: t, Chain: testchain.New(testnet.New(testnet.Config{
		Stakes: slices.Repeat([]uint64{1000_00}, validatorCount),
		Edit:   func(genesis *types.Genesis) { genesis.UnbondingBlocks = 4 },
	}))}
	c.network = looptest.NewNetwork(1, c.Genesis, c.Scheme)
	c.network.Latency, c.network.JobDuration = 40*time.Millisecond, 20*time.Millisecond
	c.network.Filter = func(*looptest.Message) bool {
		c.messageCount++
		return true
	}
	for id := range types.NodeID(validatorCount) {
		c.nodes = append(c.nodes, c.startNode(id, vfs.NewCrashableMem()))
	}
	t.Cleanup(func() {
		for id, node := range c.nodes {
			if node.process.Failure != nil || len(node.process.DispatchErrors) > 0 {
				t.Errorf("node %d failed with %v and has dispatch errors %v", id, node.process.Failure, node.process.DispatchErrors)
			}
		}
	})
	return c
}

func (c *cluster) ReadVotes(height uint64) (*types.Votes, error) {
	return &c.Blocks[height-1].Block.Votes, nil
}

func (c *cluster) startNode(id types.NodeID, fs *vfs.MemFS) *testNode {
	node := &testNode{process: c.network.AddNode(id), fs: fs, scheme: &countingScheme{Scheme: c.Scheme}}
	node.process.Context.Scheme = node.scheme
	node.Enforcer = testnet.Must(Open(node.process.Context, fs, "/slasher", node.process, c, c.Ledger.Registry()))
	node.ctx.RunEvery(node.ctx.Slot, node.HandleTick)
	return node
}

func (c *cluster) simulatePowerLoss(id types.NodeID) {
	c.nodes[id].process.Stop()
	c.nodes[id] = c.startNode(id, c.nodes[id].fs.CrashClone(vfs.CrashCloneCfg{}))
}

// findLeader starts with validator 1, so that node 0 leads last.
func (c *cluster) findLeader(view types.View) types.NodeID {
	return types.NodeID(int(view) % len(c.nodes))
}

// runView calls afterSelection, unless nil, just after the leader has selected,
// which is the worst time for new evidence.
func (c *cluster) runView(afterSelection func()) {
	c.view++
	registry, leader := c.Ledger.Registry(), c.findLeader(c.view)
	for _, node := range c.nodes {
		node.HandleView(c.view, leader, c.findLeader(c.view+1))
	}
	block := &types.Block{Header: types.Header{View: c.view}, Votes: types.Votes{Certificates: c.Tip.Certificates}}
	if !c.censors.Has(leader) {
		block.Votes.Evidence, block.Votes.StrayVotes = c.nodes[leader].SelectForBlock(registry)
	}
	if afterSelection != nil {
		afterSelection()
	}
	c.runForSlots(1)
	if !registry.Set.IsQuorum(registry.Set.SumStake(c.collectApprovals(block, registry))) {
		c.refusedCount++
		return
	}
	finalized := c.AppendBlockAt(c.NextSlot(), block.Votes.Evidence)
	finalized.Block.Votes.StrayVotes = block.Votes.StrayVotes
	c.publishBlock(finalized)
}

func (c *cluster) collectApprovals(block *types.Block, registry *ledger.Registry) (approvers types.Bitmap) {
	for _, evidence := range block.Votes.Evidence {
		if !c.Scheme.Verify(testnet.Must(evidence.BuildChecks(c.GenesisHash, registry.Keys))...) {
			c.t.Fatalf("leader of view %d selected invalid evidence", c.view)
		}
	}
	_, result, err := testchain.ExecuteBlock(c.Ledger, nil, c.NextSlot(), block, false)
	if err != nil || len(block.Votes.StrayVotes) > types.MaxStrayVotesPerBlock {
		c.t.Fatalf("block of view %d with %d stray votes is invalid: %v", c.view, len(block.Votes.StrayVotes), err)
	}
	for id, node := range c.nodes {
		if node.AllowBlock(block, result, c.findLeader(c.view)) {
			approvers.Add(types.NodeID(id))
		}
	}
	return approvers.Union(c.censors)
}

func (c *cluster) publishBlock(finalized *ledger.Finalized) {
	for _, node := range c.nodes {
		node.HandleFinalized(finalized)
	}
}

func (c *cluster) runForSlots(count time.Duration) {
	c.network.RunFor(count * c.Genesis.SlotDuration())
}

func (c *cluster) runViews(count int) {
	for range count {
		c.runView(nil)
	}
}

// requireStatus submits votes or evidence to a node, and checks every verdict.
func (c *cluster) requireStatus(expected Status, id int, votes []types.Aggregate, evidence ...types.Evidence) {
	c.t.Helper()
	var verdicts []Verdict
	c.nodes[id].Submit("test", votes, evidence, func(received []Verdict) { verdicts = received })
	if !c.network.RunUntil(c.Genesis.SlotDuration(), func() bool { return verdicts != nil }) {
		c.t.Fatal("Submit did not finish within a slot")
	}
	for index, verdict := range verdicts {
		if verdict.Status != expected {
			c.t.Fatalf("verdict %d is %+v, expected status %q", index, verdict, expected)
		}
	}
}

func (c *cluster) requirePenalties(expected ...types.NodeID) {
	c.t.Helper()
	var penalized []types.NodeID
	for _, finalized := range c.Blocks {
		for _, penalty := range finalized.Result.Results.Penalties {
			penalized = append(penalized, penalty.Validator)
		}
	}
	if slices.Sort(penalized); !slices.Equal(penalized, expected) {
		c.t.Fatalf("after view %d the penalties are for %v, expected %v", c.view, penalized, expected)
	}
}

func (c *cluster) signVote(source, target uint64, signer types.NodeID) []types.Aggregate {
	return []types.Aggregate{c.SignVotes(types.Link{Source: types.Checkpoint{Round: source}, Target: types.Checkpoint{Round: target}}, signer)}
}

// withdrawDeposits starts the withdrawals, and finalizes all but remainingBlocks
// of the blocks before the payout.
func (c *cluster) withdrawDeposits(remainingBlocks uint64, validators ...types.NodeID) {
	var batches [][]byte
	for _, validator := range validators {
		batches = append(batches, c.SignOperation(int(validator), c.NextSlot(), &types.Operation{ID: "exit", Kind: types.OperationWithdraw, Node: validator}))
	}
	finalized := c.AppendBlock(batches...)
	for c.Tip.Header.Height+remainingBlocks+1 < c.Ledger.Registry().Validators[validators[0]].PayoutHeight {
		finalized = c.AppendBlock()
	}
	c.publishBlock(finalized)
}

func listRange(first, end types.NodeID) (ids []types.NodeID) {
	for id := first; id < end; id++ {
		ids = append(ids, id)
	}
	return ids
}

package blocksync

import (
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/blockbody"
	"marlowe.example/marrow/internal/replica/chain"
	"marlowe.example/marrow/internal/replica/loop/looptest"
	"marlowe.example/marrow/internal/replica/resolver"
	"marlowe.example/marrow/internal/replica/resolver/resolvertest"
	"marlowe.example/marrow/internal/replica/trust"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/internal/storage/prover"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/internal/testing/testnet/testchain"
	"marlowe.example/marrow/types"
)

const (
	testDirectory              = "data"
	testSnapshotIntervalBlocks = 4
	// A node at height 0 replays up to replayHeight, and fetches the snapshot at
	// snapshotHeight to reach longHeight.
	replayHeight   = 30
	snapshotHeight = 96
	longHeight     = 101
)

var (
	testNetwork  = testnet.New(testnet.Config{})
	getTestChain = sync.OnceValue(func() *testchain.Chain { return buildChain(testNetwork, longHeight, "main") })
)

// buildChain returns a chain in which every 24th block ends an era, and in which
// runs of blocks are final only as ancestors. IDs start with prefix.
func buildChain(network *testnet.Network, lastHeight uint64, prefix string) *testchain.Chain {
	source := testchain.New(network)
	for height := uint64(1); height <= lastHeight; height++ {
		id := fmt.Sprintf("%s-%d", prefix, height)
		transaction := source.SignTransfer(0, 1, id, 1, height)
		if height%24 == 0 {
			transaction = source.SignOperation(0, height, &types.Operation{ID: id, Kind: types.OperationDeposit, Amount: 1})
		}
		if event := source.AppendBlock(transaction); height%24 >= 7 && height%24 < 14 {
			source.Tip.Certificates = source.Tip.Certificates[:1]
			event.Proof.Justification = source.Tip
		}
	}
	return source
}

type testNode struct {
	*looptest.Node
	*Syncer
	table *resolvertest.Peers
	// heldBatches are those that dissemination has delivered, by hash.
	heldBatches map[types.Hash][]byte
	fs          vfs.FS
	conflicts   []wire.Peer
	// executedCount is the number of blocks that the node finalized by replay.
	executedCount int
}

func (n *testNode) findHeldBatches(hashes []types.Hash) (batches [][]byte) {
	for _, hash := range hashes {
		batches = append(batches, n.heldBatches[hash])
	}
	return batches
}

type cluster struct {
	*looptest.Network
	t      testing.TB
	source *testchain.Chain
	nodes  []*testNode
}

func newCluster(t testing.TB, seed uint64, source *testchain.Chain) *cluster {
	return &cluster{Network: looptest.NewNetwork(seed, source.Genesis, source.Scheme), t: t, source: source}
}

func (c *cluster) startNode(fs vfs.FS, directory string) *testNode {
	node := &testNode{Node: c.AddNode(types.NodeID(len(c.nodes))), fs: fs}
	if _, isTest := c.t.(*testing.T); isTest {
		node.Context.Logger = slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("node", node.Peer.Node)
	}
	blocks := testnet.Must(blockstore.Open(fs, directory, c.source.Genesis))
	state := testnet.Must(ledger.New(c.source.Genesis, c.source.Scheme))
	var tip *chain.Chain
	updateHeight := func() { node.Height = tip.Finality().Header.Height }
	tip = testnet.Must(chain.Open(node.Context, blocks, state, updateHeight))
	updateHeight()
	proofs := prover.New(prover.Config{Genesis: c.source.Genesis, Scheme: c.source.Scheme, Blocks: blocks, GetRegistry: state.Registry})
	fetcher, table := resolvertest.New(node.Node)
	bodies := blockbody.New(node.Context, blockbody.Dependencies{
		Resolver: fetcher, Peers: table, Chain: tip, Store: blocks, FindHeld: node.findHeldBatches,
	})
	node.table, node.Syncer = table, New(node.Context, Dependencies{
		Chain: tip, Peers: table, Store: blocks, Ledger: state, Prover: proofs, Resolver: fetcher, Bodies: bodies,
		OnConflict:          func(peer wire.Peer) { node.conflicts = append(node.conflicts, peer) },
		FindCheckpointAhead: func() *trust.Checkpoint { return nil },
	})
	node.SnapshotIntervalBlocks = testSnapshotIntervalBlocks
	node.Context.RunEvery(node.Context.Slot, node.HandleTick)
	tip.Subscribe(node.HandleFinalized)
	tip.Subscribe(func(*ledger.Finalized) { node.executedCount++ })
	c.nodes = append(c.nodes, node)
	return node
}

// finalizeBlocks gives node the blocks of source up to height, as consensus would.
func (c *cluster) finalizeBlocks(node *testNode, source *testchain.Chain, height uint64) {
	var blocks []*types.Block
	for _, event := range source.Blocks[node.Height:height] {
		if blocks = append(blocks, event.Block); event.Proof.IsFinal() {
			isDone := false
			node.chain.Import(blocks, event.Proof.Certificates, func(err error) { isDone = testnet.Must(true, err) })
			c.RunUntil(time.Minute, func() bool { return isDone && !node.snapshots.isWriting && node.snapshots.pendingIncrementCount == 0 })
			blocks = nil
		}
	}
}

// startNodes starts count nodes that have finalized up to height.
func (c *cluster) startNodes(count int, height uint64) (nodes []*testNode) {
	fs, isolated := vfs.NewCrashableMem(), newCluster(c.t, 0, c.source)
	original := isolated.startNode(fs, testDirectory)
	isolated.finalizeBlocks(original, c.source, height)
	testnet.Must(0, original.store.Close())
	for range count {
		nodes = append(nodes, c.startNode(fs.CrashClone(vfs.CrashCloneCfg{}), testDirectory))
	}
	return nodes
}

func (c *cluster) requireWithinSlots(slotCount time.Duration, description string, condition func() bool) {
	c.t.Helper()
	if !c.RunUntil(slotCount*c.source.Genesis.SlotDuration(), condition) {
		last := c.nodes[len(c.nodes)-1]
		c.t.Fatalf("no %s within %d slots; the last node has height %d, %+v and failure %v", description, slotCount, last.Height, last.Progress(), last.Failure)
	}
}

func (c *cluster) requireHeight(node *testNode, height uint64, slotCount time.Duration) {
	c.t.Helper()
	c.requireWithinSlots(slotCount, fmt.Sprint("height ", height), func() bool { return node.Height == height })
}

// requireHistory waits for backfill, and then verifies all that node has stored.
func (c *cluster) requireHistory(node *testNode, slotCount time.Duration) {
	c.t.Helper()
	c.requireWithinSlots(slotCount, "complete history", func() bool {
		heights, eras := node.store.ListMissing()
		return len(heights)+len(eras) == 0
	})
	set := c.source.Genesis.ValidatorSet()
	for _, expected := range c.source.Blocks[:node.Height] {
		height := expected.Block.Header.Height
		hasBody, read := height > node.store.PrunedHeight(), node.store.ReadBlockWithoutBody
		if hasBody {
			read = node.store.ReadBlock
		}
		proof := testnet.Must(node.store.ReadFinalityProof(height))
		blockErr := verifyHashChain([]blockbody.Outline{{Block: testnet.Must(read(height))}}, expected.Hash, selectBodyCheck(hasBody))
		if err := proof.Verify(c.source.Scheme, c.source.GenesisHash, set); err != nil || blockErr != nil || proof.ProvenHeader().Hash() != expected.Hash {
			c.t.Fatalf("block %d or its proof is wrong: %v, %v", height, blockErr, err)
		}
		if expected.Block.Header.EndsEra {
			set = testnet.Must(testnet.Must(node.store.ReadEraProof(set.Era())).Verify(c.source.Scheme, c.source.GenesisHash, set))
		}
	}
}

// editResponse applies edit to message if it is a response of kind with a body T.
func editResponse[T any, P codec.Pointer[T]](message *looptest.Message, kind wire.Kind, edit func(*T)) {
	const requestIDBytes = 8
	var envelope resolver.Envelope
	payload, body := append([]byte(nil), message.Payload...), P(new(T))
	if message.Kind == kind && codec.Decode(payload[requestIDBytes:], &envelope) == nil &&
		codec.Decode(envelope.Body, body) == nil {
		edit(body)
		envelope.Body = codec.Encode(body)
		message.Payload = codec.Append(payload[:requestIDBytes], &envelope)
	}
}

// newSlowCluster returns a cluster in which replay takes longer than a snapshot.
func newSlowCluster(t testing.TB, seed uint64, source *testchain.Chain) *cluster {
	c := newCluster(t, seed, source)
	c.JobDuration = 5 * time.Millisecond
	return c
}

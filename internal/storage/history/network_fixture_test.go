package history

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/internal/storage/archivenet"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/internal/testing/testnet/testchain"
	"marlowe.example/marrow/types"
)

// The first archiveNodeCount nodes of an archiveCluster are its archive nodes.
const archiveNodeCount, clusterNodeCount = 5, 8

// sizedDisk reports availableMiB of 1000.
type sizedDisk struct {
	vfs.FS
	availableMiB uint64
}

func (d *sizedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: d.availableMiB << 20, TotalBytes: 1000 << 20}, nil
}

// clusterNode is a node of the member acme with a retention.
type clusterNode struct {
	*prunedNode
	transportKey types.PublicKey
	isDown       bool
	// editReply, unless nil, changes the node's answers to queries.
	editReply func(query, reply []byte) []byte
	// pendingHeights are those of an attestation that no block includes.
	pendingHeights interval.Set
	// queryCounts counts the node's own requests by kind.
	queryCounts map[queryKind]int
}

// archiveCluster has indexes of one generated chain, whose archive nodes and attestations are on a separate real ledger.
type archiveCluster struct {
	*testchain.Chain
	t             *testing.T
	nodes         []*clusterNode
	proposalCount uint64
}

// newArchiveCluster gives the archive nodes buckets, if there are any.
func newArchiveCluster(t *testing.T, buckets ...*faultyBucket) *archiveCluster {
	c := &archiveCluster{
		t:     t,
		Chain: testchain.New(testnet.New(testnet.Config{Stakes: slices.Repeat([]uint64{100}, clusterNodeCount)})),
	}
	for c.Tip.Header.Height < chainLength {
		c.AppendBlock()
	}
	chain := generateChain(t, 5, chainLength)
	for index := range clusterNodeCount {
		n := &clusterNode{queryCounts: map[queryKind]int{}, prunedNode: &prunedNode{
			t:         t,
			disk:      &sizedDisk{vfs.NewMem(), 1000},
			store:     &fakeStore{chain: chain},
			openCount: uint64(1000 * index),
		}}
		if index < len(buckets) {
			n.bucket = buckets[index]
		}
		n.transportKey = c.TransportKeys[index].PublicKey()
		n.editOptions = func(options *Options) {
			key := n.transportKey
			options.NodeKey, options.Network = key, archivenet.NewClient(archivenet.Config{
				GetRegistry:  c.Ledger.Registry,
				TransportKey: key,
				GetSlot:      c.NextSlot,
				Random:       rand.New(rand.NewPCG(n.openCount, 1)),
				CallNode: func(_ context.Context, id types.NodeID, request []byte) []byte {
					n.queryCounts[queryKind(request[1])]++
					return archivenet.NewServer(c.nodes[id].answerQuery).Serve(request)
				},
			})
		}
		n.reopenIndex()
		c.nodes = append(c.nodes, n)
	}
	return c
}

func (n *clusterNode) answerQuery(query []byte) ([]byte, error) {
	if n.isDown {
		return nil, errors.New("the node is down")
	}
	reply, err := n.AnswerQuery(query)
	if err == nil && n.editReply != nil {
		reply = n.editReply(query, slices.Clone(reply))
	}
	return reply, err
}

// flipReplyBit changes a bit that depends only on query, so that all nodes that use it give the same answer.
func flipReplyBit(query, reply []byte) []byte {
	reply[int(sha256.Sum256(query)[0])*len(reply)/256] ^= 1
	return reply
}

func (n *clusterNode) setAvailableMiB(count uint64) { n.disk.(*sizedDisk).availableMiB = count }

// eraseDisk leaves the node as after a snapshot sync, with the headers of the blocks that it prunes.
func (n *clusterNode) eraseDisk() {
	n.disk = &sizedDisk{vfs.NewMem(), 1000}
	n.store = &fakeStore{
		chain:     n.store.chain,
		tipHeight: n.store.tipHeight,
		missing:   interval.New(1, n.store.tipHeight),
	}
	n.reopenIndex()
}

// runRound runs the tasks of all nodes that are up, and then includes the attestations that have changed.
func (c *archiveCluster) runRound() (hasAttested bool) {
	var batches [][]byte
	for index, n := range c.nodes {
		if n.isDown {
			continue
		}
		n.runUntilIdle()
		id, registry := types.NodeID(index), c.Ledger.Registry()
		attestation, canAttest := n.GetAttestation()
		if record := registry.FindArchiveRecord(
			id,
		); canAttest && registry.MustKeepHistory(id) &&
			(record == nil || record.ArchiveAttestation != attestation) {
			batches = append(batches, c.SignTransaction(c.TransportKeys[index], types.Transaction{
				Member: testnet.FormatMemberName(index), Expiry: c.ComputeExpiry(c.NextSlot()),
				Operation: types.NewArchiveAttestation(id, attestation, registry.Height),
			}))
		}
	}
	if len(batches) > 0 {
		c.AppendBlock(batches...)
		for range c.Ledger.Registry().Rules().SignalIntervalBlocks {
			c.AppendBlock()
		}
	}
	for _, n := range c.nodes {
		n.SetPendingHeights(n.pendingHeights)
	}
	return len(batches) > 0
}

func (c *archiveCluster) runUntilIdle() {
	for c.runRound() {
	}
}

func (c *archiveCluster) advanceTo(height uint64) {
	for c.runUntilIdle(); c.nodes[0].store.tipHeight < height; c.runUntilIdle() {
		for _, n := range c.nodes {
			n.store.publishThrough(n.Index, n.store.tipHeight+1)
		}
	}
}

func (c *archiveCluster) proposeArchiveNodes(ids ...types.NodeID) {
	proposal := types.Proposal{Kind: types.ProposalSetArchiveNodes}
	for _, id := range ids {
		proposal.ArchiveNodes = append(
			proposal.ArchiveNodes,
			types.ArchiveNode{Node: id, FailureDomain: fmt.Sprint("site-", id)},
		)
	}
	c.proposalCount++
	c.AppendBlock(c.SignProposal(c.NextSlot(), c.proposalCount, proposal, 0, 1, 2, 3, 4, 5)...)
}

func (c *archiveCluster) requirePrunedHeights(expected ...uint64) {
	c.t.Helper()
	var heights []uint64
	for _, n := range c.nodes {
		heights = append(heights, n.store.prunedHeight)
	}
	if !slices.Equal(heights, expected) {
		c.t.Fatalf("pruned heights are %v, expected %v", heights, expected)
	}
}

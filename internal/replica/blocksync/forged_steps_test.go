package blocksync

import (
	"math"
	"slices"
	"testing"

	"marlowe.example/marrow/internal/replica/loop/looptest"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/verify"
)

func TestNodeServesNoStepThatWithdrawnKeysForged(t *testing.T) {
	t.Parallel()
	for name, slotOffset := range map[string]uint64{"in order": 1, "out of order": 1 << 20} {
		c := newSlowCluster(t, 1, getTestChain())
		c.startNodes(1, longHeight)
		isForged := false
		c.Filter = func(message *looptest.Message) bool {
			editResponse(message, wire.KindStepsResponse, func(steps *proofSteps) {
				if step := &(*steps)[0]; !isForged {
					isForged = true
					step.Header.Slot += slotOffset
					step.Votes = c.source.SignFinality(&step.Header, c.source.Genesis.ValidatorSet()).Certificates[1]
				}
			})
			return message.Kind != wire.KindSyncResponse
		}
		node := c.startNodeWithCheckpoint(99)
		c.RunFor(10 * c.source.Genesis.SlotDuration())
		c.Filter = nil
		c.requireHeight(node, longHeight, 80)
		c.requireHistory(node, 80)
		steps := testnet.Must(node.prover.ProveSet(0, c.source.Tip.Header.Era(), math.MaxInt))
		if steps[0].Header != c.source.Blocks[steps[0].Header.Height-1].Block.Header {
			err := verify.NewWithScheme(c.source.Genesis, c.source.Scheme).AddSteps(0, steps)
			t.Errorf("%s: node serves a forged block %d after its backfill, and verification gives %v", name, steps[0].Header.Height, err)
		}
	}
}

func TestStepToAForgedSetBlocksNoCorrectPeer(t *testing.T) {
	t.Parallel()
	c := newSlowCluster(t, 1, getTestChain())
	forger := newSlowCluster(t, 1, buildForgedChain(1)).startNodes(1, longHeight)[0]
	forged := testnet.Must(forger.prover.ProveSet(0, 1, 1))
	servers, isForged := c.startNodes(4, longHeight), false
	c.Filter = func(message *looptest.Message) bool {
		editResponse(message, wire.KindStepsResponse, func(steps *proofSteps) {
			if !isForged {
				*steps, isForged = forged, true
			}
		})
		return message.Kind != wire.KindSyncResponse
	}
	node := c.startNodeWithCheckpoint(99)
	c.RunFor(4 * c.source.Genesis.SlotDuration())
	for _, server := range servers {
		if node.Context.IsBlocked(server.Peer.Node) {
			t.Errorf("peer %v is blocked for a valid step", server.Peer)
		}
	}
	c.requireHeight(node, slices.Max(servers[0].store.ListSnapshots()), 16)
}

package blocksync

import (
	"errors"
	"slices"
	"testing"
	"time"

	"marlowe.example/marrow/internal/replica/blockbody"
	"marlowe.example/marrow/internal/replica/loop/looptest"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/internal/testing/testnet/testchain"
	"marlowe.example/marrow/types"
)

func (c *cluster) applyToAllMessages(applyFault fault) {
	c.Filter = func(message *looptest.Message) bool {
		applyFault(message)
		return true
	}
}

func TestCheckpointCoversEveryBlockOfARange(t *testing.T) {
	t.Parallel()
	c, forged := newCluster(t, 1, getTestChain()), buildForgedChain(0)
	c.startNodes(1, replayHeight)
	c.applyToAllMessages(func(message *looptest.Message) {
		faults["wrong root"](message)
		newBlockFault(func(r *blockRange) {
			for index, block := range r.blocks[:len(r.blocks)-1] {
				r.blocks[index].Block = forged.Blocks[block.Header.Height-1].Block
			}
		})(message)
	})
	node := c.startNodeWithCheckpoint(replayHeight)
	if c.RunFor(time.Minute); node.Height != 0 {
		t.Errorf("node has height %d, expected 0", node.Height)
	}
}

func TestRangeOfAncestorsNeedsAValidProof(t *testing.T) {
	t.Parallel()
	// The first range above startHeight ends with a block that is final only as an ancestor.
	const startHeight = 4
	c := newCluster(t, 1, getTestChain())
	c.startNodes(1, replayHeight)
	c.applyToAllMessages(func(message *looptest.Message) {
		faults["wrong root"](message)
		faults["wrong signature"](message)
	})
	node := c.startNodes(1, startHeight)[0]
	if c.RunFor(time.Minute); node.Height != startHeight {
		t.Errorf("node has height %d, expected %d", node.Height, startHeight)
	}
}

func TestRangeEndsWithItsFirstLargeBlock(t *testing.T) {
	const itemCount, minItemBytes = 200_000, 22
	for _, isBackfill := range []bool{false, true} {
		request := &blocksRequest{heights: blockstore.Range{First: 1, Last: 2}, isBackfill: isBackfill}
		for firstCount, isValid := range map[uint32]bool{targetResponseBytes / minItemBytes: true, itemCount: false} {
			counts, fetched := []uint32{firstCount, itemCount}, new(blockRange)
			if isBackfill {
				slices.Reverse(counts)
			}
			for index, count := range counts {
				fetched.proof.Header = types.Header{Height: uint64(index + 1), OutcomeCount: count}
				fetched.blocks = append(fetched.blocks, blockbody.Outline{Block: &types.Block{Header: fetched.proof.Header}})
			}
			if err := fetched.checkHeights(request); (err == nil) != isValid {
				t.Errorf("blocks with %v items for %+v have error %v", counts, request, err)
			}
		}
	}
}

func TestBackfillRefusesAnInvalidRecordedCertificate(t *testing.T) {
	t.Parallel()
	source := testchain.New(testNetwork)
	parent := source.AppendBlock()
	source.Tip.Certificates[0].Signature[0]++
	child := source.AppendBlock()
	node := newCluster(t, 1, source).startNodes(1, 0)[0]
	outlines := []blockbody.Outline{{Block: parent.Block}, {Block: child.Block}}
	fetched := &blockRange{blocks: outlines, proof: *child.Proof}
	if _, err := node.backfill.verifier.verifyBlocks(fetched, child.Hash, nil, false); !errors.Is(err, types.ErrInvalidSignature) {
		t.Errorf("error is %v, expected %v", err, types.ErrInvalidSignature)
	}
}

func TestBackfillRefusesABlockWithoutItsResults(t *testing.T) {
	t.Parallel()
	source := testchain.New(testNetwork)
	finalized := source.AppendBlock(source.SignTransfer(0, 1, "payment", 1, 1))
	node, complete := newCluster(t, 1, source).startNodes(1, 0)[0], finalized.Block
	for _, block := range []*types.Block{complete, {Header: complete.Header, Votes: complete.Votes, Batches: complete.Batches}} {
		fetched := &blockRange{blocks: []blockbody.Outline{{Block: block}}, proof: *finalized.Proof}
		if _, err := node.backfill.verifier.verifyBlocks(fetched, finalized.Hash, nil, false); (err == nil) != (block == complete) {
			t.Errorf("a block with %d of 1 outcomes has the error %v", len(block.Results.Outcomes), err)
		}
	}
}

func TestBackfillRefusesAnEraProofWithAnInvalidSignature(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, getTestChain())
	node, forged := c.startNodes(1, replayHeight)[0], c.source.Eras[0]
	forged.Finality.Certificates = slices.Clone(forged.Finality.Certificates)
	forged.Finality.Certificates[1].Signature[0]++
	_, err := node.backfill.verifier.verifyEras(0, eraProofs{{EraProof: forged}}, &node.chain.Finality().Header)
	if !errors.Is(err, types.ErrInvalidSignature) {
		t.Errorf("error is %v, expected %v", err, types.ErrInvalidSignature)
	}
}

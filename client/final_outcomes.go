package client

import (
	"context"
	"fmt"
	"net/url"
	"strconv"

	"github.com/go-json-experiment/json"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/base/multiproof"
	"marlowe.example/marrow/types"
)

// provenFinal is a verified final outcome. Its later has only the fields that the leaf covers.
type provenFinal struct {
	block *provenBlock
	index uint32
	later types.LaterOutcome
}

func (p *provenFinal) getHeight() uint64 { return p.block.finality.ProvenHeader().Height }

// buildReceipt takes the payment's first receipt.
func (p *provenFinal) buildReceipt(first *types.Receipt) *types.Receipt {
	block := p.block
	receipt := first.BuildLaterReceipt(block.genesis, block.finality.ProvenHeader(), int(p.index), &p.later, block.tree.Path(p.index))
	receipt.Finality = block.finality
	return receipt
}

// followOutcomes follows the member's final outcomes after the block at height, or after a recent block.
func (w *finalWatcher) followOutcomes(ctx context.Context, height uint64) error {
	path := "/v1/stream/final-outcomes?member=" + url.QueryEscape(w.member)
	decodeHeight := func(record func(height uint64)) eventHandler {
		return decodeEvent(func(at *AtBlock) error {
			record(at.Height)
			return nil
		})
	}
	return w.client.followStream(ctx, path, strconv.FormatUint(height, 10), eventHandlers{
		apitypes.EventStart: decodeHeight(w.recordStart),
		EventProgress:       decodeHeight(w.recordProgress),
		apitypes.EventFinalOutcomes: func(current *attempt, data []byte) error {
			var event apitypes.FinalOutcomes
			if err := json.Unmarshal(data, &event); err != nil {
				return markInvalid(err)
			}
			// Each response writes to its attempt.
			outcomes, err := w.client.verifyFinalOutcomes(ctx, new(*current), &event)
			w.recordOutcomes(outcomes)
			return err
		},
	})
}

func (c *Client) verifyFinalOutcomes(ctx context.Context, current *attempt, event *apitypes.FinalOutcomes) ([]provenFinal, error) {
	finality, err := c.verifyEncodedFinality(ctx, current, event.Finality)
	if err != nil {
		return nil, err
	}
	block, header := &provenBlock{genesis: c.config.Genesis, finality: finality}, finality.ProvenHeader()
	outcomes, leaves := make([]provenFinal, len(event.Outcomes)), make([]multiproof.Leaf, len(event.Outcomes))
	for position, claimed := range event.Outcomes {
		later := types.LaterOutcome{Outcome: convertEventStatus(claimed.Status), ReasonCode: claimed.ReasonCode}
		later.FirstHeight, later.FirstIndex, later.FirstLeaf = claimed.FirstHeight, claimed.FirstIndex, claimed.FirstLeaf
		outcomes[position] = provenFinal{block: block, index: claimed.Index, later: later}
		leaves[position] = multiproof.Leaf{Index: claimed.Index, Hash: later.HashOutcome()}
	}
	if block.tree, err = multiproof.Verify(header.OutcomeRoot, header.OutcomeCount, leaves, event.Nodes); err != nil {
		return nil, fmt.Errorf("%w: final outcomes of block %d: %w", ErrInvalidResponse, header.Height, err)
	}
	return outcomes, nil
}

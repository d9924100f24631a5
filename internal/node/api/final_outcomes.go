package api

import (
	"cmp"
	"context"
	"encoding/json"
	"math"
	"slices"
	"strconv"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/base/multiproof"
	"marlowe.example/marrow/internal/storage/history"
)

// maxFinalOutcomeAge bounds the blocks that a stream replays. Lookups are cheaper for older outcomes.
const maxFinalOutcomeAge = 16

type finalOutcomesInput struct {
	Member string `query:"member" required:"true" doc:"The payer"`
	Cursor string `query:"cursor" doc:"Selects the blocks after this height, but at most the last 16"`
	Resumption
}

func (s *feedServer) streamFinalOutcomes(stream *eventStream, input *finalOutcomesInput) error {
	// The start event tells the client where the stream begins, so the cursor needs no suffix.
	registry := s.config.Ledger.Registry()
	height, err := parseHeight("cursor", cmp.Or(input.LastEventID, input.Cursor), registry.Height)
	if err == nil {
		err = s.describeSelectorError(checkMember(registry, input.Member), history.Position{Height: min(height, math.MaxInt64) + 1})
	}
	if err != nil {
		return err
	}
	// A cursor above the tip is from a node that is ahead, or false.
	coverage := s.config.History.Coverage()
	height = min(max(height, coverage.Height-min(coverage.Height, maxFinalOutcomeAge), coverage.FirstHeight-1), coverage.Height)
	stream.disputedHeader = s.formatDisputedHeader(apitypes.AtBlock{Height: math.MaxUint64})
	err = s.sendBlockEvent(stream, apitypes.EventStart, height)
	for height++; err == nil; height++ {
		if err = stream.waitUntil(func(ctx context.Context) error { return s.waitForNextBlock(ctx, height) }); err == nil {
			err = s.sendFinalOutcomes(stream, input.Member, height)
		}
	}
	return err
}

func (s *feedServer) sendBlockEvent(stream *eventStream, name string, height uint64) error {
	at, err := s.readBlockTime(height)
	if err != nil {
		return err
	}
	return stream.sendEvent(name, strconv.FormatUint(height, 10), at)
}

func (s *feedServer) sendFinalOutcomes(stream *eventStream, payer string, height uint64) error {
	if err := s.checkUnsuspected(height); err != nil {
		return err
	}
	positions, err := s.config.History.ListLaterOutcomes(height, payer)
	if err != nil {
		return err
	}
	var event apitypes.FinalOutcomes
	for chunk := range slices.Chunk(positions, apitypes.MaxFinalOutcomesPerEvent) {
		outcomes, err := s.config.History.ReadOutcomes(stream.ctx, chunk)
		if err == nil && event.Finality == nil {
			event.AtBlock = s.describeBlock(height, outcomes[0].Slot)
			event.Finality, err = json.Marshal(outcomes[0].Finality)
		}
		if err != nil {
			return err
		}
		event.Outcomes, event.Nodes = describeFinalOutcomes(outcomes), buildMultiproof(outcomes)
		if err := stream.sendEvent(apitypes.EventFinalOutcomes, "", &event); err != nil {
			return err
		}
	}
	return s.sendBlockEvent(stream, apitypes.EventProgress, height)
}

func describeFinalOutcomes(outcomes []history.Outcome) []apitypes.FinalOutcome {
	described := make([]apitypes.FinalOutcome, len(outcomes))
	for index := range outcomes {
		later := outcomes[index].Later
		described[index] = apitypes.FinalOutcome{
			Index: outcomes[index].Position.Index, Status: later.Outcome.Status(), ReasonCode: later.ReasonCode,
			FirstHeight: later.FirstHeight, FirstIndex: later.FirstIndex, FirstLeaf: later.FirstLeaf,
		}
	}
	return described
}

// buildMultiproof takes ascending outcomes of one block.
func buildMultiproof(outcomes []history.Outcome) []byte {
	indexes := make([]uint32, len(outcomes))
	for position := range outcomes {
		indexes[position] = outcomes[position].Position.Index
	}
	return multiproof.BuildFromPaths(indexes, outcomes[0].Finality.ProvenHeader().OutcomeCount, func(position, level int) [32]byte {
		return outcomes[position].Path[level]
	})
}

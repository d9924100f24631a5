package api

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"math"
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
	var start bytes.Buffer
	if err = s.encodeBlockEvent(&start, apitypes.EventStart, height); err == nil {
		err = stream.writeEvents(start.Bytes())
	}
	if err != nil {
		return err
	}
	return s.followFeed(stream, feedRange{payer: input.Member, from: history.Position{Height: height + 1}})
}

func (s *feedServer) encodeBlockEvent(buffer *bytes.Buffer, name string, height uint64) error {
	at, err := s.readBlockTime(height)
	if err != nil {
		return err
	}
	return encodeServerSentEvent(buffer, name, strconv.FormatUint(height, 10), at)
}

// encodeFinalOutcomes returns the first events of feed, from at most maxFinalOutcomeAge blocks. A progress event ends each block.
func (s *feedServer) encodeFinalOutcomes(ctx context.Context, feed feedRange) (feedChunk, error) {
	var buffer bytes.Buffer
	next, lastHeight := feed.from, min(feed.lastHeight, feed.from.Height+maxFinalOutcomeAge-1)
	// An event of MaxFinalOutcomesPerEvent outcomes has nearly half of feedChunkBytes.
	for next.Height <= lastHeight && buffer.Len() < feedChunkBytes/2 {
		positions, err := s.config.History.ListLaterOutcomes(next, feed.payer, apitypes.MaxFinalOutcomesPerEvent)
		if err == nil && len(positions) > 0 {
			next.Index, err = positions[len(positions)-1].Index+1, s.encodeOutcomesEvent(ctx, &buffer, positions)
		}
		if err == nil && len(positions) < apitypes.MaxFinalOutcomesPerEvent {
			err = s.encodeBlockEvent(&buffer, apitypes.EventProgress, next.Height)
			next = history.Position{Height: next.Height + 1}
		}
		if err != nil {
			return feedChunk{}, err
		}
	}
	return feedChunk{buffer.Bytes(), next}, nil
}

// encodeOutcomesEvent takes ascending positions of one block.
func (s *feedServer) encodeOutcomesEvent(ctx context.Context, buffer *bytes.Buffer, positions []history.Position) error {
	outcomes, err := s.config.History.ReadOutcomes(ctx, positions)
	if err != nil {
		return err
	}
	event := apitypes.FinalOutcomes{
		AtBlock: s.describeBlock(positions[0].Height, outcomes[0].Slot), Outcomes: describeFinalOutcomes(outcomes), Nodes: buildMultiproof(outcomes),
	}
	if event.Finality, err = json.Marshal(outcomes[0].Finality); err != nil {
		return err
	}
	return encodeServerSentEvent(buffer, apitypes.EventFinalOutcomes, "", &event)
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

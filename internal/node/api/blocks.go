package api

import (
	"cmp"
	"context"
	"strconv"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/types"
)

const maxErasPerPage = 64

// HeightPath is exported because Huma skips unexported embedded structs.
type HeightPath struct {
	Height uint64 `path:"height"`
}

// checkFinalized returns nil once the block at height is finalized and readable.
func (s *Server) checkFinalized(ctx context.Context, height uint64) error {
	if tipHeight := s.config.Store.Tip().Header.Height; height > tipHeight {
		return cmp.Or(s.checkRecovered(), newUnfinalizedProblem(height, tipHeight))
	}
	return s.waitForHeight(ctx, height)
}

func newUnfinalizedProblem(height, tipHeight uint64) error {
	return apitypes.NewProblem(apitypes.CodeNotFound, "block %d is not finalized: the finalized height is %d", height, tipHeight)
}

func (s *Server) readBlockTime(height uint64) (apitypes.AtBlock, error) {
	header, err := s.config.Store.ReadHeader(height)
	if err != nil {
		return apitypes.AtBlock{}, err
	}
	return s.describeBlock(height, header.Slot), nil
}

// readFinalizedBlockTime is readBlockTime for a height that a client has chosen.
func (s *Server) readFinalizedBlockTime(ctx context.Context, height uint64) (apitypes.AtBlock, error) {
	if err := s.checkFinalized(ctx, height); err != nil {
		return apitypes.AtBlock{}, err
	}
	return s.readBlockTime(height)
}

func (s *blockServer) summarizeBlock(header *types.Header) apitypes.BlockSummary {
	described := apitypes.BlockSummary{AtBlock: s.describeBlock(header.Height, header.Slot), Hash: header.Hash(), Era: header.Era(), Header: *header}
	if summary, err := s.config.History.ReadSummary(header.Height); err == nil || header.Height == 0 {
		described.Counts = &apitypes.BlockCounts{
			TransactionCount: summary.TransactionCount, TransactionBytes: summary.TransactionBytes,
			TransferCount: summary.TransferCount, OperationCount: summary.OperationCount,
			SecondaryIDCount: summary.SecondaryIDCount,
			SettledCount:     summary.SettledCount, RejectedCount: summary.RejectedCount, DuplicateCount: summary.DuplicateCount,
			EntryCount: summary.EntryCount, PenaltyCount: summary.PenaltyCount,
			OpenedCount: summary.OpenedCount, ClosedCount: summary.ClosedCount,
		}
	}
	return described
}

type blockListInput struct {
	Cursor uint64 `query:"cursor" minimum:"1" doc:"Lists the blocks below this height. The default starts at the latest block."`
	Limit  int    `query:"limit" default:"20" minimum:"1" maximum:"256"`
}

func (s *blockServer) listBlocks(_ context.Context, input *blockListInput) (*apitypes.BlockList, error) {
	list, end := new(apitypes.BlockList), s.config.History.Coverage().Height+1
	if input.Cursor != 0 {
		end = min(end, input.Cursor)
	}
	for ; end > 0 && len(list.Blocks) < input.Limit; end-- {
		header, err := s.config.Store.ReadHeader(end - 1)
		if err != nil && len(list.Blocks) == 0 {
			return nil, err
		}
		if err != nil {
			// The next page reports the error, unless backfill has the block by then.
			break
		}
		list.Blocks = append(list.Blocks, s.summarizeBlock(header))
	}
	if end > 0 {
		list.NextCursor = strconv.FormatUint(end, 10)
	}
	return list, nil
}

type blockInput struct {
	HeightPath
	HistoryHeight uint64 `query:"history_height" doc:"Adds the path to the history root of this later block."`
}

func (s *blockServer) getBlock(ctx context.Context, input *blockInput) (*apitypes.Block, error) {
	if err := s.checkFinalized(ctx, max(input.Height, input.HistoryHeight)); err != nil {
		return nil, err
	}
	if input.Height == 0 {
		return &apitypes.Block{BlockSummary: s.summarizeBlock(new(s.config.Genesis.Header()))}, nil
	}
	stored, err := s.config.Store.ReadBlockWithoutBody(input.Height)
	if err != nil {
		return nil, err
	}
	block := &apitypes.Block{BlockSummary: s.summarizeBlock(&stored.Header), Votes: stored.Votes}
	if block.Finality, err = s.config.Store.ReadFinalityProof(input.Height); err == nil {
		block.HistoryPath, err = s.config.Prover.ReadHistoryPath(input.Height, input.HistoryHeight)
	}
	return block, err
}

func (s *Server) getFinality(ctx context.Context, input *HeightPath) (*types.FinalityProof, error) {
	if input.Height == 0 {
		return nil, apitypes.NewProblem(apitypes.CodeNotFound, "block 0 is genesis, which needs no finality proof")
	}
	if err := s.checkFinalized(ctx, input.Height); err != nil {
		return nil, err
	}
	return s.config.Store.ReadFinalityProof(input.Height)
}

func (s *blockServer) getRawBlock(ctx context.Context, input *HeightPath) (*output[[]byte], error) {
	if err := cmp.Or(s.checkFinalized(ctx, input.Height), s.checkUnsuspected(input.Height)); err != nil {
		return nil, err
	}
	block, err := s.config.History.ReadBlock(input.Height)
	if err != nil {
		return nil, err
	}
	return s.encodeBinaryOutput(input.Height, block), nil
}

// encodeBinaryOutput returns the response with value, which rests on the block at height.
func (s *Server) encodeBinaryOutput(height uint64, value codec.Value) *output[[]byte] {
	return &output[[]byte]{ContentType: mediaTypeBinary, Disputed: s.formatDisputedHeader(apitypes.AtBlock{Height: height}), Body: codec.Encode(value)}
}

type blockExcerptInput struct {
	HeightPath
	Indexes []uint32 `query:"indexes" required:"true" doc:"The ascending indexes of entries, separated by commas"`
}

func (s *blockServer) getBlockExcerpt(ctx context.Context, input *blockExcerptInput) (*output[[]byte], error) {
	if len(input.Indexes) > apitypes.MaxExcerptEntries {
		return nil, apitypes.NewProblem(apitypes.CodeTooLarge, "the request has %d indexes, the limit is %d", len(input.Indexes), apitypes.MaxExcerptEntries)
	}
	if input.Height == 0 {
		return nil, apitypes.NewProblem(apitypes.CodeNotFound, "block 0 is genesis, which has no entries")
	}
	if err := cmp.Or(s.checkFinalized(ctx, input.Height), s.checkUnsuspected(input.Height)); err != nil {
		return nil, err
	}
	excerpt, err := s.config.History.ReadExcerpt(input.Height, input.Indexes, types.MaxBatchBytes)
	if err != nil {
		return nil, err
	}
	return s.encodeBinaryOutput(input.Height, excerpt), nil
}

type rejectionListInput struct {
	HeightPath
	Cursor uint32 `query:"cursor" doc:"The index of the first item"`
	Limit  int    `query:"limit" default:"100" minimum:"1" maximum:"1000"`
}

func (s *blockServer) listRejections(ctx context.Context, input *rejectionListInput) (*apitypes.RejectionList, error) {
	at, err := s.readFinalizedBlockTime(ctx, input.Height)
	list := &apitypes.RejectionList{AtBlock: at, Rejections: []*types.Receipt{}}
	if err != nil || input.Height == 0 {
		return list, err
	}
	positions, err := s.config.History.ListRejected(input.Height, input.Cursor, input.Limit+1)
	if err != nil {
		return nil, err
	}
	if len(positions) > input.Limit {
		positions, list.NextCursor = positions[:input.Limit], strconv.FormatUint(uint64(positions[input.Limit].Index), 10)
	}
	list.Rejections, err = s.config.History.ReadReceipts(ctx, positions)
	for _, receipt := range list.Rejections {
		receipt.Finality = nil
	}
	return list, err
}

type eraListInput struct {
	From uint64 `query:"from" doc:"The era that the first proof ends"`
}

func (s *blockServer) listEras(_ context.Context, input *eraListInput) (*apitypes.EraList, error) {
	currentEra := s.config.Ledger.Registry().Set.Era()
	eras, err := s.readEras(input.From, min(currentEra, input.From+maxErasPerPage))
	return &apitypes.EraList{CurrentEra: currentEra, Eras: eras}, err
}

// readEras returns the proofs that lead from firstEra to lastEra.
func (s *blockServer) readEras(firstEra, lastEra uint64) ([]types.EraProof, error) {
	eras := []types.EraProof{}
	for era := firstEra; era < lastEra; era++ {
		proof, err := s.config.Store.ReadEraProof(era)
		if err != nil {
			return nil, err
		}
		eras = append(eras, *proof)
	}
	return eras, nil
}

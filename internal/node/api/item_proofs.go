package api

import (
	"cmp"
	"context"
	"errors"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/storage/history"
)

type itemProofInput struct {
	HeightPath
	Heights []uint64 `query:"heights" required:"true" doc:"The height of each item, separated by commas"`
	Indexes []uint32 `query:"indexes" required:"true" doc:"The index of each item in its block's outcome tree"`
}

func (s *blockServer) getItemProof(ctx context.Context, input *itemProofInput) (*output[[]byte], error) {
	if len(input.Heights) != len(input.Indexes) {
		return nil, apitypes.NewProblem(apitypes.CodeInvalidRequest,
			"the request has %d heights and %d indexes, expected equal counts", len(input.Heights), len(input.Indexes))
	}
	if err := cmp.Or(s.checkFinalized(ctx, input.Height), s.checkUnsuspected(input.Height)); err != nil {
		return nil, err
	}
	positions := make([]history.Position, len(input.Heights))
	for index, height := range input.Heights {
		positions[index] = history.Position{Height: height, Index: input.Indexes[index]}
	}
	proof, err := s.config.History.ProveItems(ctx, positions, input.Height)
	if errors.Is(err, history.ErrInvalidPositions) {
		return nil, apitypes.NewProblem(apitypes.CodeInvalidRequest, "%v", err)
	} else if err != nil {
		return nil, err
	}
	return s.encodeBinaryOutput(input.Height, &proof), nil
}

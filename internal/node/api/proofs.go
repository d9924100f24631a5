package api

import (
	"context"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/types"
)

const (
	maxStepsPerPage = 256
	// A proof over more than maxShortProofEras can have megabytes: an era of protocol
	// version 1, or with a bare quorum of votes, takes a step of its own.
	maxShortProofEras = 64
	maxLongProofs     = 4
)

// reserveProof holds capacity for a proof from fromEra until the request of ctx ends.
func (s *Server) reserveProof(ctx context.Context, fromEra uint64) error {
	if era := s.config.Ledger.Registry().Set.Era(); era-min(fromEra, era) <= maxShortProofEras {
		return nil
	}
	getContextExchange(ctx).releaseWorker()
	if err := s.longProofs.Acquire(ctx); err != nil {
		return err
	}
	context.AfterFunc(ctx, s.longProofs.Release)
	return s.replaceWorker(ctx, bulkRead)
}

func (s *Server) proveBlock(ctx context.Context, fromEra uint64, finality *types.FinalityProof) (*types.FinalityProof, []types.ProofStep, error) {
	if err := s.reserveProof(ctx, fromEra); err != nil {
		return nil, nil, err
	}
	return s.config.Prover.ProveBlock(fromEra, finality)
}

// FromEraQuery is exported because Huma skips unexported embedded structs.
type FromEraQuery struct {
	FromEra uint64 `query:"from_era" doc:"The era of the verifier's checkpoint. With the default, the genesis file suffices."`
}

func (s *blockServer) listSteps(ctx context.Context, input *FromEraQuery) (*apitypes.StepList, error) {
	if err := s.reserveProof(ctx, input.FromEra); err != nil {
		return nil, err
	}
	currentEra := s.config.Ledger.Registry().Set.Era()
	steps, err := s.config.Prover.ProveCheckpoint(input.FromEra, currentEra, maxStepsPerPage)
	return &apitypes.StepList{CurrentEra: currentEra, Steps: steps}, err
}

type chainProofInput struct {
	HeightPath
	FromEraQuery
}

func (s *blockServer) getChainProof(ctx context.Context, input *chainProofInput) (*apitypes.ChainProof, error) {
	finality, err := s.getFinality(ctx, &input.HeightPath)
	if err != nil {
		return nil, err
	}
	finality, steps, err := s.proveBlock(ctx, input.FromEra, finality)
	if err != nil {
		return nil, err
	}
	return &apitypes.ChainProof{Finality: *finality, Steps: steps}, nil
}

package blocksync

import (
	"errors"
	"slices"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/internal/replica/blockbody"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/resolver"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/types"
)

// server reads stored data for peers. Its methods run on LaneServe, to which partHashes belongs.
type server struct {
	*Syncer
	// partHashes has the snapshots that were offered, by height.
	partHashes map[uint64][]types.Hash
}

func startServer(syncer *Syncer) {
	s := &server{Syncer: syncer, partHashes: map[uint64][]types.Hash{}}
	resolver.Serve(s.resolver, newService(s, wire.KindSyncRequest, s.readBlocks))
	resolver.Serve(s.resolver, newService(s, wire.KindErasRequest, s.readEras))
	resolver.Serve(s.resolver, newService(s, wire.KindStepsRequest, s.readSteps))
	resolver.Serve(s.resolver, s.newSnapshotService())
}

func newService[R any, T codec.Value](s *server, kind wire.Kind, read func(*R) (T, error)) resolver.Service[R] {
	handle := func(peer wire.Peer, request *R, respond func(codec.Value)) {
		s.resolver.RespondFromLane(resolver.Background, loop.LaneServe, respond, func() codec.Value {
			body, err := read(request)
			if err == nil {
				return body
			}
			if !errors.Is(err, blockstore.ErrNotFound) && !errors.Is(err, blockstore.ErrPruned) {
				s.ctx.Logger.Warn("cannot read stored data for a peer", "peer", peer, "error", err)
			}
			return nil
		})
	}
	return resolver.Service[R]{Kind: kind, Class: resolver.Background, MaxQueuedPerNode: s.tuning.MaxQueuedRequests, Handle: handle}
}

// selectStoredBodies returns the highest part of heights that has bodies, up to one step of backfill.
func (s *server) selectStoredBodies(heights blockstore.Range) blockstore.Range {
	missing, _ := s.store.ListMissing()
	if stored := interval.Set(missing).ListGaps(heights); len(stored) > 0 {
		heights = stored[len(stored)-1]
	}
	return limitToBackfillStep(heights)
}

func (s *server) readBlocks(request *blocksRequest) (*blockRange, error) {
	if request.skipsMissing {
		request.heights = s.selectStoredBodies(request.heights)
	}
	read := s.store.ReadBlock
	if request.omitsBodies {
		read = s.store.ReadBlockWithoutBody
	}
	var result blockRange
	sizeBytes := 0
	for index := range min(request.heights.Last-request.heights.First, maxBlocksPerResponse-1) + 1 {
		height := request.heights.First + index
		if request.isBackfill {
			height = request.heights.Last - index
		}
		block, err := read(height)
		if err != nil && index == 0 {
			return nil, err
		} else if err != nil {
			break
		}
		outline := blockbody.NewOutline(block, s.tuning.MaxInlineBytes)
		if sizeBytes += outline.EstimateBytes() + block.CountBatchBytes(); !request.isBackfill {
			outline = outline.OmitLaterOutcomes()
		}
		result.blocks = append(result.blocks, outline)
		if sizeBytes >= targetResponseBytes || (block.Header.EndsEra && !request.isBackfill) {
			break
		}
	}
	if request.isBackfill {
		slices.Reverse(result.blocks)
	}
	proof, err := s.store.ReadFinalityProof(result.getLastHeader().Height)
	if err != nil {
		return nil, err
	}
	result.proof, result.tipHeight = *proof, s.store.Tip().Header.Height
	result.historyPath, err = s.prover.ReadHistoryPath(result.getLastHeader().Height, request.pathHeight)
	return &result, err
}

func (s *server) readEras(request *erasRequest) (*eraProofs, error) {
	var proofs eraProofs
	for era, sizeBytes := request.eras.First, 0; era <= request.eras.Last && len(proofs) < maxErasPerResponse && sizeBytes < targetResponseBytes; era++ {
		proof, err := s.store.ReadEraProof(era)
		if errors.Is(err, blockstore.ErrNotFound) && len(proofs) > 0 {
			break
		} else if err != nil {
			return nil, err
		}
		path, _ := s.prover.ReadHistoryPath(proof.Finality.Header.Height, request.pathHeight) // The peer may have the header.
		proofs, sizeBytes = append(proofs, servedEra{EraProof: *proof, historyPath: path}), sizeBytes+len(codec.Encode(proof))
	}
	return &proofs, nil
}

func (s *server) readSteps(request *stepsRequest) (*proofSteps, error) {
	steps, err := s.prover.ProveSet(request.fromEra, request.toEra, maxErasPerResponse)
	for index := range steps {
		steps[index].HistoryPath, _ = s.prover.ReadHistoryPath(steps[index].Header.Height, request.pathHeight)
	}
	return (*proofSteps)(&steps), err
}

package blocksync

import (
	"errors"
	"slices"
	"time"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/types"
)

const (
	maxQueuedRequests = 32
	// maxQueuedRequestsPerNode allows replay, state sync and backfill at once.
	maxQueuedRequestsPerNode = 4
	servedBytesPerSecond     = 32 << 20
	servedBurstDuration      = 250 * time.Millisecond
	// minChargedBytes limits the rate of requests with small responses.
	minChargedBytes = 32 << 10
	// A node that asks up to maxSaturatedSources saturated validators gets, from all of
	// them together, saturatedRateFactor times the chain's own rate.
	saturatedRateFactor = 2
	maxSaturatedSources = 4
	// A request for blocks that are more than recentBlockCount below the tip is catch-up, which
	// is spread over the servers if there are minSpreadingValidators.
	recentBlockCount       = 2
	minSpreadingValidators = 32
	// maxCatchUpDelaySlots bounds for how long the requests of other nodes can exclude a node.
	maxCatchUpDelaySlots = 3
)

type queuedRequest struct {
	peer wire.Peer
	// read runs on LaneServe.
	read    func() codec.Value
	respond func(codec.Value)
}

// server answers one request at a time, at a limited rate.
type server struct {
	*Syncer
	// queue[0] is being served.
	queue []queuedRequest
	// resumeTime is the elapsed time from which the rate limit allows a response.
	resumeTime time.Duration
	// refusedUntil limits the rate of each node during saturation.
	refusedUntil  map[types.NodeID]time.Duration
	nextCatchUpAt time.Duration
	// catchUpDeadlines has the time from which each refused node is served despite nextCatchUpAt.
	catchUpDeadlines map[types.NodeID]time.Duration
}

// encodedValue lets a lane do the encoding.
type encodedValue []byte

func (v encodedValue) Code(c *codec.Coder) { c.Fixed(v) }

func newServer(syncer *Syncer) *server {
	return &server{
		Syncer: syncer, resumeTime: -servedBurstDuration,
		refusedUntil: map[types.NodeID]time.Duration{}, catchUpDeadlines: map[types.NodeID]time.Duration{},
	}
}

func startServer(syncer *Syncer) {
	s, ctx := newServer(syncer), syncer.ctx
	handleBlocks := newHandler(s, s.readBlocks)
	loop.Serve(ctx, wire.KindSyncRequest, func(peer wire.Peer, request *blocksRequest, respond func(codec.Value)) {
		if s.admitCatchUp(peer.Node, request) {
			handleBlocks(peer, request, respond)
		} else {
			respond(&response[blockRange, *blockRange]{})
		}
	})
	loop.Serve(ctx, wire.KindErasRequest, newHandler(s, s.readEras))
	loop.Serve(ctx, wire.KindStepsRequest, newHandler(s, s.readSteps))
	handleProbe, handleChunk := newHandler(s, s.readOffer), newHandler(s, s.readChunk)
	loop.Serve(ctx, wire.KindSnapshotRequest, func(peer wire.Peer, request *snapshotRequest, respond func(codec.Value)) {
		if request.isProbe {
			handleProbe(peer, request, respond)
		} else {
			handleChunk(peer, request, respond)
		}
	})
}

func newHandler[R, T any, P codec.Pointer[T]](s *server, read func(*R) (*T, error)) func(wire.Peer, *R, func(codec.Value)) {
	return func(peer wire.Peer, request *R, respond func(codec.Value)) {
		if !s.hasCapacity(peer) {
			respond(&response[T, P]{})
			return
		}
		s.ctx.ExemptMessage()
		s.queue = append(s.queue, queuedRequest{peer: peer, respond: respond, read: func() codec.Value {
			body, err := read(request)
			if err == nil {
				return &response[T, P]{body: body}
			}
			if !errors.Is(err, blockstore.ErrNotFound) && !errors.Is(err, blockstore.ErrPruned) {
				s.ctx.Logger.Warn("cannot read stored data for a peer", "peer", peer, "error", err)
			}
			return &response[T, P]{}
		}})
		if len(s.queue) == 1 {
			s.serveNext()
		}
	}
}

// admitCatchUp reports whether request may be served. Returning nodes connect first to the next
// leaders and the largest validators, which would otherwise serve all of them.
func (s *server) admitCatchUp(node types.NodeID, request *blocksRequest) bool {
	isCatchUp := !request.isBackfill && request.heights.First+recentBlockCount < s.getTipHeight()
	if !isCatchUp || len(s.chain.Registry().Set.Validators()) < minSpreadingValidators {
		return true
	}
	now, maxDelay := s.ctx.Elapsed(), maxCatchUpDelaySlots*s.ctx.Slot
	// A deadline that has long passed is from an earlier catch-up.
	if deadline, exists := s.catchUpDeadlines[node]; !exists || now > deadline+4*maxDelay {
		s.catchUpDeadlines[node] = now + maxDelay
	}
	if now < min(s.nextCatchUpAt, s.catchUpDeadlines[node]) {
		return false
	}
	delete(s.catchUpDeadlines, node)
	s.nextCatchUpAt = now + s.ctx.Slot/minCatchUpFactor
	return true
}

func (s *server) hasCapacity(peer wire.Peer) bool {
	requestCount := 0
	for _, queued := range s.queue {
		if queued.peer.Node == peer.Node {
			requestCount++
		}
	}
	if s.IsSaturated() && (requestCount > 0 || s.ctx.Elapsed() < s.refusedUntil[peer.Node]) {
		return false
	}
	return len(s.queue) < maxQueuedRequests && requestCount < maxQueuedRequestsPerNode
}

// getSaturatedInterval returns the time for which a saturated server refuses a node
// after a response of sizeBytes.
func (s *server) getSaturatedInterval(sizeBytes int) time.Duration {
	sourceCount := min(max(len(s.chain.Registry().Set.Validators())-1, 1), maxSaturatedSources)
	bytesPerSlot := max(saturatedRateFactor*s.ctx.LastBlockBytes/sourceCount, targetResponseBytes)
	return s.ctx.Slot / time.Duration(bytesPerSlot>>10) * time.Duration(max(sizeBytes, minChargedBytes)>>10)
}

func (s *server) serveNext() {
	if delay := s.resumeTime - s.ctx.Elapsed(); delay > 0 {
		s.ctx.After(delay, s.serveNext)
		return
	}
	request := s.queue[0]
	var encoded encodedValue
	s.ctx.Run(loop.LaneServe, func() { encoded = codec.Encode(request.read()) }, func() {
		request.respond(encoded)
		s.refusedUntil[request.peer.Node] = s.ctx.Elapsed() + s.getSaturatedInterval(len(encoded))
		charge := time.Duration(max(len(encoded), minChargedBytes)) * time.Second / servedBytesPerSecond
		s.resumeTime = max(s.resumeTime, s.ctx.Elapsed()-servedBurstDuration) + charge
		if s.queue = slices.Delete(s.queue, 0, 1); len(s.queue) > 0 {
			s.serveNext()
		}
	})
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
		result.blocks = append(result.blocks, block)
		if sizeBytes += estimateBlockBytes(block); sizeBytes >= targetResponseBytes || (block.Header.EndsEra && !request.isBackfill) {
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

// readOffer offers the newest snapshot whose root is finalized.
func (s *server) readOffer(request *snapshotRequest) (*snapshotOffer, error) {
	ancestor, err := s.store.ReadHeader(request.height)
	if err != nil {
		return nil, err
	}
	for _, height := range slices.Backward(s.store.ListSnapshots()) {
		manifest, manifestErr := s.store.ReadSnapshotManifest(height)
		proof, proofErr := s.store.ReadFinalityProof(height + 1)
		if manifestErr == nil && proofErr == nil {
			manifest.Root = proof.ProvenHeader().ParentStateRoot
			path, err := s.prover.ReadHistoryPath(height+1, request.pathHeight)
			return &snapshotOffer{ancestorHash: ancestor.Hash(), manifest: *manifest, rootProof: *proof, historyPath: path}, err
		}
	}
	return nil, blockstore.ErrNotFound
}

func (s *server) readChunk(request *snapshotRequest) (*snapshotChunk, error) {
	chunk, err := s.store.ReadSnapshotChunk(request.height, request.chunkIndex)
	return (*snapshotChunk)(&chunk), err
}

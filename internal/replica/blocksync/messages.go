package blocksync

import (
	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/types"
)

const (
	maxBlocksPerResponse = 32
	maxErasPerResponse   = 64
	// targetResponseBytes is the size after which a server adds nothing more.
	targetResponseBytes = 2 << 20
)

// response is the envelope of every reply. body is nil if the server is busy or
// does not have the data.
type response[T any, P codec.Pointer[T]] struct {
	body *T
}

func (r *response[T, P]) Code(c *codec.Coder) {
	codec.Optional[T, P](c, &r.body)
}

// blocksRequest asks for a prefix of heights, or a suffix if isBackfill.
type blocksRequest struct {
	heights     blockstore.Range
	isBackfill  bool
	omitsBodies bool
	// skipsMissing lets a backfill response start at the highest body that the server has.
	skipsMissing bool
	// pathHeight, unless 0, is the block to which the response needs a history path.
	pathHeight uint64
}

func (r *blocksRequest) Code(c *codec.Coder) {
	r.heights.Code(c)
	c.Bool(&r.isBackfill)
	c.Bool(&r.omitsBodies)
	c.Bool(&r.skipsMissing)
	c.Uint64(&r.pathHeight)
}

// blockRange is consecutive blocks by ascending height. Unless it is for
// backfill, they are in one era.
type blockRange struct {
	blocks []*types.Block
	// proof and historyPath are for the last block.
	proof       types.FinalityProof
	historyPath types.HistoryPath
	// tipHeight is the server's claim.
	tipHeight uint64
}

func (r *blockRange) Code(c *codec.Coder) {
	codec.SliceFunc(c, &r.blocks, maxBlocksPerResponse, func(block **types.Block) {
		if c.IsDecoding() {
			*block = new(types.Block)
		}
		(*block).Code(c)
	})
	r.proof.Code(c)
	r.historyPath.Code(c)
	c.Uint64(&r.tipHeight)
}

func (r *blockRange) getLastHeader() *types.Header { return &r.blocks[len(r.blocks)-1].Header }

// matchesRequest checks the heights and nothing that needs hashing.
func (r *blockRange) matchesRequest(request *blocksRequest) bool {
	count, first := uint64(len(r.blocks)), request.heights.First
	if count == 0 || count-1 > request.heights.Last-first {
		return false
	}
	if request.isBackfill {
		first = request.heights.Last - count + 1
	}
	if request.skipsMissing {
		first = max(min(first, r.blocks[0].Header.Height), request.heights.First)
	}
	for index, block := range r.blocks {
		if block.Header.Height != first+uint64(index) {
			return false
		}
	}
	return *r.proof.ProvenHeader() == *r.getLastHeader()
}

// estimateBlockBytes returns about the encoded size, without encoding.
func estimateBlockBytes(block *types.Block) int {
	const headerBytes, aggregateBytes = 300, 400
	votes := &block.Votes
	return headerBytes + aggregateBytes*(len(votes.Certificates)+2*len(votes.Evidence)+len(votes.StrayVotes)+len(votes.LateVotes)) + block.CountBatchBytes()
}

// erasRequest asks for the proofs of a prefix of eras, with history paths to the block
// at pathHeight.
type erasRequest struct {
	eras       blockstore.Range
	pathHeight uint64
}

func (r *erasRequest) Code(c *codec.Coder) {
	r.eras.Code(c)
	c.Uint64(&r.pathHeight)
}

// servedEra has no historyPath if the server lacks the headers for it.
type servedEra struct {
	types.EraProof
	historyPath types.HistoryPath
}

func (e *servedEra) Code(c *codec.Coder) {
	e.EraProof.Code(c)
	e.historyPath.Code(c)
}

type eraProofs []servedEra

func (p *eraProofs) Code(c *codec.Coder) { codec.Slice(c, (*[]servedEra)(p), maxErasPerResponse) }

func (p *eraProofs) matchesRequest(eras blockstore.Range) bool {
	return p != nil && len(*p) > 0 && uint64(len(*p)-1) <= eras.Last-eras.First
}

// stepsRequest asks for the first steps from the set of fromEra to that of toEra, each
// with a history path to the block at pathHeight if the server has the headers.
type stepsRequest struct{ fromEra, toEra, pathHeight uint64 }

func (r *stepsRequest) Code(c *codec.Coder) {
	c.Uint64(&r.fromEra)
	c.Uint64(&r.toEra)
	c.Uint64(&r.pathHeight)
}

type proofSteps []types.ProofStep

func (s *proofSteps) Code(c *codec.Coder) {
	codec.Slice(c, (*[]types.ProofStep)(s), maxErasPerResponse)
}

// snapshotRequest asks for one chunk of the snapshot at height, or, if isProbe,
// for an offer to a node whose tip is at height.
type snapshotRequest struct {
	isProbe    bool
	height     uint64
	chunkIndex uint64
	// pathHeight, unless 0, is the block to which an offer below it needs a history path.
	pathHeight uint64
}

func (r *snapshotRequest) Code(c *codec.Coder) {
	c.Bool(&r.isProbe)
	c.Uint64(&r.height)
	c.Uint64(&r.chunkIndex)
	c.Uint64(&r.pathHeight)
}

// snapshotOffer describes a server's newest snapshot.
type snapshotOffer struct {
	// ancestorHash is the hash of the server's block at the requester's tip height.
	ancestorHash types.Hash
	manifest     blockstore.SnapshotManifest
	// rootProof finalizes the next block, whose ParentStateRoot is the manifest's Root.
	rootProof types.FinalityProof
	// historyPath is for the block of rootProof.
	historyPath types.HistoryPath
}

func (o *snapshotOffer) Code(c *codec.Coder) {
	o.ancestorHash.Code(c)
	o.manifest.Code(c)
	o.rootProof.Code(c)
	o.historyPath.Code(c)
}

func (o *snapshotOffer) getHeight() uint64 { return o.manifest.Finality.Header.Height }

type snapshotChunk []byte

func (s *snapshotChunk) Code(c *codec.Coder) { c.Bytes((*[]byte)(s), blockstore.SnapshotChunkBytes) }

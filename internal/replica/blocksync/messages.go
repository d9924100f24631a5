package blocksync

import (
	"fmt"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/blockbody"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/types"
)

const (
	maxBlocksPerResponse = 32
	maxErasPerResponse   = 64
	// targetResponseBytes is the size of the blocks or proofs after which a server adds no more.
	targetResponseBytes = 2 << 20
	// snapshotPartBytes is small, so that one response occupies a link only briefly.
	snapshotPartBytes = 64 << 10
	partsPerChunk     = blockstore.SnapshotChunkBytes / snapshotPartBytes
)

func countChunks(partCount int) int { return (partCount + partsPerChunk - 1) / partsPerChunk }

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
	blocks []blockbody.Outline
	// proof and historyPath are for the last block.
	proof       types.FinalityProof
	historyPath types.HistoryPath
	// tipHeight is the server's claim.
	tipHeight uint64
}

func (r *blockRange) Code(c *codec.Coder) {
	codec.Slice(c, &r.blocks, maxBlocksPerResponse)
	r.proof.Code(c)
	r.historyPath.Code(c)
	c.Uint64(&r.tipHeight)
}

func (r *blockRange) getLastHeader() *types.Header { return &r.blocks[len(r.blocks)-1].Header }

// checkHeights checks that the range answers request, and nothing that needs hashing.
func (r *blockRange) checkHeights(request *blocksRequest) error {
	count, first := uint64(len(r.blocks)), request.heights.First
	if count == 0 || count-1 > request.heights.Last-first {
		return fmt.Errorf("response has %d blocks for the heights %d to %d", count, first, request.heights.Last)
	}
	if request.isBackfill {
		first = request.heights.Last - count + 1
	}
	if request.skipsMissing {
		first = max(min(first, r.blocks[0].Header.Height), request.heights.First)
	}
	for index, block := range r.blocks {
		if expected := first + uint64(index); block.Header.Height != expected {
			return fmt.Errorf("block has height %d, expected %d", block.Header.Height, expected)
		}
	}
	if err := r.checkSize(request); err != nil {
		return err
	}
	if proven, last := r.proof.ProvenHeader(), r.getLastHeader(); *proven != *last {
		return fmt.Errorf("finality proof is for block %v, expected %v", proven.Hash(), last.Hash())
	}
	return nil
}

// checkSize refuses a range that goes on far beyond targetResponseBytes, because the node holds all
// its batches in memory before it uses any.
func (r *blockRange) checkSize(request *blocksRequest) error {
	// The estimate is at most five times the size of the smallest item.
	const maxBytes = 5 * targetResponseBytes
	beforeTarget := r.blocks[:len(r.blocks)-1]
	if request.isBackfill {
		beforeTarget = r.blocks[1:]
	}
	sizeBytes := 0
	for _, outline := range beforeTarget {
		sizeBytes += blockbody.EstimateBatchBytes(outline.Header.OutcomeCount)
	}
	if sizeBytes > maxBytes && !request.omitsBodies {
		return fmt.Errorf("response has a further block after about %d bytes, the limit is %d", sizeBytes, maxBytes)
	}
	return nil
}

// extendsBlock reports whether the range has a child of parent.
func (r *blockRange) extendsBlock(parent *types.Header) bool {
	index := parent.Height + 1 - r.blocks[0].Header.Height
	return index < uint64(len(r.blocks)) && r.blocks[index].Header.ParentHash == parent.Hash()
}

// estimateBlockBytes returns about the size of the complete blocks.
func (r *blockRange) estimateBlockBytes() (sizeBytes int) {
	for _, outline := range r.blocks {
		sizeBytes += outline.EstimateBytes() + blockbody.EstimateBatchBytes(outline.Header.OutcomeCount)
	}
	return sizeBytes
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

func (p *eraProofs) checkCount(eras blockstore.Range) error {
	if len(*p) == 0 || uint64(len(*p)-1) > eras.Last-eras.First {
		return fmt.Errorf("response has %d proofs for the eras %d to %d", len(*p), eras.First, eras.Last)
	}
	return nil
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

// snapshotRequest asks for one part of the snapshot at snapshotHeight. If isProbe, it asks for an
// offer above tipHeight, preferably of that snapshot.
type snapshotRequest struct {
	isProbe                              bool
	tipHeight, snapshotHeight, partIndex uint64
	// pathHeight, unless 0, is the block to which an offer below it needs a history path.
	pathHeight uint64
}

func (r *snapshotRequest) Code(c *codec.Coder) {
	c.Bool(&r.isProbe)
	c.Uint64(&r.tipHeight)
	c.Uint64(&r.snapshotHeight)
	c.Uint64(&r.partIndex)
	c.Uint64(&r.pathHeight)
}

// snapshotOffer describes a server's snapshot.
type snapshotOffer struct {
	// ancestorHash is the hash of the server's block at the requester's tip height, or zero if its header is pruned.
	ancestorHash types.Hash
	manifest     blockstore.SnapshotManifest
	partHashes   []types.Hash
	// rootProof finalizes the next block, whose ParentStateRoot is the manifest's Root.
	rootProof types.FinalityProof
	// historyPath is for the block of rootProof.
	historyPath types.HistoryPath
}

func (o *snapshotOffer) Code(c *codec.Coder) {
	o.ancestorHash.Code(c)
	o.manifest.Code(c)
	codec.Slice(c, &o.partHashes, blockstore.MaxSnapshotChunks*partsPerChunk)
	o.rootProof.Code(c)
	o.historyPath.Code(c)
}

func (o *snapshotOffer) getHeight() uint64 { return o.manifest.Finality.Header.Height }

type snapshotPart []byte

func (s *snapshotPart) Code(c *codec.Coder) { c.Bytes((*[]byte)(s), snapshotPartBytes) }

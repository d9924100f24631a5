package blockbody

import (
	"slices"
	"time"

	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/resolver"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// Options describe a download.
type Options struct {
	// Class is resolver.Blocking for a block that is not final, which sources normally have in memory.
	Class resolver.Class
	// IsBackfill says that the block is below the tip.
	IsBackfill bool
	// ListSources returns the peers that may have the whole block.
	ListSources func() []wire.Peer
	// MaxFetchCount, unless zero, bounds the pieces that are fetched at once.
	MaxFetchCount int
	// OnComplete is called when the last piece has arrived, so never for a block that lacks none.
	OnComplete func()
}

// Download completes one block. Peers can fetch its batches until Close.
type Download struct {
	exchange *Exchange
	options  Options
	hash     types.Hash
	// block has a batch for each of batchHashes that is not marked in isMissing.
	block       *types.Block
	batchHashes []types.Hash
	isMissing   []bool

	waiting      []plannedPiece
	tasks        []*resolver.Task
	fetchCount   int
	progressTime time.Duration
}

type plannedPiece struct {
	indexes []uint16
	class   resolver.Class
	// owners has the piece's owner, if that is a peer.
	owners []wire.Peer
}

// StartDownload fetches the batches that the node lacks. The caller has verified outline.
func (e *Exchange) StartDownload(outline Outline, options Options) *Download {
	d := &Download{
		exchange: e, options: options, block: outline.Block, batchHashes: outline.BatchHashes,
		progressTime: e.ctx.Elapsed(),
	}
	if len(outline.BatchHashes) == 0 {
		return d
	}
	d.hash, d.block = outline.Header.Hash(), new(*outline.Block)
	d.block.Batches = e.findBatches(outline.BatchHashes)
	for _, batch := range d.block.Batches {
		d.isMissing = append(d.isMissing, batch == nil)
	}
	e.downloads = append(e.downloads, d)
	d.planPieces()
	d.startFetches()
	return d
}

// FindBlock returns the block if it is complete, and otherwise nil.
func (d *Download) FindBlock() *types.Block {
	if d.fetchCount > 0 {
		return nil
	}
	return d.block
}

// GetProgressTime returns the elapsed time of the start, or of the last piece's arrival.
func (d *Download) GetProgressTime() time.Duration { return d.progressTime }

// Close cancels the fetches, and releases the block.
func (d *Download) Close() {
	for _, task := range d.tasks {
		task.Cancel()
	}
	e := d.exchange
	e.downloads = slices.DeleteFunc(e.downloads, func(other *Download) bool { return other == d })
}

// planPieces divides the block in the same way on all nodes, whichever batches they hold.
func (d *Download) planPieces() {
	e, batchCount := d.exchange, len(d.batchHashes)
	site := e.listSite()
	stride := min(max(e.ctx.Tuning().Fetch.PieceBytes/d.estimateBatchBytes(), 1), maxBatchesPerPiece)
	for first := 0; first < batchCount; first += stride {
		planned := plannedPiece{class: d.options.Class}
		for index := first; index < min(first+stride, batchCount); index++ {
			if d.isMissing[index] {
				planned.indexes = append(planned.indexes, uint16(index))
			}
		}
		if len(planned.indexes) == 0 {
			continue
		}
		if planned.class == resolver.Background && len(site) > 1 {
			if owner := selectOwner(site, d.hash, first); owner != site[len(site)-1] {
				planned.owners = []wire.Peer{owner}
			} else if !d.options.IsBackfill {
				planned.class = resolver.Live
			}
		}
		d.waiting = append(d.waiting, planned)
	}
}

func (d *Download) estimateBatchBytes() int {
	return max(EstimateBatchBytes(d.block.Header.OutcomeCount)/len(d.batchHashes), 1)
}

func (d *Download) startFetches() {
	for len(d.waiting) > 0 && (d.fetchCount < d.options.MaxFetchCount || d.options.MaxFetchCount == 0) {
		d.fetchPiece(d.waiting[0])
		d.waiting, d.fetchCount = d.waiting[1:], d.fetchCount+1
	}
}

func (d *Download) fetchPiece(planned plannedPiece) {
	e, kind, origin := d.exchange, wire.KindPieceRequest, resolver.LocalOrigin
	if d.options.IsBackfill {
		origin = resolver.BackfillOrigin
	}
	if d.options.Class == resolver.Blocking {
		kind = wire.KindCandidatePieceRequest
	}
	dictionary, hashes := e.getDictionary(), make([]types.Hash, len(planned.indexes))
	for position, index := range planned.indexes {
		hashes[position] = d.batchHashes[index]
	}
	var task *resolver.Task
	task = resolver.Fetch(e.Resolver, resolver.Request[piece]{
		Class: planned.class, Origin: origin, SizeBytes: len(hashes) * d.estimateBatchBytes(), Kind: kind,
		ListSources: func() []wire.Peer { return slices.Concat(planned.owners, d.options.ListSources()) },
		Message: &pieceRequest{
			blockHash: d.hash, height: d.block.Header.Height, indexes: planned.indexes, dictionaryID: dictionary.ID,
		},
		Validate: func(_ wire.Peer, received *piece, finish func(error)) {
			var batches [][]byte
			e.ctx.RunChecked(loop.LaneSignatures, func() (err error) {
				batches, err = received.extractBatches(dictionary, hashes)
				return err
			}, func(err error) {
				isAccepted := err == nil && task.IsRunning()
				if finish(err); isAccepted {
					d.addBatches(planned, batches)
				}
			})
		},
	})
	d.tasks = append(d.tasks, task)
}

// addBatches stores the first batches of planned, and fetches the rest of it next.
func (d *Download) addBatches(planned plannedPiece, batches [][]byte) {
	for position, batch := range batches {
		index := planned.indexes[position]
		d.block.Batches[index], d.isMissing[index] = batch, false
	}
	if planned.indexes = planned.indexes[len(batches):]; len(planned.indexes) > 0 {
		d.waiting = slices.Insert(d.waiting, 0, planned)
	}
	d.fetchCount, d.progressTime = d.fetchCount-1, d.exchange.ctx.Elapsed()
	if d.startFetches(); d.fetchCount == 0 {
		d.options.OnComplete()
	}
}

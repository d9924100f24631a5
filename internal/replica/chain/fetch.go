package chain

import (
	"fmt"
	"slices"
	"time"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/blockbody"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/resolver"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// Fetcher fetches and serves blocks that are not final. It is used on the loop only.
type Fetcher struct {
	ctx         *loop.Context
	chain       *Chain
	bodies      *blockbody.Exchange
	requestSync func(wire.Peer, uint64)
	fetches     []*candidateFetch
	// outlines caches those of the held blocks that peers have asked for.
	outlines map[types.Hash]*blockbody.Outline
}

type candidateFetch struct {
	hash        types.Hash
	listSources func() []wire.Peer
	// expiresAt is when the fetch stops sending requests, unless Fetch renews it.
	expiresAt time.Duration
	task      *resolver.Task
	// outline, its source and download are set when task has completed.
	outline     blockbody.Outline
	source      wire.Peer
	download    *blockbody.Download
	isExecuting bool
}

// NewFetcher registers the request handler. The fetcher calls requestSync with the height of a
// missing ancestor that is final.
func NewFetcher(c *Chain, bodies *blockbody.Exchange, requestSync func(wire.Peer, uint64)) *Fetcher {
	f := &Fetcher{
		ctx: c.ctx, chain: c, bodies: bodies, requestSync: requestSync, outlines: map[types.Hash]*blockbody.Outline{},
	}
	resolver.Serve(bodies.Resolver, resolver.Service[types.Hash]{
		Kind: wire.KindCandidateRequest, Class: resolver.Blocking, MaxQueuedPerNode: 1,
		IsBulk: func(hash *types.Hash) bool { return bodies.IsOnlyOnDisk(*hash) }, Handle: f.serveCandidate,
	})
	c.Subscribe(func(*ledger.Finalized) {
		clear(f.outlines)
		if len(f.fetches) > 0 {
			f.ctx.After(0, f.advanceFetches)
		}
	})
	return f
}

// Fetch makes the block with hash held, with its missing unfinalized ancestors. The caller has
// verified a permit or a certificate for it, or its key's other host has executed it. It repeats the call for as long as it needs the block.
func (f *Fetcher) Fetch(hash types.Hash, listSources func() []wire.Peer) {
	index := slices.IndexFunc(f.fetches, func(fetch *candidateFetch) bool { return fetch.hash == hash })
	if index < 0 {
		f.removeObsoleteFetches()
		index, f.fetches = len(f.fetches), append(f.fetches, f.startFetch(hash))
	}
	fetch := f.fetches[index]
	fetch.listSources, fetch.expiresAt = listSources, f.ctx.Elapsed()+f.ctx.Tuning().Fetch.CandidateLifetime
	fetch.task.RefreshSources()
	f.advanceFetch(fetch)
}

func (f *Fetcher) startFetch(hash types.Hash) *candidateFetch {
	// An outline has one outcome for each transfer, and one hash for each batch.
	const outlineDivisor = 100
	fetch := &candidateFetch{hash: hash}
	listSources := func() []wire.Peer {
		if f.isObsolete(fetch) {
			return nil
		}
		return fetch.listSources()
	}
	fetch.task = resolver.Fetch(f.bodies.Resolver, resolver.Request[blockbody.Outline]{
		Class: resolver.Blocking, Origin: resolver.LocalOrigin, SizeBytes: f.ctx.LastBlockBytes / outlineDivisor,
		ListSources: listSources, Kind: wire.KindCandidateRequest, Message: &hash,
		Validate: func(source wire.Peer, outline *blockbody.Outline, finish func(error)) {
			err := checkOutline(outline, hash)
			if finish(err); err != nil {
				return
			}
			fetch.outline, fetch.source = *outline, source
			fetch.download = f.bodies.StartDownload(*outline, blockbody.Options{
				Class: resolver.Blocking, ListSources: listSources, OnComplete: func() { f.advanceFetch(fetch) },
			})
			f.advanceFetch(fetch)
		},
	})
	return fetch
}

func checkOutline(outline *blockbody.Outline, expected types.Hash) error {
	if actual := outline.Header.Hash(); actual != expected {
		return fmt.Errorf("block has hash %v, expected %v", actual, expected)
	}
	return outline.CheckForExecution()
}

func (f *Fetcher) isObsolete(fetch *candidateFetch) bool {
	isPassed := fetch.download != nil && fetch.outline.Header.Height <= f.chain.finalizingTip.block.Header.Height
	return isPassed || f.chain.HasExecutedBlock(fetch.hash) || f.ctx.Elapsed() > fetch.expiresAt
}

func (f *Fetcher) removeObsoleteFetches() {
	f.fetches = slices.DeleteFunc(f.fetches, func(fetch *candidateFetch) bool {
		if !f.isObsolete(fetch) {
			return false
		}
		if fetch.task.Cancel(); fetch.download != nil {
			fetch.download.Close()
		}
		return true
	})
}

// advanceFetches continues the fetches that have waited for a parent.
func (f *Fetcher) advanceFetches() {
	f.removeObsoleteFetches()
	for _, fetch := range slices.Clone(f.fetches) {
		f.advanceFetch(fetch)
	}
}

func (f *Fetcher) advanceFetch(fetch *candidateFetch) {
	if fetch.download == nil || fetch.isExecuting || f.isObsolete(fetch) {
		return
	}
	header, parent := &fetch.outline.Header, types.Justification{Certificates: fetch.outline.Votes.Certificates}
	switch {
	case f.chain.HasExecutedBlock(header.ParentHash):
		f.executeIfComplete(fetch)
	case header.Height == f.chain.finalizingTip.block.Header.Height+1:
	case parent.IsFinal():
		f.requestSync(fetch.source, header.Height-1)
	default:
		f.Fetch(header.ParentHash, fetch.listSources)
	}
}

func (f *Fetcher) executeIfComplete(fetch *candidateFetch) {
	block := fetch.download.FindBlock()
	if block == nil {
		return
	}
	fetch.isExecuting = true
	f.chain.addBlock(block, trustNothing, func(err error) {
		if fetch.isExecuting = false; err != nil {
			f.ctx.Logger.Debug("fetched block was not added", "height", block.Header.Height, "error", err)
			return
		}
		f.advanceFetches()
	})
}

func (f *Fetcher) serveCandidate(_ wire.Peer, hash *types.Hash, respond func(codec.Value)) {
	if f.bodies.IsOnlyOnDisk(*hash) {
		f.serveStoredCandidate(*hash, respond)
		return
	}
	block := f.chain.FindBlock(*hash)
	if block == nil {
		respond(nil)
		return
	}
	if f.outlines[*hash] == nil {
		if len(f.outlines) == MaxUnfinalizedDepth {
			clear(f.outlines)
		}
		f.outlines[*hash] = new(blockbody.NewOutline(block, f.ctx.Tuning().Fetch.MaxInlineBytes).OmitLaterOutcomes())
	}
	respond(f.outlines[*hash])
}

func (f *Fetcher) serveStoredCandidate(hash types.Hash, respond func(codec.Value)) {
	maxInlineBytes := f.ctx.Tuning().Fetch.MaxInlineBytes
	f.bodies.Resolver.RespondFromLane(resolver.Background, loop.LaneServe, respond, func() codec.Value {
		block, err := f.chain.store.ReadCandidate(hash)
		if err != nil {
			return nil
		}
		return new(blockbody.NewOutline(block, maxInlineBytes).OmitLaterOutcomes())
	})
}

// Package frontier gives a node the history frontier that its snapshot lacks. A state without
// types.Rules.HasHistoryRoot has none, and the first block with that rule needs it. No header
// commits to it yet, so the node accepts the one that a third of the stake names.
package frontier

import (
	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/resolver"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/storage/prover"
	"marlowe.example/marrow/types"
)

// Chain is the finalized tip.
type Chain interface {
	Finality() *types.Justification
	Registry() *ledger.Registry
}

// Dependencies are all required.
type Dependencies struct {
	Context   *loop.Context
	Resolver  *resolver.Resolver
	Chain     Chain
	Prover    *prover.Prover
	ListPeers func() []wire.Peer
}

type request struct{ blockCount uint64 }

func (r *request) Code(c *codec.Coder) { c.Uint64(&r.blockCount) }

// Fetcher is used on the loop only.
type Fetcher struct {
	Dependencies
	// knownHeight is the last tip height for which the prover had the frontier.
	knownHeight uint64
	// isChecking holds during a check of the prover, and for a slot after a failed one.
	isChecking bool
}

// Start serves frontiers, and fetches one whenever the chain needs it.
func Start(dependencies Dependencies) *Fetcher {
	f := &Fetcher{Dependencies: dependencies}
	resolver.Serve(f.Resolver, resolver.Service[request]{
		Kind: wire.KindFrontierRequest, Class: resolver.Live, MaxQueuedPerNode: 1, Handle: f.serveFrontier,
	})
	f.CheckTip()
	return f
}

func (f *Fetcher) serveFrontier(_ wire.Peer, asked *request, respond func(codec.Value)) {
	f.Resolver.RespondFromLane(resolver.Live, loop.LaneServe, respond, func() codec.Value {
		if frontier, err := f.Prover.ReadCachedHistory(asked.blockCount); err == nil {
			return &frontier
		}
		return nil
	})
}

func (f *Fetcher) finishCheck() {
	f.isChecking = false
	f.CheckTip()
}

// CheckTip must be called after each change of the finalized tip.
func (f *Fetcher) CheckTip() {
	tip, registry := f.Chain.Finality().Header, f.Chain.Registry()
	hasFrontier := registry.Rules().HasHistoryRoot || registry.History.BlockCount == tip.Height
	if hasFrontier || f.knownHeight == tip.Height || f.isChecking {
		return
	}
	f.isChecking = true
	f.Context.RunChecked(loop.LaneSync, func() error {
		_, err := f.Prover.ReadCachedHistory(tip.Height)
		return err
	}, func(err error) {
		if err != nil {
			f.fetchFrontier(&tip, registry.Set)
			return
		}
		f.knownHeight = tip.Height
		f.finishCheck()
	})
}

// fetchFrontier asks each connected validator once, and checks the tip again after a slot.
func (f *Fetcher) fetchFrontier(tip *types.Header, set *types.ValidatorSet) {
	sources, isDecided := map[string]types.Bitmap{}, false
	countResponse := func(source wire.Peer, frontier *types.HistoryFrontier, finish func(error)) {
		finish(nil)
		key := string(codec.Encode(frontier))
		agreeing := sources[key]
		agreeing.Add(source.Node)
		if sources[key] = agreeing; !isDecided && set.ReachesThird(set.SumStake(agreeing)) {
			isDecided = true
			f.storeFrontier(*frontier, tip)
		}
	}
	for _, peer := range f.ListPeers() {
		if set.Find(peer.Node) != nil {
			resolver.Fetch(f.Resolver, resolver.Request[types.HistoryFrontier]{
				Class: resolver.Live, Origin: resolver.LocalOrigin, Validate: countResponse,
				Kind: wire.KindFrontierRequest, Message: &request{tip.Height},
				ListSources: func() []wire.Peer { return []wire.Peer{peer} },
				Timeout:     f.Context.Tuning().Fetch.ResponseTimeout, OnFailure: func() {},
			})
		}
	}
	f.Context.After(f.Context.Slot, f.finishCheck)
}

func (f *Fetcher) storeFrontier(frontier types.HistoryFrontier, tip *types.Header) {
	f.Context.RunChecked(loop.LaneSync, func() error { return f.Prover.StoreFrontier(frontier, tip) }, func(err error) {
		if err != nil {
			f.Context.Logger.Warn("cannot store the history frontier", "height", tip.Height, "error", err)
		}
	})
}

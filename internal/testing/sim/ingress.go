package sim

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/internal/node/ingress"
	"marlowe.example/marrow/internal/replica/mempool"
	"marlowe.example/marrow/internal/replica/resolver"
	"marlowe.example/marrow/internal/replica/wire"
	historyindex "marlowe.example/marrow/internal/storage/history"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

const (
	// prunedGroupSize is the block store's group size in a cluster that prunes.
	prunedGroupSize = 4
	// indexStepsPerTick is low enough that a rebuild takes several slots.
	indexStepsPerTick = 4
)

// Storage is a host's settings for old blocks. The zero value keeps all of them.
type Storage struct {
	Retention  time.Duration
	HasArchive bool
	// DropsArchivedIDs is the default of an observer, whatever the protocol version.
	DropsArchivedIDs bool
	// HasOwnArchive replaces the archive that all hosts share.
	HasOwnArchive bool
	// PrunesUnattested makes the host prune as earlier releases did, which leaves only lists of IDs.
	PrunesUnattested bool
}

// newStorageSelector returns nil for two of three seeds, and else a random mix of settings.
func newStorageSelector(seed uint64) func(int) Storage {
	if seed%3 != 0 {
		return nil
	}
	return func(hostIndex int) Storage {
		random := rand.New(rand.NewPCG(seed, uint64(2+hostIndex)))
		return Storage{
			Retention: drawElement(random, 0, 4*Slot, 12*Slot), HasArchive: random.IntN(2) == 0,
			HasOwnArchive: seed%2 == 1 && hostIndex < types.MinArchiveCopies, PrunesUnattested: seed%2 == 0,
		}
	}
}

func (h *Host) getBlockGroupSize() uint64 {
	if h.cluster.config.SelectStorage == nil {
		return 0
	}
	return prunedGroupSize
}

func (p *process) buildIndexOptions() historyindex.Options {
	c, h := p.cluster, p.host
	options := historyindex.Options{
		Logger: slog.New(logHandler{p}), Random: rand.New(rand.NewPCG(p.peer.Instance, 0)),
		GetMember: func() string { return testnet.FormatMemberName(int(h.Node)) },
		Network:   p.newArchiveNetwork(), NodeKey: p.getTransportKey(), Headers: p.replica.Headers,
	}
	if options.Retention = h.storage.Retention; h.storage.HasArchive {
		options.Archive = h.openArchive()
	}
	if c.config.SelectStorage != nil {
		options.FetchBlock, options.RestoreBody = p.fetchArchivedBlock, p.replica.Store.RestoreBody
	}
	return options
}

// fetchArchivedBlock is history.Options.FetchBlock. It blocks, so connected hosts answer with no delay.
func (p *process) fetchArchivedBlock(_ context.Context, header *types.Header) *types.Block {
	for _, other := range p.cluster.listHosts((*Host).isResponsive) {
		if p.isStopped || other == p.host || !other.isCorrect() || !p.host.isConnectedTo(other) {
			continue
		}
		// An answer with no delay would always precede backfill, which the runs must cover.
		if !p.host.storage.HasArchive && header.Height > other.Replica().Store.PrunedHeight() {
			continue
		}
		if block, err := other.process.index.ReadOwnBlock(header.Height); err == nil && block.Header == *header {
			p.cluster.Counters["archive_repair"]++
			return block
		}
	}
	return nil
}

// openIngress starts the node's own history index and ingress on the replica.
func (p *process) openIngress() (err error) {
	c, r := p.cluster, p.replica
	if p.index, err = historyindex.Open(p.wrapFS(p.host.disk), dataDirectory+"/history", c.Genesis, r.Store, r.Ledger, p.buildIndexOptions()); err != nil {
		return err
	}
	p.ingress = ingress.New(ingress.Config{
		Genesis: c.Genesis, Scheme: c.Scheme, Ledger: r.Ledger, History: p.index, Node: p,
		Store: r.Prover.WithBlocks(r.Headers.GetNonBlockingView()), Quota: r.Pool.Quota, Keeperless: r.Pool.Keeperless, Now: r.Context.Now,
	})
	resolver.Serve(r.Resolver, resolver.Service[resolver.Encoded]{
		Kind: wire.KindLookupRequest, Class: resolver.Live, MaxQueuedPerNode: 1,
		Handle: func(_ wire.Peer, request *resolver.Encoded, respond func(codec.Value)) {
			respond(new(resolver.Encoded(p.ingress.ServeLookup(*request))))
		},
	})
	r.Context.IDs = p.index
	r.Chain.Subscribe(p.index.Publish)
	r.Chain.Subscribe(p.ingress.ApplyBlock)
	r.AttestArchive(p.index, "")
	r.Context.RunEvery(Slot/2, func() {
		for step := 0; step < indexStepsPerTick && p.index.RunTasks(); {
			step++
		}
		_ = p.ingress.CopyMissingIDs(context.Background()) // The next tick tries again.
		c.maxPrunedHeight = max(c.maxPrunedHeight, r.Store.PrunedHeight())
	})
	return nil
}

// findOutcomeHeight returns the height of id's first outcome if that is at most
// lastHeight and on the host's own branch, or else 0.
func (h *Host) findOutcomeHeight(id types.IDDigest, lastHeight uint64) uint64 {
	c, tip := h.cluster, &h.Replica().Chain.Finality().Header
	if height := c.history.outcomeHeights[id]; height <= lastHeight && tip.Height <= c.Height() && c.history.hashes[tip.Height] == tip.Hash() {
		return height
	}
	return 0
}

// modeledIDs is the loop.IDIndex of a cluster with Hardware, whose hosts have no history index.
type modeledIDs struct{ host *Host }

func (modeledIDs) HasIDsBelow(uint64) bool { return true }

func (m modeledIDs) FindUsedHeights(ids []types.IDDigest) ([]uint64, error) {
	heights, tipHeight := make([]uint64, len(ids)), m.host.Height()
	for index, id := range ids {
		heights[index] = cmp.Or(m.host.findOutcomeHeight(id, tipHeight), tipHeight+1)
	}
	return heights, nil
}

func (m modeledIDs) FindKeptIDs(_ string, ids []types.IDDigest) ([]uint64, uint64, error) {
	heights, tipHeight := make([]uint64, len(ids)), m.host.Height()
	for index, id := range ids {
		heights[index] = cmp.Or(m.host.findOutcomeHeight(id, tipHeight), math.MaxUint64)
	}
	return heights, tipHeight, nil
}

// submitRequest checks the answer of the host's ingress, and reports whether that
// knows the ID as used. A cluster with Hardware has no ingress.
func (h *Host) submitRequest(submitted *request) (hasOutcome bool) {
	c, expectedHeight := h.cluster, h.findOutcomeHeight(submitted.id, h.Height())
	if h.process.ingress == nil {
		if expectedHeight == 0 {
			h.addTransaction(submitted)
		}
		return expectedHeight != 0
	}
	prunedHeight := h.Replica().Store.PrunedHeight()
	response, err := h.process.ingress.SubmitInline(context.Background(), [][]byte{submitted.transaction.Bytes})
	if err != nil {
		c.recordEvent("unknown_history", h, err)
		return false
	}
	result := response.Results[0]
	if result.Error != nil {
		if hasOutcome = result.Error.Code == apitypes.CodePruned; hasOutcome {
			c.recordEvent("pruned_id", h)
		}
		if hasOutcome && !c.history.usedIDs[submitted.id] && !c.hasUsedSecondaryID(submitted) {
			c.reportViolation(PropertyExactlyOnce, "%v refused a new ID: %v", h, result.Error)
		}
		return hasOutcome
	}
	outcome := result.Outcomes[0]
	if expectedHeight != 0 && expectedHeight <= response.Height && outcome.Height != expectedHeight {
		c.reportViolation(PropertyExactlyOnce, "%v answered %+v, and the first outcome is at height %d", h, outcome, expectedHeight)
	}
	if problem := outcome.Error; problem != nil && expectedHeight == 0 &&
		(problem.Code == apitypes.CodeDuplicatePayment || problem.Code == apitypes.CodePruned) {
		if c.recordEvent("refused_secondary_id", h); !c.hasUsedSecondaryID(submitted) && !c.history.usedIDs[submitted.id] {
			c.reportViolation(PropertyExactlyOnce, "%v refused a new payment: %v", h, problem)
		}
		return true
	}
	if outcome.HasReceipt() && outcome.Height <= prunedHeight {
		c.recordEvent("archived_receipt", h)
	}
	return outcome.HasReceipt() && c.history.outcomeHeights[submitted.id] != 0
}

// AddTransactions implements ingress.Node. Runs are shorter than execution's memory of
// IDs, so it is here that an ID that would apply twice shows.
func (p *process) AddTransactions(_ context.Context, transactions []*mempool.Transaction, checkedHeight uint64) ([]error, error) {
	for _, transaction := range transactions {
		for _, item := range transaction.Items() {
			if height := p.host.findOutcomeHeight(item.Digest(), checkedHeight); height != 0 {
				p.cluster.reportViolation(PropertyExactlyOnce, "%v admitted ID %q, which has an outcome at height %d", p.host, item.ID, height)
			}
		}
	}
	return p.replica.Pool.AddPrepared(transactions, checkedHeight), nil
}

// CallPeers implements ingress.Node. Ingress blocks, so connected hosts answer with no delay.
func (p *process) CallPeers(_ context.Context, requests []ingress.PeerRequest) ([][]byte, error) {
	p.cluster.Counters["peer_lookup"]++
	replies := make([][]byte, len(requests))
	for index, request := range requests {
		p.cluster.recordSample(wire.KindLookupRequest, encodeFields(uint64(index), request.Payload))
		// The node's lookup waits for a dial, which a synchronous call cannot do.
		p.replica.Peers.Demand.Request(request.Validator)
		for _, other := range p.cluster.listHosts((*Host).isResponsive) {
			if !p.isStopped && other.Node == request.Validator && p.host.isLinkedTo(other) {
				replies[index] = other.serveLookup(request.Payload)
			}
		}
	}
	return replies, nil
}

// serveLookup lets a Byzantine host vary its reply or deny every outcome, while faulty stake is below a third.
func (h *Host) serveLookup(request []byte) []byte {
	if h.isCorrect() || slices.Contains(h.cluster.config.Exempt, PropertyAgreement) || h.cluster.trustsAnswer(request) {
		return h.process.ingress.ServeLookup(request)
	}
	if a := h.process.adversary; a.hasBehavior(VaryMessages) {
		reply := slices.Clone(h.process.ingress.ServeLookup(request))
		a.editField(reply)
		return reply
	}
	if isPageRequest := request[0] == 1; isPageRequest {
		// The page has one block with no IDs.
		page := []byte{3: 1, 7: 0}
		if isForHash := request[len(request)-1] == 1; isForHash {
			return new(sha256.Sum256(page))[:]
		}
		return page
	}
	// The reply has the request's ID count, and then two empty lists.
	return binary.BigEndian.AppendUint64(slices.Clone(request[17:21]), 0)
}

// lacksAvailableBlock reports whether backfill has work left. It excuses only a body
// that a host has pruned and that no correct peer can read any more, from its disk or its archive.
func (h *Host) lacksAvailableBlock() bool {
	missing, _ := h.Replica().Store.ListMissing()
	for _, heights := range missing {
		for height := heights.First; height <= heights.Last; height++ {
			isStored := slices.ContainsFunc(h.cluster.listHosts((*Host).IsRunning), func(other *Host) bool {
				otherMissing, _ := other.Replica().Store.ListMissing()
				isSource := other.isCorrect() && !other.hasLeft() && height <= other.Height()
				if isSource && height <= other.Replica().Store.PrunedHeight() {
					_, err := other.process.index.ReadOwnBlock(height)
					return err == nil
				}
				return isSource && !interval.Set(otherMissing).Contains(height)
			})
			if _, err := h.Replica().Store.ReadVotes(height); err != nil || isStored || height <= h.Replica().Store.PrunedHeight() || height > h.cluster.maxPrunedHeight {
				return true
			}
		}
	}
	return false
}

// lacksAvailableIDs reports whether the host has yet to copy IDs that a third of the stake can serve. A node that
// keeps only its member's IDs also needs a majority of the archive nodes, which are its only source.
func (h *Host) lacksAvailableIDs() bool {
	c, knowsAllIDs := h.cluster, func(host *Host) bool { return host.process.index.Coverage().IsRestArchived }
	if c.config.SelectStorage == nil || h.process.index.GetStatus().MissingIDBlockCount == 0 {
		return false
	}
	var sources types.Bitmap
	for _, other := range c.listHosts((*Host).IsRunning) {
		if other.isCorrect() && !other.hasLeft() && knowsAllIDs(other) {
			sources.Add(other.Node)
		}
	}
	registry := c.Registry()
	if h.keepsOnlyOwnIDs() && sources.Intersect(types.NewBitmap(registry.ListActingArchiveNodes()...)).Count() < registry.GetArchiveMajority() {
		return false
	}
	// A validator can still find IDs in its tables after it has pruned their lists, which are what a copy reads.
	height := h.process.index.Coverage().MissingIDHeight
	for _, other := range c.listHosts((*Host).IsRunning) {
		if !h.keepsOnlyOwnIDs() && other.hasPrunedIDList(height) {
			sources = sources.Subtract(types.NewBitmap(other.Node))
		}
	}
	return 3*registry.Set.SumStake(sources.Intersect(registry.Set.Indexes())) >= registry.Set.TotalStake()
}

// hasPrunedIDList reports whether the host keeps only its member's IDs, and can no longer list those of the block at height.
func (h *Host) hasPrunedIDList(height uint64) bool {
	if !h.keepsOnlyOwnIDs() || height > h.Replica().Store.PrunedHeight() {
		return false
	}
	_, err := h.process.index.ReadIDPage(historyindex.IDPageRequest{Start: historyindex.Position{Height: height}, LastHeight: height})
	return err != nil
}

func (h *Host) keepsOnlyOwnIDs() bool {
	registry := h.cluster.Registry()
	return registry.Rules().HasArchiveNodes && !h.storage.PrunesUnattested && !slices.Contains(registry.ListArchiveNodeIDs(), h.Node)
}

// lacksArchivableBlock reports whether the archive lacks a block that the host has pruned, and
// that a correct peer can still read.
func (h *Host) lacksArchivableBlock() bool {
	if !h.storage.HasArchive || h.process.index.GetStatus().IsComplete {
		return false
	}
	for height := h.Replica().Store.PrunedHeight(); height > 0; height-- {
		canRead := func(other *Host) bool {
			_, err := other.process.index.ReadOwnBlock(height)
			return err == nil && other.isCorrect() && !other.hasLeft()
		}
		if !canRead(h) && slices.ContainsFunc(h.cluster.listHosts((*Host).IsRunning), canRead) {
			return true
		}
	}
	return false
}

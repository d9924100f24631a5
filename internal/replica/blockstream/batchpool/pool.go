// Package batchpool holds and verifies the batches that disseminators have sent, until
// a finalized block has ordered them. None of this depends on a view, so a new leader
// starts with everything that its predecessor had.
package batchpool

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/blockstream/broadcast"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/schedule"
	"marlowe.example/marrow/internal/replica/tuning"
	"marlowe.example/marrow/types"
)

const (
	// WindowBytes is the lowest result of GetMaxWindowBytes. Validators accept twice that
	// result, since they learn of the order at different times.
	WindowBytes = 4 << 20
	// lifetimeBlocks is for how many blocks after its height a batch is kept.
	lifetimeBlocks = 4
	// maxLeadBlocks lets a validator relay while its disk delays its own finality.
	maxLeadBlocks = 16
	// A batch beyond its sender's window is kept for excessViews, so that it survives a view change.
	excessViews = 3
)

type batchState uint8

const (
	stateUnordered batchState = iota
	// stateOrdered batches are in the open block or in an unfinalized ancestor.
	stateOrdered
	// stateRejected batches came with a forged one, and no correct leader orders them knowingly.
	stateRejected
	// stateFinal batches are kept for one more block, for validators that lag.
	stateFinal
)

// usesWindow includes rejected batches, which would otherwise accumulate during a halt.
func (s batchState) usesWindow() bool { return s == stateUnordered || s == stateRejected }

// PooledBatch is a held batch.
type PooledBatch struct {
	broadcast.SignedBatch
	// IsReported says that a quorum has reported the batch at the end of an earlier view.
	IsReported              bool
	state                   batchState
	arrivedAt, waitingSince time.Duration
	// arrivalHeight was the finalized height when the batch arrived.
	arrivalHeight uint64
	// isSubmitted says that the verifier has got the batch.
	isSubmitted bool
	// isLookedUp says that history was searched for its IDs.
	isLookedUp bool
	// lastView is zero, unless the batch was kept only because a leader had named it.
	lastView types.View
}

// Pool is used on the loop only.
type Pool struct {
	// IsBehind, unless nil, reports whether the node lacks several blocks that are proven to be final.
	IsBehind func() bool

	ctx              *loop.Context
	tuning           *tuning.Batches
	receiver         *broadcast.BatchReceiver
	subscribers      []func()
	batchSubscribers []func(*broadcast.SignedBatch)
	notifier         *loop.Trigger
	turn             schedule.Turn
	tip              *ledger.Registry
	// batches is in the order of arrival.
	batches             []*PooledBatch
	batchesByKey        map[broadcast.Key]*PooledBatch
	unorderedBytes      map[types.NodeID]int
	totalUnorderedBytes atomic.Int64
	queue               standingQueue
	lastArrivals        map[types.NodeID]time.Duration
	// orderedCounts has each sender's batches in the open block, which is that of openView.
	orderedCounts map[types.NodeID]int
	openView      types.View
	openedAt      time.Duration
	// smallCounts has those of them for which isCountedAsSmall was true.
	smallCounts map[types.NodeID]int
	// distrusted is the result of ListDistrusted at trustCheckedAt.
	distrusted     types.Bitmap
	trustCheckedAt time.Duration
	// finalHeights has the heights of finalized batches that a peer could still replay.
	finalHeights map[broadcast.Key]uint64
	// tipHashes identify the batches that the finalized tip has consumed.
	tipHashes     map[types.Hash]bool
	disseminators map[schedule.Term][]types.NodeID
	verification  verification
	ids           idLookup
	history       history
}

// New returns an empty pool for a chain whose finalized tip has registry.
func New(ctx *loop.Context, repairer *broadcast.Repairer, registry *ledger.Registry, catchUp broadcast.CatchUp) *Pool {
	p := &Pool{
		ctx: ctx, tuning: &ctx.Tuning().Batches, tip: registry,
		batchesByKey: map[broadcast.Key]*PooledBatch{}, finalHeights: map[broadcast.Key]uint64{},
		unorderedBytes: map[types.NodeID]int{}, orderedCounts: map[types.NodeID]int{}, smallCounts: map[types.NodeID]int{},
		lastArrivals: map[types.NodeID]time.Duration{}, disseminators: map[schedule.Term][]types.NodeID{},
		verification: verification{verifier: ledger.NewBatchVerifier(ctx.GenesisHash)},
	}
	p.notifier, p.receiver = loop.NewTrigger(ctx, p.notifySubscribers), broadcast.NewBatchReceiver(repairer, p, catchUp)
	p.receiver.HandleRegistry(registry)
	p.history.recordBlock(registry.Height, ctx.LastBlockBytes)
	return p
}

// Subscribe has onChange called after a named batch has arrived, verification has advanced,
// or CountUnorderedBytes has fallen.
func (p *Pool) Subscribe(onChange func()) { p.subscribers = append(p.subscribers, onChange) }

// SubscribeToBatches has onBatch called for each batch that enters the pool.
func (p *Pool) SubscribeToBatches(onBatch func(*broadcast.SignedBatch)) {
	p.batchSubscribers = append(p.batchSubscribers, onBatch)
}

func (p *Pool) notifySubscribers() {
	for _, onChange := range p.subscribers {
		onChange()
	}
}

// HandleTurn must precede all other calls.
func (p *Pool) HandleTurn(turn schedule.Turn) {
	if p.turn.Schedule != nil && p.turn.Set != turn.Set {
		clear(p.disseminators)
		p.removeBatches(func(batch *PooledBatch) bool {
			return turn.FindTransportKey(batch.Sender) != p.turn.FindTransportKey(batch.Sender)
		})
	}
	p.turn = turn
}

// ListDisseminatorsAt returns the read-only list of the validators that may sign batches at height.
func (p *Pool) ListDisseminatorsAt(height uint64) []types.NodeID {
	term := schedule.FindTerm(height)
	if p.disseminators[term] == nil {
		p.disseminators[term] = p.turn.DrawDisseminators(term)
	}
	return p.disseminators[term]
}

// IsCurrent reports whether sender may sign a batch of height. Terms overlap, because nodes
// finalize a block at different times.
func (p *Pool) IsCurrent(sender types.NodeID, height uint64) bool {
	if height > p.tip.Height+maxLeadBlocks || height+lifetimeBlocks < p.tip.Height {
		return false
	}
	return slices.Contains(p.ListDisseminatorsAt(height+1), sender) || slices.Contains(p.ListDisseminatorsAt(max(height, 2)-2), sender)
}

// Height returns the finalized height.
func (p *Pool) Height() uint64 { return p.tip.Height }

func (p *Pool) isEligible(sender types.NodeID, height uint64) bool {
	return p.IsCurrent(sender, height) && !p.ctx.IsBlocked(sender)
}

// HasCapacity implements broadcast.BatchHandler.
func (p *Pool) HasCapacity(sender types.NodeID, height uint64) bool {
	return p.isEligible(sender, height) && p.unorderedBytes[sender] < 2*p.GetMaxWindowBytes(sender)
}

// AdmitBatch implements broadcast.BatchHandler.
func (p *Pool) AdmitBatch(received broadcast.SignedBatch, isNamed bool) bool {
	isExcess := !p.HasCapacity(received.Sender, received.Height)
	_, isFinal := p.finalHeights[received.Key]
	// A validator that has fetched the tip whole can get its batches afterwards.
	_, isInTip := received.FindHashIn(p.tipHashes)
	isFinal = isFinal || (received.Height < p.tip.Height && isInTip)
	if (isExcess || isFinal) && !isNamed {
		return false
	}
	batch := p.addBatch(received)
	if isExcess {
		batch.lastView = p.turn.View + excessViews
	}
	p.queueVerification(batch)
	if isNamed {
		p.notifier.RunSoon()
	}
	return true
}

// Publish disseminates parts, which this process has verified, as one batch.
func (p *Pool) Publish(parts []*ledger.Batch, shape broadcast.Shape) broadcast.Key {
	published := p.receiver.PublishBatch(p.tip.Height, parts, shape)
	if p.batchesByKey[published.Key] == nil {
		published.MarkVerified()
		p.addBatch(published).isSubmitted = true
		p.notifier.RunSoon()
	}
	return published.Key
}

func (p *Pool) addBatch(added broadcast.SignedBatch) *PooledBatch {
	batch := &PooledBatch{SignedBatch: added, state: stateFinal, arrivedAt: p.ctx.Elapsed(), waitingSince: p.ctx.Elapsed(), arrivalHeight: p.tip.Height}
	p.batches, p.batchesByKey[added.Key] = append(p.batches, batch), batch
	p.lastArrivals[added.Sender] = batch.waitingSince
	p.setState(batch, stateUnordered)
	p.updateStandingQueue()
	p.queueIDLookups(batch)
	for _, onBatch := range p.batchSubscribers {
		onBatch(&batch.SignedBatch)
	}
	return batch
}

func (p *Pool) setState(batch *PooledBatch, state batchState) {
	chargedBytes := batch.GetChargedBytes()
	if batch.state.usesWindow() {
		p.unorderedBytes[batch.Sender] -= chargedBytes
		p.totalUnorderedBytes.Add(-int64(chargedBytes))
	}
	if batch.state = state; state.usesWindow() {
		p.unorderedBytes[batch.Sender] += chargedBytes
		p.totalUnorderedBytes.Add(int64(chargedBytes))
	}
}

func (p *Pool) removeBatches(isRemoved func(*PooledBatch) bool) {
	p.batches = slices.DeleteFunc(p.batches, func(batch *PooledBatch) bool {
		if !isRemoved(batch) {
			return false
		}
		p.setState(batch, stateFinal)
		delete(p.batchesByKey, batch.Key)
		p.receiver.Forget(batch.Key)
		return true
	})
}

// Find returns the batch with key, or nil.
func (p *Pool) Find(key broadcast.Key) *PooledBatch { return p.batchesByKey[key] }

// FindContents returns the transactions of the held batch with each of hashes, or nil for it.
// A hash is that of ledger.Batch.Hash.
func (p *Pool) FindContents(hashes []types.Hash) [][]byte {
	held := make(map[types.Hash][]byte, len(p.batches))
	for _, batch := range p.batches {
		held[batch.Hash()] = batch.Bytes
	}
	contents := make([][]byte, len(hashes))
	for index, hash := range hashes {
		contents[index] = held[hash]
	}
	return contents
}

// IsPending reports whether a later block can still finalize the batch, which may be nil.
func (b *PooledBatch) IsPending() bool { return b != nil && b.state <= stateOrdered }

// CountRecentSenders returns the number of disseminators whose batches have arrived in the last slot.
func (p *Pool) CountRecentSenders() (count int) {
	since := p.ctx.Elapsed() - p.ctx.Slot
	for _, arrivedAt := range p.lastArrivals {
		if arrivedAt > since {
			count++
		}
	}
	return count
}

// FindLastArrival returns when the last batch of sender arrived, or zero.
func (p *Pool) FindLastArrival(sender types.NodeID) time.Duration { return p.lastArrivals[sender] }

// CountUnorderedBytes returns how much of its window sender has used.
func (p *Pool) CountUnorderedBytes(sender types.NodeID) int { return p.unorderedBytes[sender] }

// GetUnorderedBytes returns the sum of CountUnorderedBytes for all senders. It is safe on any goroutine.
func (p *Pool) GetUnorderedBytes() int { return int(p.totalUnorderedBytes.Load()) }

// HandleFinalized releases the batches that the block has consumed or outlived.
func (p *Pool) HandleFinalized(finalized *ledger.Finalized) {
	p.tip, p.tipHashes = finalized.Result.Registry, collectHashes(finalized.Result)
	p.receiver.HandleRegistry(p.tip)
	senderBytes, isCounted := map[types.NodeID]int{}, map[types.Hash]bool{}
	p.history.recordBlock(p.tip.Height, finalized.Block.CountBatchBytes())
	p.history.senderBytes[p.tip.Height%uint64(len(p.history.senderBytes))] = senderBytes
	p.history.abandonedCount = 0
	if finalized.Block.Header.View >= p.openView {
		p.clearOrder()
	}
	p.removeBatches(func(batch *PooledBatch) bool {
		return batch.state == stateFinal || (batch.state != stateOrdered && batch.Height+lifetimeBlocks < p.tip.Height)
	})
	for _, batch := range p.batches {
		// An unordered batch of a later height repeats transactions that the block has skipped.
		hash, isInTip := batch.FindHashIn(p.tipHashes)
		if (batch.state == stateOrdered || batch.Height < p.tip.Height) && isInTip {
			p.setState(batch, stateFinal)
			p.finalHeights[batch.Key] = batch.Height
			// Repeated transactions cost their sender nothing, so they must not earn an allowance.
			if !isCounted[hash] {
				senderBytes[batch.Sender] += batch.countIncludedBytes(finalized.Result.SkippedBytes[hash])
				isCounted[hash] = true
			}
		}
	}
	maps.DeleteFunc(p.finalHeights, func(_ broadcast.Key, height uint64) bool { return height+lifetimeBlocks < p.tip.Height })
	maps.DeleteFunc(p.disseminators, func(term schedule.Term, _ []types.NodeID) bool { return term+1 < schedule.FindTerm(p.tip.Height) })
	p.verification.deferred = slices.DeleteFunc(p.verification.deferred, func(batch *PooledBatch) bool { return !batch.IsPending() })
	p.recordFinalizedBacklog()
	p.queueDeferredBatches()
	p.notifier.RunSoon()
}

// countIncludedBytes adds the attestations in proportion to the transactions that a block has taken.
func (b *PooledBatch) countIncludedBytes(skippedBytes int) int {
	return b.CountBytes() * (len(b.Bytes) - skippedBytes) / max(len(b.Bytes), 1)
}

func collectHashes(results ...*ledger.Result) map[types.Hash]bool {
	hashes := map[types.Hash]bool{}
	for _, result := range results {
		for _, hash := range result.BatchHashes {
			hashes[hash] = true
		}
	}
	return hashes
}

// Package mempool takes transactions from their ingress node to a disseminator, which
// sends them to all validators in batches. The ingress node keeps each transaction until
// it has a final outcome, and forwards it again only if it was lost.
package mempool

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/blockstream/batchpool"
	"marlowe.example/marrow/internal/replica/keeper"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/tuning"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// The reasons for which Add refuses a transaction.
var (
	ErrFull       = errors.New("the node has too many pending transactions")
	ErrExpired    = errors.New("a finalized block's time has passed the transaction's expiry")
	ErrNoKeeper   = errors.New("neither a node of the member nor a majority of the archive nodes attests its IDs")
	ErrStaleCheck = errors.New("a block was finalized after the IDs were checked")
)

// maxTransactionsPerID bounds how often one pending ID is signed again.
const maxTransactionsPerID = 16

type entry struct {
	transaction *Transaction
	// unresolvedCount is the number of primary IDs with no outcome. At zero the entry is dead.
	unresolvedCount int
	addedAt         time.Duration
	// isChecked tells that the transaction has left unchecked, and isSent that it is in a bundle.
	isChecked, isSent bool
	// exceedsIDRetention means that the transaction is still valid when execution
	// forgets one of its resolved IDs, so forwarding it could pay that ID twice.
	exceedsIDRetention bool
	// isRefused means that the ledger no longer accepts the transaction. It is then in no bundle, but isSent.
	isRefused bool
	// lacksKeeper means that the last collection of attestations for the transaction has failed.
	lacksKeeper bool
	isolation   isolation
}

func (e *entry) isUnresolved() bool { return e.unresolvedCount > 0 }

// Pool holds the transactions that this node's clients submitted.
type Pool struct {
	Quota      *Quota
	Admissions *AdmissionSchedule
	Keeperless *KeeperlessMembers

	ctx    *loop.Context
	tuning *tuning.Batches
	peers  *peers.Table
	// tip is the last block whose IDs were removed from the pool.
	tip types.Header

	entries     []*entry
	entriesByID entryIndex
	// operations counts the entries that Quota does not.
	operations usage

	batches *batchpool.Pool
	forwarding
	attesting
}

// NewPool returns an empty pool for the chain of keepers.
func NewPool(ctx *loop.Context, table *peers.Table, batches *batchpool.Pool, keepers *keeper.Keeper) *Pool {
	p := &Pool{
		Quota: newQuota(ctx, batches), Keeperless: &KeeperlessMembers{maxBytes: ctx.Tuning().Admission.ReserveBytes / 2}, Admissions: &AdmissionSchedule{ctx: ctx},
		ctx: ctx, tuning: &ctx.Tuning().Batches, peers: table, batches: batches, tip: keepers.Chain.Finality().Header,
		forwarding: forwarding{window: congestionWindow{ctx: ctx, peers: table}},
	}
	p.sendTimer, p.deliveryTimer = loop.NewTrigger(ctx, p.forwardTransactions), loop.NewTrigger(ctx, p.checkDelivery)
	p.hedgeTimer = loop.NewTrigger(ctx, p.hedgeBundles)
	p.isolationMonitor = &isolationMonitor{ctx: ctx, peers: table, hasPending: func() bool { return p.Len() > 0 }}
	p.keepers = keepers
	p.flushTimer, p.retryTimer = loop.NewTrigger(ctx, p.flushBundles), loop.NewTrigger(ctx, p.retryUnattested)
	loop.Handle(ctx, wire.KindAcknowledgments, p.handleAcknowledgments)
	return p
}

// Len returns the number of pending transactions.
func (p *Pool) Len() int { return len(p.entries) }

// Add is AddPrepared for transactions that are only parsed.
func (p *Pool) Add(transactions []types.RawTransaction, checkedHeight uint64) []error {
	prepared := make([]*Transaction, len(transactions))
	for index := range transactions {
		prepared[index] = NewTransaction(&transactions[index], nil)
	}
	return p.AddPrepared(prepared, checkedHeight)
}

// AddPrepared takes verified transactions, whose IDs had no outcome up to
// checkedHeight, and returns nil or a refusal for each.
func (p *Pool) AddPrepared(transactions []*Transaction, checkedHeight uint64) []error {
	if checkedHeight < p.tip.Height {
		return slices.Repeat([]error{ErrStaleCheck}, len(transactions))
	}
	isScheduled, hadFew := len(p.unchecked) > 0, p.hasFewUnchecked()
	refusals, now, blockTime := make([]error, len(transactions)), p.ctx.Elapsed(), p.ctx.Genesis.SlotEnd(p.tip.Slot)
	getFirstID := func(index int) types.IDDigest { return transactions[index].IDs[0] }
	p.entriesByID.first.Prefetch(len(transactions), getFirstID)
	limitBytes := p.Quota.getLimitBytes()
	for index, transaction := range transactions {
		if transaction.Expiry.Before(blockTime) {
			refusals[index] = ErrExpired
		} else {
			refusals[index] = p.addEntry(&entry{transaction: transaction, addedAt: now}, limitBytes)
		}
	}
	if p.hasManyUnchecked() || (len(transactions) > 0 && p.isFirstFailover(transactions[0])) {
		p.sendTimer.RunSoon()
	} else if !isScheduled || hadFew != p.hasFewUnchecked() {
		p.scheduleForwarding()
	}
	return refusals
}

// addEntry takes the result of Quota.getLimitBytes.
func (p *Pool) addEntry(added *entry, limitBytes int) error {
	transaction := added.transaction
	ids := transaction.listPrimaryIDs()
	isCopy := func(other *entry) bool { return bytes.Equal(other.transaction.Bytes, transaction.Bytes) }
	for _, id := range ids {
		if others := p.entriesByID.appendEntries(nil, id); slices.ContainsFunc(others, isCopy) {
			return nil
		} else if len(others) >= maxTransactionsPerID {
			return ErrFull
		}
	}
	if p.Keeperless.IsRefused(transaction.MemberName) &&
		p.keepers.Chain.Registry().NeedsKeeper(&transaction.RawTransaction) {
		return ErrNoKeeper
	}
	if !p.reserveBytes(transaction, limitBytes) {
		return ErrFull
	}
	added.unresolvedCount = len(ids)
	for _, id := range ids {
		p.entriesByID.addEntry(id, added)
	}
	p.entries = append(p.entries, added)
	p.unchecked, p.uncheckedBytes = append(p.unchecked, added), p.uncheckedBytes+len(transaction.Bytes)
	return nil
}

// reserveBytes charges transaction to its limit, and reports whether it fits.
func (p *Pool) reserveBytes(transaction *Transaction, limitBytes int) (hasCapacity bool) {
	if !ledger.CountsAsOperation(&transaction.RawTransaction) {
		return p.Quota.reserveBytes(transaction, limitBytes)
	}
	if hasCapacity = p.operations.isWithinLimit(transaction.Member, p.Quota.tuning.MaxOperationBytes); hasCapacity {
		p.operations.addSize(transaction.MemberName, len(transaction.Bytes))
	}
	return hasCapacity
}

// HandleFinalized removes the transactions that the block resolves or expires.
func (p *Pool) HandleFinalized(finalized *ledger.Finalized) {
	// After a snapshot sync the skipped blocks may hold any of the IDs.
	hasGap := finalized.Block.Header.Height != p.tip.Height+1
	slotInterval := time.Duration(finalized.Block.Header.Slot-p.tip.Slot) * p.ctx.Slot
	hasFailedView := finalized.Block.Header.View > p.tip.View+1
	p.tip = finalized.Block.Header
	if len(p.entries) > 0 {
		p.removeFinal(finalized.Result.IDs, hasGap)
	}
	p.entriesByID.first.Shrink()
	p.requeueAcceptedEntries(finalized.Result.Registry)
	p.reviewBundles(finalized.Result.Registry)
	p.probeNextTerm()
	p.operations.updateLargestMember()
	overdueDelay := p.Quota.tuning.OverdueDelay
	p.Quota.adjustLimit(blockLoad{
		overdueBytes: p.countWaitingBytes(overdueDelay), lateBytes: p.countWaitingBytes(overdueDelay / 2),
		deferredBytes: p.countDeferredBytes(), validatorCount: len(finalized.Result.Registry.Set.Validators()),
		fullBlockBytes: p.batches.EstimateFullBlockBytes(), peakBlockBytes: p.batches.GetPeakBlockBytes(),
		slotInterval: slotInterval, finalityDelay: p.getTimeSinceSeal(), hasFailedView: hasFailedView,
	})
}

// countWaitingBytes returns the size of the transfers that had waited for delay at the seal of the tip.
func (p *Pool) countWaitingBytes(delay time.Duration) (sizeBytes int) {
	deadline := p.ctx.Elapsed() - p.getTimeSinceSeal() - delay
	for _, pending := range p.entries {
		if pending.addedAt > deadline {
			break
		}
		isOperation := ledger.CountsAsOperation(&pending.transaction.RawTransaction)
		if !pending.isRefused && !pending.lacksKeeper && !isOperation {
			sizeBytes += len(pending.transaction.Bytes)
		}
	}
	return sizeBytes
}

// countDeferredBytes returns the size of the transfers that wait for a keeper or for a change of the ledger.
func (p *Pool) countDeferredBytes() int {
	sizeBytes := p.Keeperless.getTotalBytes()
	for _, pending := range p.refused {
		sizeBytes += len(pending.transaction.Bytes)
	}
	return sizeBytes
}

func (p *Pool) removeFinal(resolvedIDs []types.IDDigest, hasGap bool) {
	blockTime := p.ctx.Genesis.SlotEnd(p.tip.Slot)
	retentionEnd := blockTime.Add(p.tip.Rules().IDRetention)
	p.markUsedSecondaryIDs(resolvedIDs, retentionEnd)
	var resolved []*entry
	for index := range p.entriesByID.first.FindAll(resolvedIDs) {
		resolved = p.entriesByID.appendEntries(resolved[:0], resolvedIDs[index])
		for _, pending := range resolved {
			pending.unresolvedCount--
			if pending.unresolvedCount > 0 && pending.transaction.Expiry.After(retentionEnd) {
				pending.exceedsIDRetention = true
			}
		}
		p.entriesByID.removeID(resolvedIDs[index])
	}
	p.entries = slices.DeleteFunc(p.entries, func(pending *entry) bool {
		isFinal := pending.unresolvedCount == 0 || pending.exceedsIDRetention || hasGap ||
			pending.transaction.Expiry.Before(blockTime) || p.hasOutdatedFormat(pending)
		if isFinal {
			p.release(pending)
		}
		return isFinal
	})
}

// hasOutdatedFormat reports whether pending was signed for a protocol version that has ended.
func (p *Pool) hasOutdatedFormat(pending *entry) bool {
	return !pending.transaction.HasItemKinds && !pending.transaction.IsOperation && p.tip.Rules().HasItemKinds
}

func (p *Pool) release(released *entry) {
	transaction := released.transaction
	p.setLacksKeeper(released, false)
	if released.unresolvedCount > 0 {
		released.unresolvedCount = 0
		for _, id := range transaction.listPrimaryIDs() {
			p.entriesByID.removeEntry(id, released)
		}
	}
	if ledger.CountsAsOperation(&transaction.RawTransaction) {
		p.operations.addSize(transaction.MemberName, -len(transaction.Bytes))
	} else {
		p.Quota.releaseBytes(transaction.MemberName, len(transaction.Bytes))
	}
}

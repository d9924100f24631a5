package batchpool

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"time"

	"marlowe.example/marrow/internal/base/fairqueue"
	"marlowe.example/marrow/internal/base/idfilter"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/blockstream/broadcast"
	"marlowe.example/marrow/internal/replica/schedule"
	"marlowe.example/marrow/types"
)

const (
	// OrderVerified grants each sender expectedBatchCount batches, unless fewer remain free.
	expectedBatchCount = types.MaxBatchesPerBlock / (4 * schedule.MaxDisseminators)
	// Beyond those, all senders share sharedSmallBatchCount small batches per block. Faulty validators can
	// report batches and withhold their approvals, and a correct validator then needs one request per batch.
	sharedSmallBatchCount = 512
	// stallSlots is the number of slots without a block after which a batch is part of a stall's backlog.
	stallSlots = 4
	// smallContentBytes is about 30 single transfers.
	smallContentBytes = 4 << 10
)

// OpenBlock starts the current view's block on unfinalized ancestors with these results.
// The batches of abandoned blocks become unordered again.
func (p *Pool) OpenBlock(ancestors []*ledger.Result) {
	consumed := collectHashes(ancestors...)
	if p.history.hasOpenOrder {
		p.history.abandonedCount++
	}
	p.clearOrder()
	p.openView, p.openedAt = p.turn.View, p.ctx.Elapsed()
	p.removeBatches(func(batch *PooledBatch) bool {
		_, isConsumed := batch.FindHashIn(consumed)
		return batch.lastView != 0 && batch.lastView < p.turn.View && !isConsumed
	})
	for _, batch := range p.batches {
		switch _, isConsumed := batch.FindHashIn(consumed); {
		case !batch.IsPending():
		case isConsumed:
			p.setState(batch, stateOrdered)
		default:
			p.setState(batch, stateUnordered)
		}
	}
}

func (p *Pool) clearOrder() {
	clear(p.orderedCounts)
	clear(p.smallCounts)
	p.history.hasOpenOrder, p.history.orderedBytes = false, 0
}

// RecordMissingBatch records that the open block has a batch that is not held.
func (p *Pool) RecordMissingBatch() { p.history.hasOpenOrder = true }

// MarkOrdered records that batches are in the open block.
func (p *Pool) MarkOrdered(batches []*PooledBatch) {
	for _, batch := range batches {
		p.history.hasOpenOrder = true
		p.history.orderedBytes += len(batch.Bytes)
		if p.orderedCounts[batch.Sender]++; batch.state == stateUnordered {
			p.setState(batch, stateOrdered)
		}
		if p.isCountedAsSmall(batch) {
			p.smallCounts[batch.Sender]++
		}
		if !batch.isSubmitted {
			p.verification.urgent = append(p.verification.urgent, batch)
		}
	}
	p.updateStandingQueue()
	p.notifier.RunSoon()
}

func (p *Pool) isOrderable(batch *PooledBatch) bool {
	return batch.state == stateUnordered && p.hasNewIDs(batch) && (batch.lastView == 0 || p.isEligible(batch.Sender, batch.Height))
}

// CountOrderableBytes returns what OrderVerified would consider after ConcludeVerification.
func (p *Pool) CountOrderableBytes() (sizeBytes int) {
	for _, batch := range p.batches {
		if batch.isSubmitted && p.isOrderable(batch) {
			sizeBytes += len(batch.Bytes)
		}
	}
	return sizeBytes
}

// OrderVerified marks and returns up to maxCount verified batches for which tryOrder returns true, in the order of those calls.
// Each sender gets an equal turn, and no more batches in the block than remain free.
func (p *Pool) OrderVerified(maxCount int, tryOrder func(*PooledBatch) bool) (ordered []*PooledBatch) {
	counts, smallCounts := maps.Clone(p.orderedCounts), maps.Clone(p.smallCounts)
	freeSmallCount := sharedSmallBatchCount - sumCounts(smallCounts)
	for _, batch := range p.listCandidates() {
		if len(ordered) >= maxCount {
			break
		}
		sender := batch.Sender
		if p.isCountedAsSmall(batch) {
			if smallCounts[sender] >= max(expectedBatchCount, freeSmallCount) {
				continue
			}
			// A batch that tryOrder only announces counts too, because validators fetch it.
			smallCounts[sender]++
			freeSmallCount--
		}
		if counts[sender] < maxCount-len(ordered) && tryOrder(batch) {
			counts[sender]++
			ordered = append(ordered, batch)
		}
	}
	p.MarkOrdered(ordered)
	return ordered
}

// listCandidates returns the verified batches that can be ordered, with their senders in rotation.
// While blocks are full, the small ones are first.
func (p *Pool) listCandidates() (candidates []*PooledBatch) {
	var queue fairqueue.Queue[types.NodeID, *PooledBatch]
	for _, batch := range p.batches {
		if batch.IsVerified() && p.isOrderable(batch) {
			queue.Push(batch.Sender, batch)
		}
	}
	for queue.Len() > 0 {
		_, batch := queue.Pop()
		candidates = append(candidates, batch)
	}
	if p.history.orderedBytes+p.GetUnorderedBytes() > p.tuning.FloorBytesPerSlot {
		sortBySenderBytes(candidates)
	}
	if p.AreBlocksFull() {
		slices.SortStableFunc(candidates, func(left, right *PooledBatch) int {
			return CompareSizes(left.Batch, right.Batch)
		})
	}
	return candidates
}

// sortBySenderBytes gives each sender an equal part of a block that cannot take all batches, whatever their sizes.
func sortBySenderBytes(batches []*PooledBatch) {
	senderBytes, endOffsets := map[types.NodeID]int{}, make(map[*PooledBatch]int, len(batches))
	for _, batch := range batches {
		senderBytes[batch.Sender] += batch.GetChargedBytes()
		endOffsets[batch] = senderBytes[batch.Sender]
	}
	slices.SortStableFunc(batches, func(left, right *PooledBatch) int { return cmp.Compare(endOffsets[left], endOffsets[right]) })
}

// CompareSizes puts small contents before the others. A full block skips its last transactions, which their
// node then forwards again, and those should be a backlog's.
func CompareSizes(left, right *ledger.Batch) int {
	return cmp.Compare(min(len(left.Bytes)/smallContentBytes, 1), min(len(right.Bytes)/smallContentBytes, 1))
}

// isCountedAsSmall reports whether batch uses a part of sharedSmallBatchCount. The backlog of a stall
// is exempt, because correct disseminators publish small batches in each of its slots.
func (p *Pool) isCountedAsSmall(batch *PooledBatch) bool {
	maxAge := time.Duration(p.tip.Height-batch.arrivalHeight+stallSlots) * p.ctx.Slot
	return batch.CountBytes() < batch.GetChargedBytes() && p.ctx.Elapsed()-batch.waitingSince <= maxAge
}

func sumCounts(counts map[types.NodeID]int) (totalCount int) {
	for _, count := range counts {
		totalCount += count
	}
	return totalCount
}

// ListDistrusted returns the disseminators that the leader states to be unhealthy or
// blocked. It returns none if those are the majority, which would excuse an empty block.
func (p *Pool) ListDistrusted() types.Bitmap {
	disseminators := p.ListDisseminatorsAt(p.tip.Height)
	distrusted := types.NewBitmap(disseminators...).Subtract(p.receiver.GetLeaderRelays())
	if 2*distrusted.Count() > len(disseminators) {
		return nil
	}
	return distrusted
}

// excludeDistrustedTime keeps a batch from aging while the leader distrusts its sender, because
// it causes no reminder then. It also drops the age of earlier views, whose reminders went to other leaders.
func (p *Pool) excludeDistrustedTime() {
	now := p.ctx.Elapsed()
	for _, batch := range p.batches {
		if p.distrusted.Has(batch.Sender) {
			batch.waitingSince = min(max(batch.waitingSince, p.openedAt)+now-p.trustCheckedAt, now)
		}
	}
	p.distrusted, p.trustCheckedAt = p.ListDistrusted(), now
}

// RemindLeader tells the leader of the batches that have waited for minAge or longer.
func (p *Pool) RemindLeader(minAge time.Duration) {
	var keys []broadcast.Key
	for _, batch := range p.listOverdue(minAge) {
		keys = append(keys, batch.Key)
	}
	p.receiver.RemindLeader(keys)
}

// CountOverdueBytes returns the size of the batches that have waited for minAge or longer.
func (p *Pool) CountOverdueBytes(minAge time.Duration) (sizeBytes int) {
	for _, batch := range p.listOverdue(minAge) {
		sizeBytes += len(batch.Bytes)
	}
	return sizeBytes
}

// listOverdue omits the batches that a correct leader can have a reason to omit. It lists up to
// two allowances of each sender, which bounds the fetches that private batches cause.
func (p *Pool) listOverdue(minAge time.Duration) (overdue []*PooledBatch) {
	freeCount := types.MaxBatchesPerBlock - sumCounts(p.orderedCounts)
	p.excludeDistrustedTime()
	now, listedBytes := p.ctx.Elapsed(), map[types.NodeID]int{}
	trusted := types.NewBitmap(p.ListDisseminatorsAt(p.tip.Height)...).Subtract(p.distrusted)
	for _, batch := range p.batches {
		isDue := trusted.Has(batch.Sender) && p.orderedCounts[batch.Sender] < min(expectedBatchCount, freeCount) && batch.Height <= p.tip.Height
		if !isDue || batch.state != stateUnordered || !p.hasNewIDs(batch) || now-batch.waitingSince < minAge {
			continue
		}
		sizeBytes := listedBytes[batch.Sender] + batch.CountBytes()
		if sizeBytes <= 2*p.getFullAllowanceBytes(batch.Sender) {
			overdue, listedBytes[batch.Sender] = append(overdue, batch), sizeBytes
		}
	}
	return overdue
}

// FindCopies yields the value of each key of searched that a pending batch has, with that
// batch, and deletes the key.
func FindCopies[V any](p *Pool, searched map[ledger.Fingerprint]V) iter.Seq2[V, *PooledBatch] {
	return func(yield func(V, *PooledBatch) bool) {
		filter := idfilter.New(searched)
		for _, batch := range p.batches {
			if !batch.IsPending() {
				continue
			}
			fingerprints := batch.ListFingerprints()
			for index, value := range filter.FindAll(fingerprints) {
				if delete(searched, fingerprints[index]); !yield(value, batch) {
					return
				}
			}
		}
	}
}

// ListContents returns what the ledger executes of batches.
func ListContents(batches []*PooledBatch) []*ledger.Batch {
	contents := make([]*ledger.Batch, len(batches))
	for index, batch := range batches {
		contents[index] = batch.Batch
	}
	return contents
}

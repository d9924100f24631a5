package pipeline

import (
	"marlowe.example/marrow/internal/replica/blockstream/batchpool"
	"marlowe.example/marrow/internal/replica/blockstream/broadcast"
	"marlowe.example/marrow/types"
)

// The leader asks for reports once a sender has used 1/requestDivisor of its allowance.
const requestDivisor = 3

// orderLimits bound the order of one view.
type orderLimits interface {
	GetAllowanceBytes(sender types.NodeID) int
	GetBlockLimitBytes() int
}

// namedBatch is a batch that the leader has ordered or announced.
type namedBatch struct {
	key    broadcast.Key
	sender types.NodeID
	// stake has reported the batch. Until that is a quorum, it uses allowanceBytes.
	stake          uint64
	allowanceBytes int
}

// availability decides which batches a leader may order, so that the duration of its view does
// not depend on the backlog. A batch is ordered at once if it fits its sender's allowance, which
// it uses until a quorum has reported it. Any other batch is announced, and ordered after those
// reports. It has no effects.
type availability struct {
	set    *types.ValidatorSet
	leader types.NodeID
	limits orderLimits

	// ordered and announced are in the order of the stream, which has publishedCount announcements.
	ordered, announced []*namedBatch
	announcedByKey     map[broadcast.Key]*namedBatch
	publishedCount     int
	// openCount announced batches lack a quorum.
	openCount       int
	namedBytes      int
	unreportedBytes map[types.NodeID]int
	// reports has the union of each validator's reports.
	reports map[types.NodeID]*report
}

func newAvailability(set *types.ValidatorSet, leader types.NodeID, limits orderLimits) *availability {
	return &availability{
		set: set, leader: leader, limits: limits, announcedByKey: map[broadcast.Key]*namedBatch{},
		unreportedBytes: map[types.NodeID]int{}, reports: map[types.NodeID]*report{},
	}
}

// TryOrder reports whether batch is the next of the block. Otherwise the next request may announce it.
func (a *availability) TryOrder(batch *batchpool.PooledBatch) bool {
	named := a.announcedByKey[batch.Key]
	if named == nil {
		named = a.nameBatch(batch)
	}
	isOrdered := named != nil && (named.allowanceBytes > 0 || a.set.IsQuorum(named.stake))
	if isOrdered {
		a.ordered = append(a.ordered, named)
	}
	return isOrdered
}

// nameBatch returns nil if the block has no capacity for batch.
func (a *availability) nameBatch(batch *batchpool.PooledBatch) *namedBatch {
	named := &namedBatch{key: batch.Key, sender: batch.Sender, stake: a.set.Find(a.leader).Stake}
	sizeBytes := batch.GetChargedBytes()
	switch {
	case a.namedBytes+sizeBytes > a.limits.GetBlockLimitBytes():
		return nil
	case batch.IsReported || a.set.IsQuorum(named.stake):
		named.stake = a.set.TotalStake()
	case a.unreportedBytes[batch.Sender]+sizeBytes <= a.limits.GetAllowanceBytes(batch.Sender):
		named.allowanceBytes = sizeBytes
		a.unreportedBytes[batch.Sender] += sizeBytes
	case len(a.announced) < types.MaxBatchesPerBlock:
		a.announced, a.announcedByKey[batch.Key] = append(a.announced, named), named
		a.openCount++
	default:
		return nil
	}
	a.namedBytes += sizeBytes
	return named
}

// BuildRequest returns the Announced and NeedsReport of the next part. At a low load it asks for nothing.
func (a *availability) BuildRequest() (announced []broadcast.Key, needsReport bool) {
	for ; a.publishedCount < len(a.announced); a.publishedCount++ {
		announced = append(announced, a.announced[a.publishedCount].key)
	}
	for sender, sizeBytes := range a.unreportedBytes {
		needsReport = needsReport || requestDivisor*sizeBytes > a.limits.GetAllowanceBytes(sender)
	}
	return announced, needsReport || a.openCount > 0
}

// HandleReport reports whether an announced batch has become orderable.
func (a *availability) HandleReport(node types.NodeID, received *report) bool {
	validator, openCount := a.set.Find(node), a.openCount
	if validator == nil || node == a.leader {
		return false
	}
	if a.reports[node] == nil {
		a.reports[node] = new(report)
	}
	a.addStake(validator.Stake, a.ordered, received.ordered, &a.reports[node].ordered)
	a.addStake(validator.Stake, a.announced[:a.publishedCount], received.announced, &a.reports[node].announced)
	return a.openCount < openCount
}

// addStake counts stake for those of batches whose positions are in held, and not yet in counted.
func (a *availability) addStake(stake uint64, batches []*namedBatch, held types.Bitmap, counted *types.Bitmap) {
	for position := range held.Subtract(*counted).All() {
		if int(position) >= len(batches) {
			return
		}
		counted.Add(position)
		named := batches[position]
		if a.set.IsQuorum(named.stake) {
			continue
		}
		if named.stake += stake; !a.set.IsQuorum(named.stake) {
			continue
		}
		if a.unreportedBytes[named.sender] -= named.allowanceBytes; named.allowanceBytes == 0 {
			a.openCount--
		}
	}
}

// IsAwaitingReports reports whether over a quarter of the announced batches lack a quorum.
func (a *availability) IsAwaitingReports() bool { return 4*a.openCount > len(a.announced) }

package pipeline

import (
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

// tally is the validators that have reported one thing.
type tally struct {
	nodes types.Bitmap
	stake uint64
}

type announcement struct {
	tally
	key broadcast.Key
}

// reportRequest is a part with NeedsReport.
type reportRequest struct {
	tally
	// senderBytes were ordered on the allowances since the previous request.
	senderBytes      map[types.NodeID]int
	hasAnnouncements bool
}

// availability decides which batches a leader may order, so that the duration of its view does not
// depend on the backlog. A batch is ordered at once if it fits its sender's allowance, which a quorum's
// reports replenish. Any other batch is announced, and ordered once a quorum has reported it. It has no effects.
type availability struct {
	set    *types.ValidatorSet
	leader types.NodeID
	limits orderLimits

	// unreportedBytes has each sender's use of its allowance, and unrequestedBytes the part of
	// that since the last request.
	unreportedBytes, unrequestedBytes map[types.NodeID]int
	// namedBytes are ordered or announced.
	namedBytes int

	announcements      []*announcement
	announcementsByKey map[broadcast.Key]*announcement
	// publishedCount announcements have been sent, and openCount lack a quorum.
	publishedCount, openCount int

	requests []*reportRequest
	// A quorum has answered requests[:answeredCount].
	answeredCount int
}

func newAvailability(set *types.ValidatorSet, leader types.NodeID, limits orderLimits) *availability {
	return &availability{
		set: set, leader: leader, limits: limits, announcementsByKey: map[broadcast.Key]*announcement{},
		unreportedBytes: map[types.NodeID]int{}, unrequestedBytes: map[types.NodeID]int{},
	}
}

// addReport reports whether node completes a quorum.
func (a *availability) addReport(t *tally, node types.NodeID) bool {
	validator := a.set.Find(node)
	if validator == nil || t.nodes.Has(node) || a.set.IsQuorum(t.stake) {
		return false
	}
	t.nodes.Add(node)
	t.stake += validator.Stake
	return a.set.IsQuorum(t.stake)
}

// TryOrder reports whether the next part orders batch. Otherwise the next request may announce it.
func (a *availability) TryOrder(batch *broadcast.Batch) bool {
	if announced := a.announcementsByKey[batch.Key]; announced != nil {
		return a.set.IsQuorum(announced.stake)
	}
	sizeBytes := batch.GetChargedBytes()
	switch {
	case a.namedBytes+sizeBytes > a.limits.GetBlockLimitBytes():
	case a.unreportedBytes[batch.Sender]+sizeBytes <= a.limits.GetAllowanceBytes(batch.Sender):
		a.namedBytes += sizeBytes
		a.unreportedBytes[batch.Sender] += sizeBytes
		a.unrequestedBytes[batch.Sender] += sizeBytes
		return true
	case a.addReport(new(tally), a.leader):
		a.namedBytes += sizeBytes
		return true
	case len(a.announcements) < types.MaxBatchesPerBlock:
		announced := &announcement{key: batch.Key}
		a.addReport(&announced.tally, a.leader)
		a.announcements, a.announcementsByKey[batch.Key] = append(a.announcements, announced), announced
		a.namedBytes += sizeBytes
		a.openCount++
	}
	return false
}

// BuildRequest returns the Announced and NeedsReport of the next part. At a low load it asks for nothing.
func (a *availability) BuildRequest() (announced []broadcast.Key, needsReport bool) {
	needsReport = a.openCount > 0
	for sender, sizeBytes := range a.unrequestedBytes {
		needsReport = needsReport || requestDivisor*sizeBytes >= a.limits.GetAllowanceBytes(sender)
	}
	if !needsReport {
		return nil, false
	}
	for ; a.publishedCount < len(a.announcements); a.publishedCount++ {
		announced = append(announced, a.announcements[a.publishedCount].key)
	}
	request := &reportRequest{senderBytes: a.unrequestedBytes, hasAnnouncements: len(announced) > 0}
	a.addReport(&request.tally, a.leader)
	a.requests, a.unrequestedBytes = append(a.requests, request), map[types.NodeID]int{}
	return announced, true
}

// HandleReport reports whether a quorum has now answered a request, or holds all announced batches,
// while batches may be waiting for that.
func (a *availability) HandleReport(node types.NodeID, received *report) (isUnblocked bool) {
	wasOpen := a.openCount > 0
	for position, announced := range a.announcements[:a.publishedCount] {
		if !a.set.IsQuorum(announced.stake) && received.held.Has(types.NodeID(position)) && a.addReport(&announced.tally, node) {
			a.openCount--
		}
	}
	for index := a.answeredCount; index < min(int(received.requestCount), len(a.requests)); index++ {
		if a.addReport(&a.requests[index].tally, node) {
			for sender, sizeBytes := range a.requests[index].senderBytes {
				a.unreportedBytes[sender] -= sizeBytes
			}
			a.answeredCount, isUnblocked = index+1, len(a.announcements) > 0
		}
	}
	return isUnblocked || (wasOpen && a.openCount == 0)
}

// IsFirstAnnouncementOpen reports whether the first request has announced batches, and no quorum has answered it.
func (a *availability) IsFirstAnnouncementOpen() bool {
	return len(a.requests) > 0 && a.requests[0].hasAnnouncements && a.answeredCount == 0
}

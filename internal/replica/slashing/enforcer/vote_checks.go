package enforcer

import (
	"maps"
	"slices"
	"sort"
	"time"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/fairqueue"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// A key can sign stray votes faster than blocks record them. A node therefore asks
// every peer to compare each overdue stray vote with its own index (rule 17). Both
// halves of an offense are stored before they are sent, so the later one finds the
// other. See journal/stray-vote-floods.md.
const (
	// overdueBlocks are finalized after a stray vote's own view before it is overdue.
	overdueBlocks = 2
	// maxSentVotesPerBlock is the traffic to all peers together, about 8 MB.
	maxSentVotesPerBlock  = 32 << 10
	maxVotesPerCheck      = 256
	voteCheckTimeoutSlots = 4
	// No block will record a vote beyond the quotas, so its check ends after unqueuedCheckBlocks, and as many
	// slots, since a sync passes blocks faster. It is not started while maxUnsentVotes wait for their turn.
	unqueuedCheckBlocks = 256
	maxUnsentVotes      = 4 * maxQueuedPerSender
)

type voteCheckRequest []types.Aggregate

func (r *voteCheckRequest) Code(c *codec.Coder) {
	codec.Slice(c, (*[]types.Aggregate)(r), maxVotesPerCheck)
}

// voteCheckResponse is an acknowledgement. The peer pools any evidence itself.
type voteCheckResponse struct{}

func (*voteCheckResponse) Code(*codec.Coder) {}

// checkedVotes are compared with the peers' indexes.
type checkedVotes struct {
	types.Aggregate
	// isQueued tells that the votes wait for a block.
	isQueued bool
	// logged is nil exactly if the votes are queued.
	logged *loggedCheck
}

type waitingVotes struct {
	checkedVotes
	overdueHeight uint64
}

type overdueVotes struct {
	checkedVotes
	sequence, sentHeight uint64
	sentAt               time.Duration
}

// checkCursor is one instance's progress through the overdue votes.
type checkCursor struct {
	acknowledgedSequence uint64
	isWaiting            bool
	// allowedCount further votes may be sent to the instance before the next block.
	allowedCount int
}

// voteChecks holds the node's stray votes until a block records them.
type voteChecks struct {
	// recent votes are not overdue yet, and unsent ones wait for their sender's turn.
	recent       map[sender][]waitingVotes
	unsent       fairqueue.Queue[sender, checkedVotes]
	overdue      []overdueVotes
	lastSequence uint64
	cursors      map[wire.Peer]*checkCursor
	// No request is sent from pauseAt until the next call of sendVoteChecks.
	pauseAt time.Duration
	// isEnded has the checks that the checkLog still counts as running.
	isEnded map[*loggedCheck]bool
}

// scheduleVoteCheck takes a stored stray vote that from has shown. logged is nil if it waits for a block.
func (e *Enforcer) scheduleVoteCheck(from sender, votes *types.Aggregate, logged *loggedCheck) {
	c, isQueued := &e.voteChecks, logged == nil
	switch hasBacklog := len(e.pending.StrayVotes) > types.MaxStrayVotesPerBlock; {
	case from.client != "" && (!isQueued || hasBacklog):
		// No block will record the vote soon, so its check starts after the next one.
		c.unsent.Push(from, checkedVotes{*votes, isQueued, logged})
	default:
		c.recent[from] = append(c.recent[from], waitingVotes{checkedVotes{*votes, isQueued, logged}, e.registry.Height + 1 + overdueBlocks})
	}
}

// endVoteCheck does nothing for nil.
func (e *Enforcer) endVoteCheck(logged *loggedCheck) {
	if logged != nil {
		e.voteChecks.isEnded[logged] = true
	}
}

func (e *Enforcer) removeEndedChecks() {
	if isEnded := e.voteChecks.isEnded; len(isEnded) > 0 {
		e.voteChecks.isEnded = map[*loggedCheck]bool{}
		e.ctx.RunOrFail(loop.LaneSlasher, func() error { return e.checkLog.removeChecks(isEnded) }, nil)
	}
}

// HasOverdueVotes reports whether the node needs a connection to every other node, to compare votes.
func (e *Enforcer) HasOverdueVotes() bool { return len(e.voteChecks.overdue) > 0 }

// advanceVoteChecks runs after each finalized block. A stall starts and continues no check, because
// no payout comes closer, and the traffic would only add to an overload.
func (e *Enforcer) advanceVoteChecks() { e.sendVoteChecks(e.registry.Height) }

// needsVoteCheck reports whether votes can lead to a new conviction, and no block has recorded them.
func (e *Enforcer) needsVoteCheck(votes *checkedVotes) bool {
	return (!votes.isQueued || len(e.pending.StrayVotes) > 0) && e.needsComparison(e.registry, &votes.Aggregate)
}

// sendVoteChecks starts and continues the checks of the votes that are overdue at height.
func (e *Enforcer) sendVoteChecks(height uint64) {
	c := &e.voteChecks
	for _, from := range slices.SortedFunc(maps.Keys(c.recent), compareSenders) {
		waiting := c.recent[from]
		for ; len(waiting) > 0 && waiting[0].overdueHeight <= height; waiting = waiting[1:] {
			c.unsent.Push(from, waiting[0].checkedVotes)
		}
		if c.recent[from] = waiting; len(waiting) == 0 {
			delete(c.recent, from)
		}
	}
	c.overdue = slices.DeleteFunc(c.overdue, func(votes overdueVotes) bool {
		isExpired := e.registry.Height > votes.sentHeight+unqueuedCheckBlocks && e.ctx.Elapsed() >= votes.sentAt+unqueuedCheckBlocks*e.ctx.Slot
		isEnded := !e.needsVoteCheck(&votes.checkedVotes) || (!votes.isQueued && isExpired)
		if isEnded {
			e.endVoteCheck(votes.logged)
		}
		return isEnded
	})
	if len(c.overdue)+c.unsent.Len() == 0 {
		return
	}
	connected, previous := slices.Clone(e.peers.ListConnected()), c.cursors
	c.cursors, c.pauseAt = make(map[wire.Peer]*checkCursor, len(connected)), e.ctx.Elapsed()+e.ctx.Slot
	for _, peer := range connected {
		if c.cursors[peer] = previous[peer]; previous[peer] == nil {
			c.cursors[peer] = new(checkCursor)
		}
		c.cursors[peer].allowedCount = 0
	}
	e.allowVoteChecks(connected, computeInitialVoteCount(len(connected)), maxSentVotesPerBlock/max(len(connected), 1))
}

// allowVoteChecks sends each of connected up to stepCount of the remainingCount votes of this block, and then twice
// as many if the link has carried them. It takes no more from unsent, because only there do their senders take turns.
func (e *Enforcer) allowVoteChecks(connected []wire.Peer, stepCount, remainingCount int) {
	c, pauseAt := &e.voteChecks, e.voteChecks.pauseAt
	stepCount = min(stepCount, remainingCount)
	for takenCount := 0; takenCount < stepCount && c.unsent.Len() > 0; {
		if _, votes := c.unsent.Pop(); e.needsVoteCheck(&votes) {
			c.lastSequence++
			c.overdue = append(c.overdue, overdueVotes{votes, c.lastSequence, e.registry.Height, e.ctx.Elapsed()})
			takenCount++
		} else {
			e.endVoteCheck(votes.logged)
		}
	}
	hasBacklog := c.unsent.Len() > 0
	for _, peer := range connected {
		cursor := c.cursors[peer]
		cursor.allowedCount += stepCount
		hasBacklog = hasBacklog || len(c.listUnacknowledged(cursor)) > cursor.allowedCount
		e.sendVoteCheck(peer, cursor)
	}
	if hasBacklog && stepCount < remainingCount {
		e.callIfLinkDrains(func() {
			if c.pauseAt == pauseAt && e.ctx.Elapsed() < pauseAt {
				e.allowVoteChecks(connected, 2*stepCount, remainingCount-stepCount)
			}
		})
	}
}

func (c *voteChecks) listUnacknowledged(cursor *checkCursor) []overdueVotes {
	return c.overdue[sort.Search(len(c.overdue), func(index int) bool { return c.overdue[index].sequence > cursor.acknowledgedSequence }):]
}

// sendVoteCheck sends the next overdue votes that peer has not acknowledged.
func (e *Enforcer) sendVoteCheck(peer wire.Peer, cursor *checkCursor) {
	overdue := e.voteChecks.listUnacknowledged(cursor)
	if cursor.isWaiting || len(overdue) == 0 || cursor.allowedCount == 0 || e.ctx.Elapsed() >= e.voteChecks.pauseAt {
		return
	}
	request := make(voteCheckRequest, min(len(overdue), cursor.allowedCount, maxVotesPerCheck))
	for index := range request {
		request[index] = overdue[index].Aggregate
	}
	lastSequence, sentAt := overdue[len(request)-1].sequence, e.ctx.Elapsed()
	cursor.isWaiting, cursor.allowedCount = true, cursor.allowedCount-len(request)
	loop.Call(e.ctx, peer, wire.KindVoteCheckRequest, &request, voteCheckTimeoutSlots*e.ctx.Slot, func(_ *voteCheckResponse, err error) {
		if cursor.isWaiting = false; err == nil {
			// The steps of allowVoteChecks add as many votes as they allow, so a peer that is behind needs more to catch up.
			if cursor.acknowledgedSequence = lastSequence; !e.isAnswerLate(sentAt) {
				cursor.allowedCount = max(cursor.allowedCount, 2*len(request))
			}
			e.sendVoteCheck(peer, cursor)
		}
	})
}

package blocksync

import (
	"errors"
	"maps"
	"slices"
	"time"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/wire"
)

const (
	// requestTimeoutSlots is long, so that a slow link still delivers. Hedged
	// requests, not timeouts, route around a peer that stalls.
	requestTimeoutSlots = 16
	// The backoff is an eighth of a slot after one failure, and doubles with each.
	maxFailureCount = 8
	// invalidDataFailureCount is the weight of data that fails verification.
	invalidDataFailureCount = 6
	// maxRefusalFailureCount limits the backoff that refusals cause to two slots. A
	// correct peer refuses many requests at once when its queue is full.
	maxRefusalFailureCount = 5
	// minCatchUpFactor is the number of responses per slot that pacing always allows.
	minCatchUpFactor = 2
)

// peerState exists for a peer with a failure or an unanswered request.
type peerState struct {
	pendingCount, failureCount int
	// The peer gets no request before these elapsed times.
	busyUntil, backoffUntil time.Duration
}

// peerPool chooses the peers for one kind of fetch. It prefers those that have
// answered all their requests well.
type peerPool struct {
	ctx   *loop.Context
	peers Peers
	// onChange is called whenever another request may have become possible.
	onChange       func()
	states         map[wire.Peer]peerState
	averageLatency time.Duration
	// window is how many requests may be in flight; see recordLatency.
	window int
}

// fetchTask tracks the requests for one piece of data.
type fetchTask struct {
	pendingCount int
	hedgeTime    time.Duration
	// hasPreferredPeer is set if the last request went to a preferred peer.
	hasPreferredPeer bool
}

func newPeerPool(s *Syncer, onChange func()) *peerPool {
	return &peerPool{ctx: s.ctx, peers: s.peers, onChange: onChange, window: minCatchUpFactor, states: map[wire.Peer]peerState{}}
}

func deleteDisconnected[T any](byPeer map[wire.Peer]T, peers Peers) {
	if len(byPeer) > 0 {
		connected := peers.ListConnected()
		maps.DeleteFunc(byPeer, func(peer wire.Peer, _ T) bool { return !slices.Contains(connected, peer) })
	}
}

func (p *peerPool) updateState(peer wire.Peer, update func(*peerState)) {
	state := p.states[peer]
	update(&state)
	if state.pendingCount <= 0 && state.failureCount == 0 {
		delete(p.states, peer)
	} else {
		p.states[peer] = state
	}
}

func (p *peerPool) recordFailures(peer wire.Peer, count int) {
	p.updateState(peer, func(state *peerState) {
		state.failureCount = min(state.failureCount+count, maxFailureCount)
		backoff := p.ctx.Slot / 16 << state.failureCount
		state.backoffUntil = p.ctx.Elapsed() + backoff
		p.ctx.After(backoff, p.onChange)
	})
}

func (p *peerPool) recordRefusal(peer wire.Peer) {
	p.recordFailures(peer, min(max(maxRefusalFailureCount-p.states[peer].failureCount, 0), 1))
}

// recordVerdict records the result of verifying peer's data.
func (p *peerPool) recordVerdict(peer wire.Peer, err error) {
	if err == nil {
		p.updateState(peer, func(state *peerState) { state.failureCount = 0 })
		return
	}
	p.ctx.Logger.Warn("rejected sync data", "peer", peer, "error", err)
	p.recordFailures(peer, invalidDataFailureCount)
}

// listAvailable returns, in random order, the eligible peers that may get a
// request now. The first preferredCount of them are preferred.
func (p *peerPool) listAvailable(isEligible func(wire.Peer) bool) (available []wire.Peer, preferredCount int) {
	now := p.ctx.Elapsed()
	for _, peer := range p.peers.ListConnected() {
		if state := p.states[peer]; now >= max(state.busyUntil, state.backoffUntil) && isEligible(peer) {
			available = append(available, peer)
		}
	}
	swapPeers := func(left, right int) { available[left], available[right] = available[right], available[left] }
	p.ctx.Random().Shuffle(len(available), swapPeers)
	for index, peer := range available {
		if _, hasState := p.states[peer]; !hasState {
			swapPeers(index, preferredCount)
			preferredCount++
		}
	}
	return available, preferredCount
}

// selectPeer returns the peer for task's next request, if one is due. A task
// with a pending request gets another only if mayHedge.
func (p *peerPool) selectPeer(task *fetchTask, mayHedge bool, isEligible func(wire.Peer) bool) (wire.Peer, bool) {
	isDue := task.pendingCount == 0 || (mayHedge && p.ctx.Elapsed() >= task.hedgeTime)
	if !isDue && (!mayHedge || task.hasPreferredPeer) {
		return wire.Peer{}, false
	}
	available, preferredCount := p.listAvailable(isEligible)
	if len(available) == 0 || (!isDue && preferredCount == 0) {
		return wire.Peer{}, false
	}
	task.hasPreferredPeer = preferredCount > 0
	return available[0], true
}

func (p *peerPool) recordRequest(task *fetchTask, peer wire.Peer) {
	now, maxDelay := p.ctx.Elapsed(), p.ctx.Slot+2*p.averageLatency
	task.pendingCount++
	hedgeDelay := min(max(p.ctx.Slot/4, 2*p.averageLatency)*time.Duration(task.pendingCount), maxDelay)
	task.hedgeTime = now + hedgeDelay
	p.updateState(peer, func(state *peerState) { state.pendingCount, state.busyUntil = state.pendingCount+1, now+maxDelay })
	p.ctx.After(hedgeDelay, p.onChange)
	p.ctx.After(maxDelay, p.onChange)
}

// recordLatency grows the window by one after a response within a quarter slot, and otherwise
// halves it, down to what minCatchUpFactor needs. Nodes that return together then leave most of
// the validators' links to consensus.
func (p *peerPool) recordLatency(latency time.Duration) {
	// The cap keeps a slow peer from delaying hedged requests much.
	p.averageLatency += (min(latency, 2*p.ctx.Slot) - p.averageLatency) / 8
	if latency <= p.ctx.Slot/4 {
		p.window = min(p.window+1, maxReplayRanges)
	} else {
		p.window = min(max(p.window/2, int(minCatchUpFactor*latency/p.ctx.Slot)+1), maxReplayRanges)
	}
}

// sendRequest calls accept exactly once, with nil after a timeout or a refusal.
// accept reports whether the body is well formed.
func sendRequest[T any, P codec.Pointer[T]](p *peerPool, task *fetchTask, peer wire.Peer, kind wire.Kind, request codec.Value, accept func(body *T) bool) {
	startTime := p.ctx.Elapsed()
	p.recordRequest(task, peer)
	loop.Call(p.ctx, peer, kind, request, requestTimeoutSlots*p.ctx.Slot, func(reply *response[T, P], err error) {
		task.pendingCount--
		p.updateState(peer, func(state *peerState) { state.pendingCount, state.busyUntil = max(state.pendingCount-1, 0), 0 })
		switch {
		case err != nil:
			// A timeout can arrive long after a partition has healed, so it adds no backoff.
			p.updateState(peer, func(state *peerState) { state.failureCount = max(state.failureCount, 1) })
			if !errors.Is(err, loop.ErrTimeout) {
				p.recordVerdict(peer, err)
			}
			accept(nil)
		case reply.body == nil:
			p.recordRefusal(peer)
			accept(nil)
		case accept(reply.body):
			p.recordLatency(p.ctx.Elapsed() - startTime)
		default:
			p.recordVerdict(peer, errors.New("response does not match the request"))
		}
		p.onChange()
	})
}

package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A request that is unanswered after probeDelay triggers probes of its node, because
	// a silent node, a cut-off node and a wait for finality look alike.
	probeDelay = 500 * time.Millisecond
	// A node is probed once per probeInterval if its site can be cut off, and else once per maxProbeInterval.
	probeInterval    = 250 * time.Millisecond
	maxProbeInterval = time.Second
	probeTimeout     = 2 * time.Second
	// A probe asks maxComparedNodes of the next maxCandidateNodes for a block that its node lacks.
	maxCandidateNodes = 8
	maxComparedNodes  = 3
	// In a stall, a node whose answers wait for a core is probed once per queueingsPerProbe such waits, and at
	// least once per maxStalledProbeInterval.
	queueingsPerProbe       = 32
	maxStalledProbeInterval = 4 * time.Second
)

var errNodeSilent = errors.New("node does not answer liveness probes")

// behindError reports that the node at aheadIndex has proven a block that the probed node lacks.
type behindError struct {
	// height is 0 if the probed node is isolated, while the other is ready.
	height     uint64
	aheadIndex int
}

func (e *behindError) Error() string {
	if e.height == 0 {
		return "node reaches no other site, while another node is ready"
	}
	return fmt.Sprintf("node has not finalized block %d, which another node has proven final", e.height)
}

// probeCache lets concurrent and recent requests share one probe of a node.
type probeCache struct {
	mutex      sync.Mutex
	validUntil time.Time
	verdict    error
	// height is what the node had finalized at probedAt. It was last seen to rise at advancedAt.
	height               uint64
	probedAt, advancedAt time.Time
	// latencies are those of the last two statuses, and minLatency is the lowest of all.
	latencies  [2]time.Duration
	minLatency time.Duration
	// isNetworkStalled is set while the node's next block is overdue and no other node has it.
	isNetworkStalled atomic.Bool
}

// checkNode returns the reason to abandon the requests that node holds, or nil. A stall of the
// whole network is no such reason: repeating the requests elsewhere would only add load.
func (c *nodePool) checkNode(node *endpoint) error {
	node.probe.mutex.Lock()
	defer node.probe.mutex.Unlock()
	if time.Now().After(node.probe.validUntil) {
		validity, verdict := c.probeNode(node)
		if validity = max(validity, probeInterval/2); !node.probe.isNetworkStalled.Load() {
			validity = min(validity, maxProbeInterval)
		}
		node.probe.validUntil, node.probe.verdict = time.Now().Add(validity), verdict
	}
	return node.probe.verdict
}

// recordStatus returns the time until the node's next block is overdue. While all blocks are late,
// that is a slot after the previous one, unless the node's peers are ahead.
func (p *probeCache) recordStatus(status *Status, slot time.Duration) time.Duration {
	height := status.Finalized.Height
	if height > p.height && time.Since(p.probedAt) < slot {
		p.advancedAt = time.Now()
	}
	p.height, p.probedAt = height, time.Now()
	remaining := status.Finalized.BlockTime.Add(slot + max(slot/3, probeDelay)).Sub(status.Time)
	if status.PeerHeight > height {
		return remaining
	}
	return max(remaining, min(remaining+slot, slot-time.Since(p.advancedAt)))
}

func (p *probeCache) recordLatency(latency time.Duration) {
	p.latencies, p.minLatency = [2]time.Duration{latency, p.latencies[0]}, min(cmp.Or(p.minLatency, latency), latency)
}

// planStalledProbe returns how many nodes a probe compares, and the time until the next one, while the next block is overdue.
// All clients probe during a stall, and must not prolong it. One late status may only have lost a packet.
func (p *probeCache) planStalledProbe(overdue, slot time.Duration) (comparedCount int, interval time.Duration) {
	queueing := min(p.latencies[0], p.latencies[1]) - p.minLatency
	interval = min(queueingsPerProbe*queueing, max(overdue, maxProbeInterval), maxStalledProbeInterval)
	if isLongStall := overdue > slot*2/3; isLongStall || interval >= maxProbeInterval {
		return 1, max(interval, maxProbeInterval)
	}
	return maxComparedNodes, min(max(interval, slot/8), maxProbeInterval)
}

// probeNode also returns the time until the node's next block is overdue.
func (c *nodePool) probeNode(node *endpoint) (validity time.Duration, verdict error) {
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	isNetworkStalled := false
	defer func() { node.probe.isNetworkStalled.Store(isNetworkStalled) }()
	startedAt := time.Now()
	status, err := c.fetchProbedStatus(ctx, node)
	if err != nil {
		if hasAnswered := GetCode(err) != "" || errors.Is(err, ErrInvalidResponse); hasAnswered {
			return maxProbeInterval, nil
		}
		if replacement, isReplaced := errors.AsType[*behindError](err); isReplaced {
			return maxProbeInterval, replacement
		}
		// The probe can queue behind a burst's uploads. Abandoning those would repeat them all, and prolong the queue.
		if hasHappenedWithin(&node.answeredAt, probeTimeout/2) {
			return maxProbeInterval, nil
		}
		return maxProbeInterval, errNodeSilent
	}
	node.probe.recordLatency(time.Since(startedAt))
	slot := time.Duration(status.SlotMilliseconds) * time.Millisecond
	if c.config.Genesis != nil {
		slot = c.config.Genesis.SlotDuration()
	}
	if validity = node.probe.recordStatus(status, slot); validity > 0 {
		if status.IsWideArea {
			validity = min(validity, probeInterval)
		}
		return validity, nil
	}
	minHeight := status.Finalized.Height + 1
	if isCatchingUp := status.PeerHeight >= minHeight; isCatchingUp {
		// The node is only busy, and copies of its transactions would add to every node's load.
		minHeight++
	}
	comparedCount, interval := node.probe.planStalledProbe(-validity, slot)
	behind := c.findNodeAhead(node, minHeight, comparedCount)
	if isNetworkStalled = behind == nil; isNetworkStalled {
		return interval, nil
	}
	// A late block reaches the nodes at slightly different times.
	if latest, err := c.fetchStatus(ctx, node); err != nil || latest.Finalized.Height > status.Finalized.Height {
		return 0, nil
	}
	return maxProbeInterval, behind
}

// fetchProbedStatus returns a *behindError if node is isolated and another is ready. If another is
// ready, it also waits for only half of probeTimeout.
func (c *nodePool) fetchProbedStatus(ctx context.Context, node *endpoint) (*Status, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer time.AfterFunc(probeTimeout/2, func() {
		if !hasHappenedWithin(&node.answeredAt, probeTimeout/2) && c.findNodeAhead(node, 0, maxComparedNodes) != nil {
			cancel()
		}
	}).Stop()
	status, err := c.fetchStatus(ctx, node)
	if err != nil {
		return nil, err
	}
	// Once the block is overdue, probeNode asks the other nodes at a pace that suits a stall.
	if status.IsIsolated && !node.probe.isNetworkStalled.Load() {
		if replacement := c.findNodeAhead(node, 0, maxComparedNodes); replacement != nil {
			return nil, replacement
		}
	}
	return status, nil
}

func (c *nodePool) fetchStatus(ctx context.Context, node *endpoint) (*Status, error) {
	return fetchJSON[Status](ctx, c, &attempt{endpoint: node, isProbe: true}, request{path: statusPath})
}

// findNodeAhead asks comparedCount nodes after node for a block at minHeight or above.
// It verifies the proof, so that no node can attract the client with a false height.
func (c *nodePool) findNodeAhead(node *endpoint, minHeight uint64, comparedCount int) *behindError {
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout/2)
	defer cancel()
	offsets := rand.Perm(min(len(c.endpoints)-1, maxCandidateNodes))
	results := make(chan *behindError, min(len(offsets), comparedCount))
	for _, offset := range offsets[:cap(results)] {
		other := c.endpoints[(node.index+1+offset)%len(c.endpoints)]
		go func() {
			if c.hasProvenHeight(ctx, other, minHeight) {
				results <- &behindError{height: minHeight, aheadIndex: other.index}
			} else {
				results <- nil
			}
		}()
	}
	for range cap(results) {
		if behind := <-results; behind != nil {
			return behind
		}
	}
	return nil
}

// hasProvenHeight reports whether node is ready, is not isolated, and proves a block at minHeight or above.
// Without Config.Genesis, the node's claim counts, as in every other answer.
func (c *nodePool) hasProvenHeight(ctx context.Context, node *endpoint, minHeight uint64) bool {
	status, err := c.fetchStatus(ctx, node)
	if err != nil || !status.IsReady || status.IsIsolated || status.Finalized.Height < minHeight {
		return false
	}
	if c.config.Genesis == nil || minHeight == 0 {
		return c.checkGenesisHash(status.GenesisHash) == nil
	}
	header, err := c.fetchProvenHeader(ctx, &attempt{endpoint: node, isProbe: true}, status.Finalized.Height)
	return err == nil && header.Height >= minHeight
}

package mempool

import (
	"slices"
	"sync/atomic"
	"time"

	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/types"
)

const (
	// minIsolationInterval keeps the checks cheap with short slots. Clients poll no more often.
	minIsolationInterval = 250 * time.Millisecond
	// isolationSampleCount makes it unlikely that all of a sample are at one failed site.
	isolationSampleCount = 12
)

// isolationMonitor finds out within a third of a slot that no other site answers. The node's clients
// can then send their transactions elsewhere before the seal. It only probes while one is pending.
type isolationMonitor struct {
	ctx        *loop.Context
	peers      *peers.Table
	hasPending func() bool
	isRunning  bool
	isIsolated atomic.Bool
}

// IsIsolated reports whether a quorum needs other sites, and none of them answers. It is safe on any goroutine.
func (p *Pool) IsIsolated() bool { return p.isolationMonitor.isIsolated.Load() }

func (m *isolationMonitor) start() {
	if !m.isRunning && m.peers.Sites.IsWideArea() {
		m.isRunning = true
		m.probeSample(1)
	}
}

// probeSample prefers validators that have answered so far, so that a lasting outage of one site costs nothing.
func (m *isolationMonitor) probeSample(count int) {
	remote := slices.DeleteFunc(slices.Clone(m.peers.ListByStake()), func(node types.NodeID) bool {
		_, isConnected := m.peers.FindPreferred(node)
		return !isConnected || m.peers.Sites.IsSameSite(node)
	})
	m.ctx.Random().Shuffle(len(remote), func(left, right int) {
		remote[left], remote[right] = remote[right], remote[left]
	})
	if index := slices.IndexFunc(remote, m.hasAnswered); index > 0 {
		remote[0], remote[index] = remote[index], remote[0]
	}
	sample := remote[:min(len(remote), count)]
	m.peers.Probes.Probe(sample...)
	timeout := m.ctx.Tuning().Batches.ProcessingDelay + 3*m.peers.Timing.TypicalRoundTrip()/2
	m.ctx.After(timeout, func() {
		isAnswered := slices.ContainsFunc(sample, m.hasAnswered)
		if !isAnswered && count < isolationSampleCount {
			m.probeSample(isolationSampleCount)
			return
		}
		m.isIsolated.Store(!isAnswered && m.peers.Sites.IsWideArea() && !m.peers.Timing.IsCongested())
		m.ctx.After(max(m.ctx.Slot/8, minIsolationInterval)-timeout, func() {
			if m.isRunning = false; m.hasPending() || m.isIsolated.Load() {
				m.start()
			}
			m.isIsolated.Store(m.isRunning && m.isIsolated.Load())
		})
	})
}

func (m *isolationMonitor) hasAnswered(node types.NodeID) bool {
	_, isConnected := m.peers.FindPreferred(node)
	return isConnected && m.peers.Probes.GetSilence(node) == 0
}

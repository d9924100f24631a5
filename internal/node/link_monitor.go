package node

import (
	"time"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/node/p2p"
	"marlowe.example/marrow/internal/replica/wire"
)

const (
	// linkSampleSlots is the interval between samples, each of which costs a system call per connection.
	linkSampleSlots = 4
	// linkSampleWeight is the weight of the latest sample in the moving averages.
	linkSampleWeight = 0.25
)

// linkAverages are exponential moving averages.
type linkAverages struct{ queueingSeconds, deliveredBytes, retransmittedBytes float64 }

// addSample takes the higher queueing delay, because TCP does not see a queue behind a proxy.
func (a *linkAverages) addSample(sample p2p.LinkSample, probeQueueing, interval time.Duration) *apitypes.LinkStatus {
	a.queueingSeconds += linkSampleWeight * (max(sample.Queueing, probeQueueing).Seconds() - a.queueingSeconds)
	a.deliveredBytes += linkSampleWeight * (float64(sample.DeliveredBytes) - a.deliveredBytes)
	a.retransmittedBytes += linkSampleWeight * (float64(sample.RetransmittedBytes) - a.retransmittedBytes)
	return &apitypes.LinkStatus{
		QueueingSeconds:    a.queueingSeconds,
		SentBytesPerSecond: a.deliveredBytes / interval.Seconds(),
		RetransmittedRatio: a.retransmittedBytes / max(a.deliveredBytes+a.retransmittedBytes, 1),
	}
}

// monitorLink updates n.link until the loop ends.
func (n *node) monitorLink() {
	var averages linkAverages
	interval := linkSampleSlots * n.replica.Context.Slot
	for {
		probeQueueing, err := callOnLoop(n.loop.ctx, n.loop, wire.PriorityConsensus, func(respond func(time.Duration)) {
			n.loop.After(interval, func() { respond(n.replica.Peers.Timing.EstimateOwnQueueing()) })
		})
		if err != nil {
			return
		}
		n.loop.yield()
		n.link.Store(averages.addSample(n.loop.SampleLink(), probeQueueing, interval))
	}
}

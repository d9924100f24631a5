package p2p

import (
	"time"

	"marlowe.example/marrow/internal/replica/wire"

	"marlowe.example/marrow/internal/base/quantile"
)

// LinkSample is what the kernel reports about all connections since the previous sample.
type LinkSample struct {
	DeliveredBytes, RetransmittedBytes uint64
	// Queueing is the median excess of a round trip over its minimum, among the connections that delivered data.
	Queueing time.Duration
}

// SampleLink makes one system call per connection that has been written to. Calls must not be concurrent.
func (m *Mesh) SampleLink() (sample LinkSample) {
	var excesses quantile.Samples[time.Duration]
	for _, c := range m.listConnections() {
		if !c.socket.isUnsampled.Swap(false) {
			continue
		}
		previous, current := c.sampledState, c.socket.getState()
		if current.hasDataInFlight {
			c.socket.isUnsampled.Store(true)
		}
		if current.acknowledgedBytes > previous.acknowledgedBytes {
			c.sampledState = current
			sample.DeliveredBytes += current.acknowledgedBytes - previous.acknowledgedBytes
			sample.RetransmittedBytes += current.retransmittedBytes - previous.retransmittedBytes
			excesses.Add(max(current.roundTrip-current.minRoundTrip, 0), 1)
		}
	}
	sample.Queueing = excesses.FindMedian()
	return sample
}

// GetMinRoundTrip returns the lowest round trip that the kernel has measured to peer, or zero if it is unknown.
func (m *Mesh) GetMinRoundTrip(peer wire.Peer) time.Duration {
	if c := m.findConnection(peer); c != nil {
		return c.socket.getState().minRoundTrip
	}
	return 0
}

// GetReceivedBytes returns the number of bytes that have been read from the connection to peer, or zero without one.
func (m *Mesh) GetReceivedBytes(peer wire.Peer) uint64 {
	if c := m.findConnection(peer); c != nil {
		return c.socket.receivedBytes.Load()
	}
	return 0
}

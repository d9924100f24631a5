package p2p

import (
	"time"

	"marlowe.example/marrow/internal/base/quantile"
)

// LinkSample is what the kernel reports about all connections since the previous sample.
type LinkSample struct {
	DeliveredBytes, RetransmittedBytes uint64
	// Queueing is the median excess of a round trip over its minimum, among the connections that delivered data.
	Queueing time.Duration
}

// SampleLink makes one system call per connection. Calls must not be concurrent.
func (m *Mesh) SampleLink() (sample LinkSample) {
	var excesses quantile.Samples[time.Duration]
	for _, c := range m.listConnections() {
		previous, current := c.sampledState, c.socket.getState()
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

package sim

import "time"

const (
	// maxQueueDelay is the backlog above which a link drops packets.
	maxQueueDelay = 100 * time.Millisecond
	// packetHeaderBytes are the headers of IPv4 and of TCP with timestamps.
	packetHeaderBytes   = 52
	defaultSegmentBytes = 1500 - packetHeaderBytes
)

// link is one direction of a host's link: one FIFO queue that all connections share.
type link struct {
	device
	packetCount, dropCount int
}

// enqueuePacket returns when the link has carried a packet, or false if its queue is full.
func (l *link) enqueuePacket(now time.Duration, sizeBytes int, bitsPerSecond float64) (time.Duration, bool) {
	if l.packetCount++; l.busyUntil-now > maxQueueDelay {
		l.dropCount++
		return 0, false
	}
	// After the limit is removed, a packet still follows those in the queue.
	return max(l.reserve(now, 8*sizeBytes, bitsPerSecond), l.busyUntil), true
}

// sendPacket takes payloadBytes through the uplink of from and the downlink of to, and then
// calls receive unless the packet is lost.
func (c *Cluster) sendPacket(from, to *Host, payloadBytes int, receive func()) {
	sizeBytes, delay := payloadBytes+packetHeaderBytes, c.config.Latency
	sentAt, isSent := from.devices.uplink.enqueuePacket(c.Elapsed(), sizeBytes, from.Limits.LinkBitsPerSecond)
	if hardware := c.config.Hardware; hardware != nil && from.Site != to.Site {
		delay, isSent = hardware.SiteRoundTrip/2, isSent && !c.drawBool(hardware.LossRatio)
	}
	if lossRatio := max(from.Limits.LossRatio, to.Limits.LossRatio); lossRatio > 0 && c.drawBool(lossRatio) {
		return
	}
	if !isSent || !from.canReach(to) {
		return
	}
	c.Schedule(sentAt+delay+from.ExtraDelay+to.ExtraDelay-c.Elapsed(), func() {
		receivedAt, isReceived := to.devices.downlink.enqueuePacket(c.Elapsed(), sizeBytes, to.Limits.LinkBitsPerSecond)
		if isReceived {
			c.Schedule(receivedAt-c.Elapsed(), receive)
		}
	})
}

func (c *Cluster) getSegmentBytes() int {
	if hardware := c.config.Hardware; hardware != nil && hardware.PacketBytes > 0 {
		return hardware.PacketBytes
	}
	return defaultSegmentBytes
}

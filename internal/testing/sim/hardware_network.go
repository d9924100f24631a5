package sim

import (
	"time"

	"marlowe.example/marrow/internal/base/fairqueue"
	"marlowe.example/marrow/internal/replica/wire"
)

// The constants of Linux's TCP with CUBIC.
const (
	initialWindowPackets = 10
	minWindowPackets     = 2
	windowDecrease       = 0.7
	// A single lost packet waits for minRetransmissionTimeout besides the round trip.
	minRetransmissionTimeout = 200 * time.Millisecond
	packetHeaderBytes        = 66
)

// frameBytes is the unit in which the mesh interleaves the priorities of a connection.
const frameBytes = 16 << 10

// link shares its bandwidth equally between the connections that have data.
type link struct {
	device
	frames fairqueue.Queue[*endpoint, linkFrame]
	isBusy bool
}

type linkFrame struct {
	sizeBytes int
	done      func()
}

// transmitFrame calls frame.done once the link of h has carried it.
func (l *link) transmitFrame(h *Host, connection *endpoint, frame linkFrame) {
	if !l.isBusy && h.Limits.LinkBitsPerSecond == 0 {
		frame.done()
	} else if l.frames.Push(connection, frame); !l.isBusy {
		l.transmitNext(h)
	}
}

func (l *link) transmitNext(h *Host) {
	if l.isBusy = l.frames.Len() > 0; l.isBusy {
		_, frame := l.frames.Pop()
		now := h.cluster.Elapsed()
		h.cluster.Schedule(l.reserve(now, 8*frame.sizeBytes, h.Limits.LinkBitsPerSecond)-now, func() {
			frame.done()
			l.transmitNext(h)
		})
	}
}

type queuedMessage struct {
	*Message
	remainingBytes int
}

// tcpSender is one direction of a connection.
type tcpSender struct {
	queues [wire.PriorityCount][]queuedMessage
	// window and threshold are in packets. A zero threshold is unlimited.
	window, threshold       float64
	unacknowledgedCount     int
	lastSentAt, lastArrival time.Duration
}

func (e *endpoint) queueMessage(message *Message) {
	queue := &e.tcp.queues[message.Kind.Priority()]
	*queue = append(*queue, queuedMessage{Message: message, remainingBytes: len(message.Payload) + 1})
	e.sendFrames()
}

func (e *endpoint) isBetweenSites() bool { return e.owner.host.Site != e.remote.owner.host.Site }

func (e *endpoint) getRoundTrip() time.Duration {
	config := &e.owner.cluster.config
	if e.isBetweenSites() {
		return config.Hardware.SiteRoundTrip
	}
	return 2 * config.Latency
}

// sendFrames sends by priority what the congestion window allows.
func (e *endpoint) sendFrames() {
	c, tcp := e.owner.cluster, &e.tcp
	if tcp.window == 0 {
		tcp.window = initialWindowPackets
	} else if tcp.unacknowledgedCount == 0 && c.Elapsed()-tcp.lastSentAt > e.getRoundTrip()+minRetransmissionTimeout {
		tcp.window = min(tcp.window, initialWindowPackets)
	}
	packetBytes := c.config.Hardware.PacketBytes
	for priority := range tcp.queues {
		for queue := &tcp.queues[priority]; len(*queue) > 0 && tcp.unacknowledgedCount < int(tcp.window); {
			next := &(*queue)[0]
			sizeBytes := min(next.remainingBytes, max(frameBytes, packetBytes), (int(tcp.window)-tcp.unacknowledgedCount)*packetBytes)
			var completed *Message
			if next.remainingBytes -= sizeBytes; next.remainingBytes == 0 {
				completed, *queue = next.Message, (*queue)[1:]
			}
			e.sendFrame(sizeBytes, (sizeBytes+packetBytes-1)/packetBytes, completed)
		}
	}
}

// sendFrame takes one frame through both links. completed, unless nil, ends with it.
func (e *endpoint) sendFrame(sizeBytes, packetCount int, completed *Message) {
	c, tcp, from, to := e.owner.cluster, &e.tcp, e.owner.host, e.remote.owner.host
	tcp.unacknowledgedCount, tcp.lastSentAt = tcp.unacknowledgedCount+packetCount, c.Elapsed()
	sizeBytes += packetCount * packetHeaderBytes
	recoveryDelay := e.drawRecoveryDelay(packetCount)
	receive := func() {
		c.Schedule(e.getRoundTrip()/2, func() { e.handleAcknowledgment(packetCount, recoveryDelay > 0) })
		if completed != nil {
			e.deliverMessage(completed)
		}
	}
	from.devices.uplink.transmitFrame(from, e, linkFrame{sizeBytes, func() {
		tcp.lastArrival = max(tcp.lastArrival, c.Elapsed()+e.getRoundTrip()/2+c.drawDelay(c.config.Latency)+recoveryDelay)
		c.Schedule(tcp.lastArrival-c.Elapsed(), func() { to.devices.downlink.transmitFrame(to, e, linkFrame{sizeBytes, receive}) })
	}})
}

// drawRecoveryDelay returns the time that a frame loses to retransmission. A later
// packet reveals a loss within a round trip, and otherwise only a timer does.
func (e *endpoint) drawRecoveryDelay(packetCount int) (delay time.Duration) {
	c, roundTrip := e.owner.cluster, e.getRoundTrip()
	for index := 0; index < packetCount && e.isBetweenSites(); index++ {
		switch {
		case !c.drawBool(c.config.Hardware.LossRatio):
		case index < packetCount-1:
			delay = roundTrip * 5 / 4
		case packetCount > 1:
			delay = 2 * roundTrip
		default:
			delay = roundTrip + minRetransmissionTimeout
		}
	}
	return delay
}

func (e *endpoint) handleAcknowledgment(packetCount int, hasLoss bool) {
	tcp := &e.tcp
	isWindowUsed := 2*tcp.unacknowledgedCount >= int(tcp.window)
	tcp.unacknowledgedCount -= packetCount
	switch {
	case hasLoss:
		tcp.window = max(tcp.window*windowDecrease, minWindowPackets)
		tcp.threshold = tcp.window
	case !isWindowUsed:
	case tcp.threshold == 0 || tcp.window < tcp.threshold:
		tcp.window += float64(packetCount)
	default:
		tcp.window += float64(packetCount) / tcp.window
	}
	e.sendFrames()
}

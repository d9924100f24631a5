package sim

import (
	"slices"
	"time"
)

// transmission is one packet of a connection. Numbers start at 1 and are not reused.
type transmission struct {
	number int
	sentAt time.Duration
}

type segment struct {
	sizeBytes int
	// completed messages end in this segment.
	completed []*Message
	// latest is the last transmission, and received the first that arrived, at receivedAt.
	latest, received transmission
	receivedAt       time.Duration
	isLost           bool
}

// tcpStream is one direction of a connection. It models Linux's TCP with selective
// acknowledgments, RACK and tail loss probes (RFC 8985), and the undoing of spurious timeouts.
type tcpStream struct {
	sender    *endpoint
	cluster   *Cluster
	outbox    outbox
	window    congestionWindow
	roundTrip roundTripEstimate
	// unacknowledged is the sender's list, of which lostCount await retransmission, and
	// undelivered the receiver's.
	unacknowledged, undelivered []*segment
	lostCount                   int
	last                        transmission
	// Losses up to recoveryNumber belong to the last reduction of the window. The window was in
	// use when limitedNumber was sent.
	recoveryNumber, limitedNumber int
	// windowBeforeTimeout is valid while timeoutCount is above 0.
	windowBeforeTimeout congestionWindow
	timeoutCount        int
	hasProbed           bool
	// progressAt is the time of the last acknowledgment, or of the end of an idle period.
	progressAt time.Duration
	// The timer expires at expiresAt. An event at wakeUpAt, unless zero, checks it.
	expiresAt, wakeUpAt time.Duration
}

func newTCPStream(sender *endpoint) *tcpStream {
	return &tcpStream{sender: sender, cluster: sender.owner.cluster, window: newCongestionWindow()}
}

func (s *tcpStream) hasUndeliveredData() bool {
	return s != nil && len(s.undelivered)+len(s.outbox.unsent) > 0
}

func (s *tcpStream) countInFlight() int { return len(s.unacknowledged) - s.lostCount }

func (s *tcpStream) sendMessage(message *Message) {
	now, wasIdle := s.cluster.Elapsed(), len(s.unacknowledged) == 0
	if wasIdle {
		s.progressAt = now
		s.window.handleIdlePeriod(int((now - s.last.sentAt) / s.roundTrip.getTimeout()))
	}
	s.outbox.addMessage(message, s.cluster.getSegmentBytes())
	if s.sendSegments(); wasIdle {
		s.restartTimer()
	}
}

// sendSegments sends what the window allows, lost segments first.
func (s *tcpStream) sendSegments() {
	for s.countInFlight() < int(s.window.size) {
		if s.lostCount > 0 {
			lost := s.unacknowledged[slices.IndexFunc(s.unacknowledged, func(sent *segment) bool { return sent.isLost })]
			s.setLost(lost, false)
			s.transmitSegment(lost)
		} else if next := s.outbox.takeSegment(s.cluster.getSegmentBytes()); next != nil {
			s.unacknowledged, s.undelivered = append(s.unacknowledged, next), append(s.undelivered, next)
			s.transmitSegment(next)
		} else if s.window.size < s.window.threshold && 2*s.countInFlight() > int(s.window.size) {
			break // Slow start continues while half of the window is in use.
		} else {
			return
		}
	}
	s.limitedNumber = s.last.number
}

func (s *tcpStream) setLost(sent *segment, isLost bool) {
	if isLost && !sent.isLost {
		s.lostCount++
	} else if !isLost && sent.isLost {
		s.lostCount--
	}
	sent.isLost = isLost
}

func (s *tcpStream) transmitSegment(sent *segment) {
	packet := transmission{number: s.last.number + 1, sentAt: s.cluster.Elapsed()}
	s.last, sent.latest = packet, packet
	from, to := s.sender.owner.host, s.sender.remote.owner.host
	s.cluster.sendPacket(from, to, sent.sizeBytes, func() { s.receiveSegment(sent, packet) })
}

func (s *tcpStream) receiveSegment(arrived *segment, packet transmission) {
	now, isInOrder := s.cluster.Elapsed(), len(s.undelivered) > 0 && s.undelivered[0] == arrived
	if arrived.received.number == 0 {
		arrived.received, arrived.receivedAt = packet, now
	}
	for ; len(s.undelivered) > 0 && s.undelivered[0].received.number > 0; s.undelivered = s.undelivered[1:] {
		for _, message := range s.undelivered[0].completed {
			s.sender.scheduleDelivery(message, 0)
		}
	}
	// Within a burst, every second packet is acknowledged.
	if !isInOrder || packet.number%2 == 0 || packet == s.last {
		s.cluster.sendPacket(s.sender.remote.owner.host, s.sender.owner.host, 0, func() { s.handleAcknowledgment(now) })
	}
}

// handleAcknowledgment handles the report of all segments that were received until reportedAt.
func (s *tcpStream) handleAcknowledgment(reportedAt time.Duration) {
	var newest *segment
	previousCount := len(s.unacknowledged)
	s.unacknowledged = slices.DeleteFunc(s.unacknowledged, func(sent *segment) bool {
		if sent.received.number == 0 || sent.receivedAt > reportedAt {
			return false
		}
		if s.setLost(sent, false); newest == nil || sent.received.number > newest.received.number {
			newest = sent
		}
		return true
	})
	if newest == nil || !s.sender.isOpen {
		return
	}
	s.roundTrip.addSample(s.cluster.Elapsed() - newest.received.sentAt)
	s.updateWindow(newest.received.number, previousCount-len(s.unacknowledged))
	s.progressAt, s.timeoutCount, s.hasProbed = s.cluster.Elapsed(), 0, false
	s.sendSegments()
	s.restartTimer()
}

// updateWindow handles packetCount acknowledged packets, of which newestNumber was sent last.
func (s *tcpStream) updateWindow(newestNumber, packetCount int) {
	isTimeoutSpurious := s.timeoutCount > 0 && newestNumber <= s.recoveryNumber
	if isTimeoutSpurious {
		s.window, s.recoveryNumber = s.windowBeforeTimeout, 0
	}
	for _, sent := range s.unacknowledged {
		isOvertaken := sent.latest.number < newestNumber
		if isOvertaken && sent.latest.number > s.recoveryNumber {
			s.window.handleLoss()
			s.recoveryNumber = s.last.number
		}
		s.setLost(sent, isOvertaken || (sent.isLost && !isTimeoutSpurious))
	}
	if newestNumber > s.recoveryNumber && newestNumber <= s.limitedNumber {
		s.window.handleDelivery(packetCount, &s.roundTrip)
	}
}

// getTimerDelay returns the delay of the tail loss probe, or else of the retransmission timeout.
func (s *tcpStream) getTimerDelay() time.Duration {
	const maxDoublings = 5
	timeout := min(s.roundTrip.getTimeout()<<min(s.timeoutCount, maxDoublings), maxRetransmissionTimeout)
	if s.hasProbed || s.roundTrip.smoothed == 0 || len(s.unacknowledged) == 1 {
		return timeout
	}
	return min(2*s.roundTrip.smoothed+2*time.Millisecond, timeout)
}

func (s *tcpStream) restartTimer() {
	s.expiresAt = s.cluster.Elapsed() + s.getTimerDelay()
	s.checkTimer()
}

func (s *tcpStream) checkTimer() {
	switch now := s.cluster.Elapsed(); {
	case len(s.unacknowledged) == 0 || !s.sender.isOpen:
	case now >= s.expiresAt:
		s.handleTimeout()
	case s.wakeUpAt == 0 || s.expiresAt < s.wakeUpAt:
		s.wakeUpAt = s.expiresAt
		s.cluster.Schedule(s.wakeUpAt-now, func() {
			if s.wakeUpAt == s.cluster.Elapsed() {
				s.wakeUpAt = 0
				s.checkTimer()
			}
		})
	}
}

func (s *tcpStream) handleTimeout() {
	switch {
	case s.cluster.Elapsed()-s.progressAt > ackTimeout:
		s.sender.closeEndpoint()
	case !s.hasProbed && s.lostCount == 0:
		s.transmitSegment(s.unacknowledged[len(s.unacknowledged)-1])
	default:
		if s.timeoutCount++; s.timeoutCount == 1 {
			s.windowBeforeTimeout, s.recoveryNumber = s.window, s.last.number
			s.window.handleLoss()
		}
		for _, sent := range s.unacknowledged {
			s.setLost(sent, true)
		}
		s.window.size = 1
		s.sendSegments()
	}
	s.hasProbed = true
	s.restartTimer()
}

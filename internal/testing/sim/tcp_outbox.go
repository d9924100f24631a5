package sim

import "marlowe.example/marrow/internal/replica/wire"

// The constants of package p2p.
const (
	maxQueuedMessages, maxQueuedBytes = 4096, 32 << 20
	// The mesh interleaves priorities in frames, and writes one while the socket has less than maxUnsentBytes.
	frameBytes, maxUnsentBytes = 72 << 10, 76 << 10
	frameHeaderBytes           = 6
	tlsRecordBytes             = 2048
	tlsOverheadBytes           = 22
)

type sendQueue struct {
	messages []*Message
	// writtenBytes of messages[0] are in the socket, and sizeBytes of all messages are not.
	writtenBytes, sizeBytes int
}

// outbox holds the mesh's queues of one connection, and the socket's unsent segments.
type outbox struct {
	queues      [wire.PriorityCount]sendQueue
	unsent      []*segment
	unsentBytes int
}

// addMessage drops message if the queue of its priority is full.
func (o *outbox) addMessage(message *Message, segmentBytes int) {
	queue := &o.queues[message.Kind.Priority()]
	if len(queue.messages) < maxQueuedMessages && queue.sizeBytes < maxQueuedBytes {
		queue.messages, queue.sizeBytes = append(queue.messages, message), queue.sizeBytes+len(message.Payload)
		o.writeFrames(segmentBytes)
	}
}

// takeSegment returns the next unsent segment, or nil.
func (o *outbox) takeSegment(segmentBytes int) *segment {
	if len(o.unsent) == 0 {
		return nil
	}
	next := o.unsent[0]
	o.unsent, o.unsentBytes = o.unsent[1:], o.unsentBytes-next.sizeBytes
	o.writeFrames(segmentBytes)
	return next
}

func (o *outbox) writeFrames(segmentBytes int) {
	for priority := range o.queues {
		for queue := &o.queues[priority]; len(queue.messages) > 0 && o.unsentBytes < maxUnsentBytes; {
			message := queue.messages[0]
			sizeBytes := min(len(message.Payload)-queue.writtenBytes, frameBytes)
			last := o.appendBytes(frameHeaderBytes+sizeBytes+(1+sizeBytes/tlsRecordBytes)*tlsOverheadBytes, segmentBytes)
			queue.sizeBytes -= sizeBytes
			if queue.writtenBytes += sizeBytes; queue.writtenBytes == len(message.Payload) {
				last.completed = append(last.completed, message)
				queue.messages, queue.writtenBytes = queue.messages[1:], 0
			}
		}
	}
}

// appendBytes returns the segment that gets the last of sizeBytes.
func (o *outbox) appendBytes(sizeBytes, segmentBytes int) (last *segment) {
	for o.unsentBytes += sizeBytes; sizeBytes > 0; {
		if len(o.unsent) == 0 || o.unsent[len(o.unsent)-1].sizeBytes == segmentBytes {
			o.unsent = append(o.unsent, &segment{})
		}
		last = o.unsent[len(o.unsent)-1]
		addedBytes := min(sizeBytes, segmentBytes-last.sizeBytes)
		last.sizeBytes, sizeBytes = last.sizeBytes+addedBytes, sizeBytes-addedBytes
	}
	return last
}

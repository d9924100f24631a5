package misbehave

import (
	"bytes"
	"time"

	"marlowe.example/marrow/internal/replica/wire"
)

const (
	// A flood sends each peer floodRepeatCount copies of about 25 messages per
	// floodInterval. The mesh drops what a connection cannot take.
	floodInterval    = 20 * time.Millisecond
	floodRepeatCount = 4
	// maxRepeatedBytes is the size above which a message is sent once per interval.
	maxRepeatedBytes = 16 << 10
	// maxFloodedPeers keeps the flooder's own replica running in a large network.
	maxFloodedPeers = 16
)

type message struct {
	kind    wire.Kind
	payload []byte
}

// flooder implements Flood, FloodInvalid and Stall.
type flooder struct {
	*faultyNode
	// forgedTransactions is built on first use.
	forgedTransactions []byte
}

func (n *faultyNode) startFlooder() { n.After(0, (&flooder{faultyNode: n}).runInterval) }

func (f *flooder) runInterval() {
	// While the loop is blocked, the mesh stops reading, and the responses to these
	// requests accumulate in the peers.
	for ; f.isEnabled(Stall); time.Sleep(floodInterval) {
		f.sendMessages(f.buildRequests())
	}
	delay := floodInterval
	switch {
	case f.isEnabled(FloodInvalid):
		f.sendMessages(f.corruptMessages(f.buildFlood()))
	case f.isEnabled(Flood):
		f.sendMessages(f.buildFlood())
	default:
		delay = f.replica.Context.Slot / 8
	}
	f.After(delay, f.runInterval)
}

func (f *flooder) sendMessages(messages []message) {
	connected := f.replica.Peers.ListConnected()
	for _, index := range f.Random().Perm(len(connected))[:min(len(connected), maxFloodedPeers)] {
		for repeatIndex := range floodRepeatCount {
			for _, next := range messages {
				if repeatIndex == 0 || len(next.payload) <= maxRepeatedBytes {
					f.Env.Send(connected[index], next.kind, next.payload)
				}
			}
		}
	}
}

// corruptMessages truncates each message or flips one of its bits. It shuffles
// them, because a peer closes the connection at the first malformed one.
func (f *flooder) corruptMessages(messages []message) (corrupted []message) {
	random := f.Random()
	for _, index := range random.Perm(len(messages)) {
		payload := bytes.Clone(messages[index].payload)
		if offset := random.IntN(len(payload)); random.IntN(8) == 0 {
			payload = payload[:offset]
		} else {
			payload[offset] ^= 1 << random.IntN(8)
		}
		corrupted = append(corrupted, message{messages[index].kind, payload})
	}
	return corrupted
}

package p2p

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"marlowe.example/marrow/internal/replica/wire"
)

func generatePayload(sizeBytes int) []byte {
	pattern := make([]byte, 4099) // A prime length makes consecutive chunks differ.
	_, _ = rand.NewChaCha8([32]byte{}).Read(pattern)
	return bytes.Repeat(pattern, sizeBytes/len(pattern)+1)[:sizeBytes]
}

// sendFrame writes a frame with chunkBytes zero bytes, without validating header.
func (n *testNode) sendFrame(receiver *testNode, header frameHeader, chunkBytes int) {
	c := n.findConnection(receiver.peer)
	n.waitUntil("the writer role", c.outbox.tryAcquireWriter)
	c.finishDirectWrite(c.encryptFrame(header, make([]byte, chunkBytes)))
}

func TestMessagesOfEverySizeArriveInOrder(t *testing.T) {
	sender, receiver := startPair(t)
	sizes := []int{0, 1, maxRecordBytes - frameHeaderBytes, maxRecordBytes, maxChunkBytes, maxChunkBytes + 1, 0, 2 * maxChunkBytes, wire.MaxBlockMessageBytes}
	payload := generatePayload(wire.MaxBlockMessageBytes + 1)
	sender.Send(receiver.peer, wire.KindSyncResponse, payload)
	var totalBytes uint64
	for _, sizeBytes := range sizes {
		sender.Send(receiver.peer, wire.KindSyncResponse, payload[:sizeBytes])
		totalBytes += uint64(sizeBytes)
	}
	for _, sizeBytes := range sizes {
		receiver.expectMessage(sender, wire.KindSyncResponse, payload[:sizeBytes])
	}
	sent, received := sender.Stats().Kinds[wire.KindSyncResponse], receiver.Stats().Kinds[wire.KindSyncResponse]
	if sent != (KindStats{MessagesOut: 9, BytesOut: totalBytes, Drops: 1}) || received != (KindStats{MessagesIn: 9, BytesIn: totalBytes}) {
		t.Fatalf("wrong counters: sent %+v, received %+v", sent, received)
	}
}

func TestConsensusMessageOvertakesBulkData(t *testing.T) {
	sender, receiver := startPair(t)
	bulk := generatePayload(48 << 20)
	sender.Send(receiver.peer, wire.KindSyncResponse, bulk[:maxUnreleasedBytes])
	blocking := receiver.receiveMessage()
	sender.assertDelivery(receiver)
	sender.Send(receiver.peer, wire.KindSyncResponse, bulk)
	outbox := &sender.findConnection(receiver.peer).outbox
	sender.waitUntil("a partial write", func() bool {
		outbox.mutex.Lock()
		defer outbox.mutex.Unlock()
		return outbox.queues[wire.PriorityBackground].offset > 0
	})
	sender.Send(receiver.peer, wire.KindShares, nil)
	blocking.release()
	receiver.expectMessage(sender, wire.KindShares, nil)
	receiver.expectMessage(sender, wire.KindSyncResponse, bulk)
}

func TestBackpressureAffectsOnlyOneConnection(t *testing.T) {
	sender, stalled := startPair(t)
	other := startNode(t, 2)
	sender.allowNodes(1, 2)
	other.listNodes(sender, stalled)
	other.waitForPeers(2)
	sender.waitForPeers(2)
	sentCount := 0
	for ; sender.counters[wire.KindStatus].drops.Load() == 0; sentCount++ {
		sender.Send(stalled.peer, wire.KindStatus, fmt.Appendf(nil, "%4000d", sentCount))
	}
	var unreleased []receivedMessage
	for range maxUnreleasedMessages {
		unreleased = append(unreleased, stalled.receiveMessage())
	}
	sender.assertDelivery(other)
	other.assertDelivery(stalled)
	for _, message := range unreleased {
		message.release()
	}
	for index := maxUnreleasedMessages; index < sentCount-1; index++ {
		stalled.expectMessage(sender, wire.KindStatus, fmt.Appendf(nil, "%4000d", index))
	}
}

func TestInvalidFrameClosesTheConnection(t *testing.T) {
	for expectedLog, header := range map[string]frameHeader{
		"unknown message kind 200": {frameStart, 200, 1},
		"oversized message":        {frameStart, wire.KindShares, wire.KindShares.MaxBytes() + 1},
		"invalid frame type":       {9, wire.KindShares, 1},
		"out of sequence":          {frameContinuation, wire.KindShares, 1},
		"truncated message":        {frameStart, wire.KindShares, 2},
	} {
		sender, receiver := startPair(t)
		sender.sendFrame(receiver, header, 1)
		requireNoError(t, sender.Close())
		receiver.waitForLog(expectedLog)
		receiver.waitForPeers(0)
		if len(receiver.messages) > 0 {
			t.Errorf("frame %+v was delivered", header)
		}
	}
}

func TestReassemblyBudgetEvictsTheStalledMessage(t *testing.T) {
	const chunkCount = 16
	stalled, receiver := startPair(t, func(_ *Config, limits *limits) { limits.reassemblyBytes = chunkCount * maxChunkBytes })
	header := frameHeader{frameStart, wire.KindSyncResponse, wire.MaxBlockMessageBytes}
	for range chunkCount {
		stalled.sendFrame(receiver, header, maxChunkBytes)
		header = frameHeader{frameContinuation, header.kind, header.remainingBytes - maxChunkBytes}
	}
	stalled.assertDelivery(receiver)
	sender, payload := startNode(t, 2), generatePayload(3*maxChunkBytes)
	sender.listNodes(receiver)
	sender.waitForPeers(1)
	for range chunkCount { // The total exceeds the budget, so a leak would block.
		sender.Send(receiver.peer, wire.KindSyncResponse, payload)
		receiver.expectMessage(sender, wire.KindSyncResponse, payload)
	}
	receiver.waitForLog(errReassemblyBudget.Error())
}

// validatingHandler checks and releases each message.
type validatingHandler struct {
	Handler
	t *testing.T
}

func (h validatingHandler) HandleMessage(_ wire.Peer, kind wire.Kind, payload []byte, release func()) {
	requireNoError(h.t, validateMessage(kind, int64(len(payload))))
	release()
}

func FuzzReadFrames(f *testing.F) {
	start := frameHeader{frameStart, wire.KindSegment, maxChunkBytes + 1}.appendTo(nil)
	f.Add(start, frameHeader{frameContinuation, wire.KindSegment, 1}.appendTo(nil))
	f.Add(start, start)
	f.Add(frameHeader{frameStart, wire.KindShares, 6}.appendTo(nil), []byte{0xff})
	// The padding is a chunk or a run of heartbeats, so short inputs reach reassembly.
	padding := make([]byte, maxChunkBytes)
	f.Fuzz(func(t *testing.T, first, second []byte) {
		budget := newReassemblyBudget(defaultLimits.reassemblyBytes)
		c := newConnection(&Mesh{config: Config{Handler: validatingHandler{t: t}}, reassembly: budget}, session{}, wire.Peer{}, 0)
		err := c.readFrames(bytes.NewReader(slices.Concat(first, padding, second, padding)))
		if err == nil || budget.incompleteBytes != 0 || !budget.unreleased.TryAcquire(int64(budget.limitBytes)) {
			t.Fatalf("expected an error and an unused budget, got %v and %d incomplete bytes", err, budget.incompleteBytes)
		}
	})
}

func TestPausedConnectionDeliversLaterAndLosesNothing(t *testing.T) {
	const duration = 100 * time.Millisecond
	sender, receiver := startPair(t)
	pausedAt := time.Now()
	receiver.PauseReading(sender.peer, duration)
	// The read of the first message may be in progress already.
	sender.assertDelivery(receiver)
	sender.assertDelivery(receiver)
	if elapsed := time.Since(pausedAt); elapsed < duration {
		t.Fatalf("the second message arrived after %v, expected at least %v", elapsed, duration)
	}
}

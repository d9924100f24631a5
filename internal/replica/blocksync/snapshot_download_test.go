package blocksync

import (
	"testing"
	"time"

	"marlowe.example/marrow/internal/replica/loop/looptest"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/testing/testnet"
)

func TestSnapshotDownloadResumesFromAnotherPeer(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, buildChain(testnet.New(testnet.Config{AccountsPerMember: 20_000}), longHeight, "large"))
	first, client := c.startNodes(1, longHeight)[0], c.startNodes(1, 0)[0]
	const firstPartCount = 5
	partCount := 0
	c.Filter = func(message *looptest.Message) bool {
		if message.Kind == wire.KindSyncResponse || (message.From == first.Peer && partCount == firstPartCount) {
			return false
		}
		editResponse(message, wire.KindSnapshotResponse, func(*snapshotPart) { partCount++ })
		return true
	}
	c.RunFor(5 * time.Minute)
	expected := len(client.stateSync.download.offer.partHashes)
	c.startNodes(1, longHeight)
	if c.requireHeight(client, snapshotHeight, 6); partCount != expected || expected <= firstPartCount {
		t.Fatalf("%d parts were delivered, expected each of %d once", partCount, expected)
	}
}

func TestResumedReplayEndsTheDownloadOfACostlierSnapshot(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, getTestChain())
	c.startNodes(1, longHeight)
	client, isReplayStalled := c.startNodes(1, snapshotHeight-replayHeight)[0], true
	c.Filter = func(message *looptest.Message) bool {
		isDelivered := message.Kind != wire.KindSyncResponse || !isReplayStalled
		editResponse(message, wire.KindSnapshotResponse, func(*snapshotPart) { isDelivered = false })
		return isDelivered
	}
	c.requireWithinSlots(6, "snapshot download", func() bool { return client.Progress().SnapshotHeight > 0 })
	height := client.Progress().SnapshotHeight
	isReplayStalled = false
	c.requireWithinSlots(2, "end of the download", func() bool { return client.Progress().SnapshotHeight == 0 })
	if client.Height >= height {
		t.Fatalf("the download ended at height %d, expected a height below %d", client.Height, height)
	}
}

func TestReplayPausesBesideACheaperSnapshotThatNeverArrives(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, getTestChain())
	c.startNodes(1, longHeight)
	client, isOffered := c.startNodes(1, 0)[0], false
	c.Filter = func(message *looptest.Message) bool {
		isOffered = isOffered || client.stateSync.displacesReplay()
		return (message.Kind == wire.KindSnapshotResponse) != isOffered || message.Kind == wire.KindSnapshotRequest ||
			(!isOffered && message.Kind != wire.KindSyncResponse)
	}
	c.requireWithinSlots(6, "snapshot download", client.stateSync.displacesReplay)
	height := client.Height
	c.requireWithinSlots(5, "replay of a range", func() bool { return client.Height > height })
	c.RunFor(client.Context.Slot)
	height = client.Height
	if c.RunFor(2 * client.Context.Slot); client.Height != height || !client.stateSync.displacesReplay() {
		t.Fatalf("the height rose from %d to %d within 3 slots of a range, expected a pause beside the download", height, client.Height)
	}
}

func TestShortGapOfLargeBlocksTakesASnapshot(t *testing.T) {
	t.Parallel()
	for itemCount, takesSnapshot := range map[float64]bool{1: false, 1_000_000: true} {
		c := newCluster(t, 1, getTestChain())
		c.startNodes(1, snapshotHeight+2)
		client := c.startNodes(1, snapshotHeight+2-testSnapshotIntervalBlocks)[0]
		client.stateSync.averageItemCount = itemCount
		c.Filter = func(message *looptest.Message) bool { return message.Kind != wire.KindSyncResponse }
		if c.RunFor(2 * client.Context.Slot); (client.Height == snapshotHeight) != takesSnapshot {
			t.Errorf("with %v items per block the height is %d, expected the snapshot's: %t", itemCount, client.Height, takesSnapshot)
		}
	}
}

func TestReplayFromOtherPeersResumesWhenAllSnapshotSourcesFail(t *testing.T) {
	t.Parallel()
	for name, isDisconnected := range map[string]bool{"silent": false, "disconnected": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 1, getTestChain())
			source, client := c.startNodes(1, longHeight)[0], c.startNodes(1, 0)[0]
			c.Filter = func(message *looptest.Message) bool { return message.Kind != wire.KindSyncResponse }
			c.requireWithinSlots(6, "snapshot download", client.stateSync.displacesReplay)
			c.Filter = func(message *looptest.Message) bool {
				return message.From != source.Peer && message.Kind != wire.KindSnapshotResponse
			}
			if isDisconnected {
				source.Stop()
			}
			c.startNodes(1, longHeight) // This peer serves blocks, and offers no snapshot.
			c.RunFor(4 * client.Context.Slot)
			if client.executedCount != longHeight {
				t.Fatalf("the node replayed %d blocks in 4 slots, expected %d", client.executedCount, longHeight)
			}
		})
	}
}

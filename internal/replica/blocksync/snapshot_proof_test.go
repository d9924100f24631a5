package blocksync

import (
	"slices"
	"testing"
	"time"

	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/loop/looptest"
	"marlowe.example/marrow/internal/replica/wire"
)

func TestOfferMustHaveTheFinalizedStateRoot(t *testing.T) {
	t.Parallel()
	c := newSlowCluster(t, longHeight, getTestChain())
	c.startNodes(1, longHeight)
	client := c.startNodes(1, 0)[0]
	var proven *snapshotDownload
	c.Filter = func(message *looptest.Message) bool {
		if download := client.stateSync.download; download != nil && download.writer != nil {
			proven = download
		}
		return proven != nil || message.Kind != wire.KindSyncResponse
	}
	c.requireHeight(client, longHeight, 40)
	if err := client.stateSync.verifyOffer(proven); err != nil {
		t.Fatalf("the unchanged offer was refused: %v", err)
	}
	if proven.offer.manifest.Root[0]++; client.stateSync.verifyOffer(proven) == nil {
		t.Fatal("an offer with another state root was accepted")
	}
}

func TestStepsComeFromPeerThatOffersNoSnapshot(t *testing.T) {
	t.Parallel()
	c := newSlowCluster(t, 1, getTestChain())
	stepsSource := c.startNodes(4, longHeight)[0]
	c.Filter = func(message *looptest.Message) bool {
		if message.From == stepsSource.Peer {
			return message.Kind == wire.KindStepsResponse
		}
		return message.Kind != wire.KindStepsResponse && message.Kind != wire.KindSyncResponse
	}
	c.requireHeight(c.startNodeWithCheckpoint(99), slices.Max(stepsSource.store.ListSnapshots()), 20)
}

// The source sends its steps within DownloadStallTimeout, but the client needs longer than that to verify them.
func TestSlowVerificationOfStepsDoesNotEndTheDownload(t *testing.T) {
	t.Parallel()
	c := newSlowCluster(t, 1, getTestChain())
	source := c.startNodes(1, longHeight)[0]
	client := c.startNodeWithCheckpoint(99)
	slot := client.Context.Slot
	c.Filter = func(message *looptest.Message) bool {
		if message.Kind == wire.KindStepsResponse {
			message.Delay += 3 * slot
			client.Context.After(message.Delay-time.Microsecond, func() { client.OccupyLane(loop.LaneSync, 10*slot) })
		}
		return message.Kind != wire.KindSyncResponse
	}
	c.requireHeight(client, slices.Max(source.store.ListSnapshots()), 60)
	if failedCount := client.stateSync.failedOfferCounts[source.Peer.Node]; failedCount > 0 {
		t.Errorf("the source has %d failed offers, expected 0", failedCount)
	}
}

package blocksync

import (
	"bytes"
	"crypto/sha256"
	"math"
	"slices"
	"testing"
	"time"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/loop/looptest"
	"marlowe.example/marrow/internal/replica/resolver"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/types"
)

// fault modifies a message from a faulty peer.
type fault func(*looptest.Message)

func newFault[T any, P codec.Pointer[T]](kind wire.Kind, edit func(*T)) fault {
	return func(message *looptest.Message) { editResponse[T, P](message, kind, edit) }
}

func newBlockFault(edit func(*blockRange)) fault { return newFault(wire.KindSyncResponse, edit) }

func newOfferFault(edit func(*snapshotOffer)) fault { return newFault(wire.KindSnapshotResponse, edit) }

// newFalseStateFault offers chunks that match their hashes but not the root.
func newFalseStateFault(chunkCount int, delay time.Duration) fault {
	chunk := snapshotPart("false state")
	editOffer := newOfferFault(func(offer *snapshotOffer) {
		offer.partHashes = slices.Repeat([]types.Hash{sha256.Sum256(chunk)}, chunkCount)
	})
	return func(message *looptest.Message) {
		editOffer(message)
		editResponse(message, wire.KindSnapshotResponse, func(data *snapshotPart) {
			*data, message.Delay = chunk, delay
		})
	}
}

var faults = map[string]fault{
	"stall":            func(message *looptest.Message) { message.Delay = time.Hour },
	"slow":             func(message *looptest.Message) { message.Delay = 5 * time.Second },
	"malformed":        func(message *looptest.Message) { message.Payload = message.Payload[:len(message.Payload)-1] },
	"no blocks":        newBlockFault(func(r *blockRange) { r.blocks = nil }),
	"wrong height":     newBlockFault(func(r *blockRange) { r.blocks[0].Header.Height++ }),
	"wrong header":     newBlockFault(func(r *blockRange) { r.blocks[0].Header.Slot++ }),
	"wrong parent":     newBlockFault(func(r *blockRange) { r.blocks[0].Header.ParentHash[0]++ }),
	"wrong batch":      newBlockFault(func(r *blockRange) { r.blocks[len(r.blocks)-1].Batches = nil }),
	"wrong votes":      newBlockFault(func(r *blockRange) { r.blocks[len(r.blocks)-1].Votes = types.Votes{} }),
	"wrong results":    newBlockFault(func(r *blockRange) { r.blocks[0].Results = types.Results{} }),
	"wrong signature":  newBlockFault(func(r *blockRange) { r.proof.Certificates[1].Signature[0]++ }),
	"wrong era":        newFault(wire.KindErasResponse, func(proofs *eraProofs) { (*proofs)[0].Changes[0].Stake++ }),
	"wrong step":       newFault(wire.KindStepsResponse, func(steps *proofSteps) { (*steps)[0].Votes.Signature[0]++ }),
	"step without set": newFault(wire.KindStepsResponse, func(steps *proofSteps) { (*steps)[0].Stakes, (*steps)[0].Changes = nil, nil }),
	"wrong chunk":      newFault(wire.KindSnapshotResponse, func(chunk *snapshotPart) { (*chunk)[0]++ }),
	"wrong root":       newOfferFault(func(offer *snapshotOffer) { offer.manifest.Root[0]++ }),
	"wrong base":       newOfferFault(func(offer *snapshotOffer) { offer.manifest.Finality.Header.Height += 1000 }),
	"unsigned base":    newOfferFault(func(offer *snapshotOffer) { offer.manifest.Finality.Certificates[0].Signature[0]++ }),
	"future era":       newOfferFault(func(offer *snapshotOffer) { offer.rootProof.Header.View = math.MaxUint64 }),
	"empty state":      newFalseStateFault(0, 0),
	"false state":      newFalseStateFault(1, 0),
	"oversized state":  newFalseStateFault(blockstore.MaxSnapshotChunks, time.Second),
}

func TestFaultyMajorityDoesNotStopOrCorruptSync(t *testing.T) {
	t.Parallel()
	for name, applyFault := range faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, height := range []uint64{replayHeight, longHeight} {
				c := newSlowCluster(t, height, getTestChain())
				const faultyCount = 3
				for _, server := range c.startNodes(faultyCount+1, height)[:faultyCount] {
					server.Height = math.MaxUint64
				}
				c.Filter = func(message *looptest.Message) bool {
					// Without replay from below the snapshot, snapshot sync must succeed.
					isDelivered := true
					if client := c.nodes[len(c.nodes)-1]; height == longHeight && client.Height < snapshotHeight {
						isDelivered = message.Kind != wire.KindSyncResponse
					}
					if message.From.Node < faultyCount {
						applyFault(message)
					}
					return isDelivered
				}
				for range 4 {
					client := c.startNodes(1, 0)[0]
					c.requireHeight(client, height, 40)
					c.requireHistory(client, 20)
					client.Stop()
				}
			}
		})
	}
}

func TestFalseClaimsDoNotDelayFollowing(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, getTestChain())
	nodes := c.startNodes(6, 0)
	server, follower := nodes[0], nodes[1]
	for _, faulty := range nodes[2:] {
		faulty.Height = math.MaxUint64
	}
	c.Filter = func(message *looptest.Message) bool { return message.From.Node < 2 }
	c.RunFor(time.Minute)
	for height := uint64(1); height <= 5; height++ {
		c.finalizeBlocks(server, c.source, height)
		follower.Request(server.Peer, height)
		if c.RunFor(10 * time.Millisecond); follower.Height != height || follower.Progress().TargetHeight != height {
			t.Fatalf("follower has height %d and %+v, expected height %d", follower.Height, follower.Progress(), height)
		}
		c.RunFor(follower.Context.Slot)
	}
}

func TestSyncResumesSoonAfterPartition(t *testing.T) {
	t.Parallel()
	for _, height := range []uint64{replayHeight, longHeight} {
		c := newCluster(t, 1, getTestChain())
		c.startNodes(1, height)
		client := c.startNodes(1, 0)[0]
		c.Filter = func(*looptest.Message) bool { return false }
		c.RunFor(10 * time.Minute)
		c.Filter = nil
		c.requireHeight(client, height, 2)
	}
}

func TestNodeNeverMovesToAnotherBranch(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, getTestChain())
	client := c.startNodes(1, 0)[0]
	c.finalizeBlocks(client, buildChain(testNetwork, 2, "fork"), 2)
	server := c.startNodes(1, longHeight)[0]
	if c.RunFor(time.Minute); client.Height != 2 || !slices.Contains(client.conflicts, server.Peer) {
		t.Fatalf("node has height %d and conflicts %v, expected height 2 and a conflict", client.Height, client.conflicts)
	}
}

func TestManyNodesSyncFromOneServer(t *testing.T) {
	t.Parallel()
	c := newSlowCluster(t, 1, getTestChain())
	c.startNodes(1, longHeight)
	clients := c.startNodes(200, 0)
	c.requireWithinSlots(10, "sync of all nodes", func() bool {
		return !slices.ContainsFunc(clients, func(client *testNode) bool { return client.Height < longHeight })
	})
	c.requireHistory(clients[len(clients)-1], 30)
}

func TestFloodingPeerDoesNotDisplaceOthers(t *testing.T) {
	t.Parallel()
	c := newSlowCluster(t, 1, getTestChain())
	servers, client := c.startNodes(2, 2), c.startNodes(1, 1)[0]
	servedCount := 0
	for range 1000 {
		loop.Call(servers[1].Context, servers[0].Peer, wire.KindSyncRequest, &blocksRequest{heights: blockstore.Range{First: 1, Last: math.MaxUint64}}, time.Second,
			func(reply *resolver.Envelope, _ error) {
				if !reply.IsRefused {
					servedCount++
				}
			})
	}
	servers[1].Height = 0
	expectedCount := 1 + client.tuning.MaxQueuedRequests
	client.Request(servers[0].Peer, 2)
	if c.RunFor(200 * time.Millisecond); client.Height != 2 || servedCount != expectedCount {
		t.Fatalf("client has height %d and %d flood requests were served, expected 2 and %d",
			client.Height, servedCount, expectedCount)
	}
}

// FuzzMessages XORs mask into one message of a sync, so that the input reaches the
// checks behind the decoders.
func FuzzMessages(f *testing.F) {
	for messageIndex := range uint8(24) {
		f.Add(messageIndex, uint16(messageIndex)*37, []byte{0xff, 1})
	}
	f.Fuzz(func(t *testing.T, messageIndex uint8, offset uint16, mask []byte) {
		c := newSlowCluster(t, 1, getTestChain())
		c.startNodes(2, longHeight)
		client, messageCount := c.startNodes(1, 0)[0], 0
		c.Filter = func(message *looptest.Message) bool {
			if messageCount++; messageCount == int(messageIndex)%48+1 {
				message.Payload = bytes.Clone(message.Payload)
				for index, bits := range mask {
					message.Payload[(int(offset)+index)%len(message.Payload)] ^= bits
				}
			}
			return true
		}
		c.requireHeight(client, longHeight, 20)
		c.requireHistory(client, 20)
	})
}

func TestSyncFromASaturatedServerCompletes(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, getTestChain())
	c.startNodes(1, replayHeight)[0].table.IsSaturated = true
	c.requireHeight(c.startNodes(1, 0)[0], replayHeight, 4)
}

func TestForgedSignatureIsNeverStored(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		applyFault     fault
		expectedHeight uint64
	}{
		"base":     {faults["unsigned base"], 0},
		"step":     {faults["wrong step"], 0},
		"root":     {newOfferFault(func(offer *snapshotOffer) { offer.rootProof.Certificates[0].Signature[0]++ }), 0},
		"backfill": {faults["wrong signature"], snapshotHeight},
	} {
		c := newSlowCluster(t, 1, getTestChain())
		c.startNodes(1, longHeight)
		client := c.startNodes(1, 0)[0]
		c.Filter = func(message *looptest.Message) bool {
			isReplay := false
			editResponse(message, wire.KindSyncResponse, func(r *blockRange) { isReplay = r.getLastHeader().Height > client.Height })
			test.applyFault(message)
			return !isReplay
		}
		c.RunFor(time.Minute)
		if _, err := client.store.ReadBlock(snapshotHeight); err == nil || client.Height != test.expectedHeight {
			t.Errorf("%s: node has height %d and its block has error %v, expected height %d and no block", name, client.Height, err, test.expectedHeight)
		}
	}
}

func TestDistantPeerThatWithholdsAFalseHeightDoesNotStopReplay(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, getBatchedChain())
	nodes := c.startNodes(3, 0)
	server, follower, faulty := nodes[0], nodes[1], nodes[2]
	follower.table.RemoteRoundTrips[faulty.Peer.Node] = follower.Context.Tuning().Peers.MaxPropagation
	c.Filter = func(message *looptest.Message) bool { return message.From != faulty.Peer }
	c.finalizeBlocks(server, c.source, 1)
	c.requireHeight(follower, 1, 3)
	faulty.Height = math.MaxUint64
	for height := uint64(2); height <= 6; height++ {
		c.RunFor(5 * follower.Context.Slot)
		if rangeCount := len(follower.replay.ranges); rangeCount != 1 {
			t.Errorf("the false height causes %d fetches, expected 1", rangeCount)
		}
		c.finalizeBlocks(server, c.source, height)
		follower.Request(server.Peer, height)
		if c.RunFor(10 * time.Millisecond); follower.Height != height {
			t.Fatalf("follower has height %d, expected %d", follower.Height, height)
		}
	}
}

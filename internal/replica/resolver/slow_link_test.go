package resolver_test

import (
	"testing"
	"time"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/loop/looptest"
	"marlowe.example/marrow/internal/replica/resolver"
	"marlowe.example/marrow/internal/replica/wire"
)

// startSync makes every server serve pieces, and calls fetchPieces.
func (c *cluster) startSync(taskCount int, sources []*testNode) *fetchGroup {
	for _, server := range c.servers {
		resolver.Serve(server.resolver, resolver.Service[resolver.Encoded]{
			Kind: wire.KindPieceRequest, Class: resolver.Background, MaxQueuedPerNode: 64,
			Handle: func(_ wire.Peer, _ *resolver.Encoded, respond func(codec.Value)) { respond(validItem) },
		})
	}
	return c.fetchPieces(taskCount, sources)
}

func (c *cluster) fetchPieces(taskCount int, sources []*testNode) *fetchGroup {
	group := &fetchGroup{sources: sources}
	request := group.buildRequest(resolver.Background, 0)
	request.Kind = wire.KindPieceRequest
	for range taskCount {
		group.tasks = append(group.tasks, resolver.Fetch(c.client.resolver, request))
	}
	return group
}

// requireSyncOnASlowLink fetches from sourceCount of peerCount peers, within twice the time that the link needs.
func requireSyncOnASlowLink(t *testing.T, peerCount, sourceCount int) {
	const taskCount, linkBytesPerSecond = 200, 2 * itemBytes
	c := newCluster(t, peerCount, resolver.Background)
	c.linkBytesPerSecond = linkBytesPerSecond
	c.Filter = func(message *looptest.Message) bool {
		if message.To == c.client.Peer && c.filterMessage(message) {
			c.Schedule(message.Delay, func() { c.client.ReceivedBytes += uint64(len(message.Payload)) })
		}
		return true
	}
	c.requireComplete(c.startSync(taskCount, c.servers[:sourceCount]), 2*taskCount*itemBytes/linkBytesPerSecond*time.Second)
}

func TestSyncFromOnePeerCompletesOnASlowLink(t *testing.T) { requireSyncOnASlowLink(t, 1, 1) }

func TestSyncFromThreePeersCompletesOnASlowLink(t *testing.T) { requireSyncOnASlowLink(t, 3, 3) }

func TestSyncBesideAnIdlePeerCompletesOnASlowLink(t *testing.T) { requireSyncOnASlowLink(t, 4, 3) }

func TestSyncFromSixteenPeersCompletesOnASlowLink(t *testing.T) { requireSyncOnASlowLink(t, 16, 16) }

func TestSyncFromFortyPeersCompletesOnASlowLink(t *testing.T) { requireSyncOnASlowLink(t, 50, 40) }

// Each response needs longer than ResponseTimeout, so only late ones can complete the fetches.
func TestSyncAcceptsLateResponses(t *testing.T) {
	c := newCluster(t, 2, resolver.Background)
	c.Filter = func(message *looptest.Message) bool {
		if message.To == c.client.Peer {
			message.Delay = defaults.ResponseTimeout + slot
		}
		return true
	}
	c.requireComplete(c.startSync(4, c.servers), 2*defaults.ResponseTimeout)
}

// One source delays its responses and one sends none. Neither may throttle the requests to the third.
func TestSlowSourceDoesNotThrottleOthers(t *testing.T) {
	c := newCluster(t, 3, resolver.Background)
	c.Filter = func(message *looptest.Message) bool {
		if message.From == c.servers[0].Peer {
			message.Delay = 3 * slot
		}
		return message.From != c.servers[1].Peer
	}
	c.requireComplete(c.startSync(1, c.servers[:1]), 4*slot)
	c.requireComplete(c.fetchPieces(200, c.servers), 2*slot)
}

// requireSyncAfterALateResponse makes the only source slow with one late response, and then delays each by latency.
func requireSyncAfterALateResponse(t *testing.T, roundTrip, latency time.Duration, taskCount int, timeout time.Duration) {
	c, delay := newCluster(t, 1, resolver.Background), 3*slot
	c.client.RemoteRoundTrips[c.servers[0].Peer.Node] = roundTrip
	c.Filter = func(message *looptest.Message) bool {
		if message.To == c.client.Peer {
			message.Delay = delay
		}
		return true
	}
	c.requireComplete(c.startSync(1, c.servers), 4*slot)
	delay = latency
	c.requireComplete(c.fetchPieces(taskCount, c.servers), timeout)
}

// The round trip exceeds BackgroundHedgeDelay. One request at a time would need 100 slots.
func TestThrottlingOfADistantSourceEnds(t *testing.T) {
	requireSyncAfterALateResponse(t, slot/2, slot/2, 200, 20*slot)
}

// The source stays slow. One request per MaxBackoff would need 40 slots.
func TestSlowSourceGetsTheNextRequestWhenItResponds(t *testing.T) {
	requireSyncAfterALateResponse(t, 0, slot/2, 40, 22*slot)
}

// The only source needs 2 ms for each response, and pauses for a fifth of each slot, as if it voted.
func TestSyncUsesABusySourceFullyWithoutRefusals(t *testing.T) {
	const taskCount, serviceTime = 4000, 2 * time.Millisecond
	c := newCluster(t, 1, resolver.Background)
	server, requestCount := c.servers[0], 0
	resolver.Serve(server.resolver, resolver.Service[resolver.Encoded]{
		Kind: wire.KindPieceRequest, Class: resolver.Background,
		MaxQueuedPerNode: defaults.MaxQueuedPieces, BacklogWait: defaults.MaxSyncServerWait,
		Handle: func(_ wire.Peer, _ *resolver.Encoded, respond func(codec.Value)) {
			c.Schedule(max(slot/5-c.Elapsed()%slot, serviceTime), func() { respond(validItem) })
		},
	})
	c.Filter = func(message *looptest.Message) bool {
		if message.Kind == wire.KindPieceRequest {
			requestCount++
		}
		return true
	}
	c.requireComplete(c.fetchPieces(taskCount, c.servers), taskCount*serviceTime*3/2)
	if requestCount != taskCount {
		t.Errorf("%d requests were sent, expected %d", requestCount, taskCount)
	}
}

// The fetches are too few to give the first source a backlog, which would make the second preferable.
func TestSyncReturnsToASourceThatHasRefused(t *testing.T) {
	c := newCluster(t, 2, resolver.Background)
	c.client.FindDelivery(c.servers[1].Peer).RecordFailure(c.Elapsed(), defaults.HedgeDelay)
	c.RunFor(slot)
	requestCount := 0
	c.Filter = func(message *looptest.Message) bool {
		if message.To == c.servers[1].Peer {
			requestCount++
		}
		return true
	}
	if c.requireComplete(c.startSync(8, c.servers), slot); requestCount != 4 {
		t.Errorf("the source got %d of 8 requests, expected half", requestCount)
	}
}

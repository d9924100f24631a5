package resolver_test

import (
	"testing"
	"time"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/loop/looptest"
	"marlowe.example/marrow/internal/replica/resolver"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/testing/knownissue"
)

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
	for _, server := range c.servers {
		resolver.Serve(server.resolver, resolver.Service[resolver.Encoded]{
			Kind: wire.KindPieceRequest, Class: resolver.Background, MaxQueuedPerNode: 64,
			Handle: func(_ wire.Peer, _ *resolver.Encoded, respond func(codec.Value)) { respond(validItem) },
		})
	}
	group := &fetchGroup{sources: c.servers[:sourceCount]}
	request := group.buildRequest(resolver.Background, 0)
	request.Kind = wire.KindPieceRequest
	for range taskCount {
		group.tasks = append(group.tasks, resolver.Fetch(c.client.resolver, request))
	}
	c.requireComplete(group, 2*taskCount*itemBytes/linkBytesPerSecond*time.Second)
}

func TestSyncFromOnePeerCompletesOnASlowLink(t *testing.T) { requireSyncOnASlowLink(t, 1, 1) }

func TestSyncFromThreePeersCompletesOnASlowLink(t *testing.T) { requireSyncOnASlowLink(t, 3, 3) }

func TestSyncBesideAnIdlePeerCompletesOnASlowLink(t *testing.T) {
	knownissue.ExpectFailure(t, "A sync can stall on a very slow link", "fetches completed within", func(t *testing.T) {
		requireSyncOnASlowLink(t, 4, 3)
	})
}

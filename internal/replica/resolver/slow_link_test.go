package resolver_test

import (
	"fmt"
	"testing"
	"time"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/loop/looptest"
	"marlowe.example/marrow/internal/replica/resolver"
	"marlowe.example/marrow/internal/replica/wire"
)

func TestSyncOnASlowLinkSendsFewDuplicates(t *testing.T) {
	t.Parallel()
	const taskCount, linkBytesPerSecond = 200, 2 * itemBytes
	for _, serverCount := range []int{1, 3} {
		t.Run(fmt.Sprint(serverCount, " servers"), func(t *testing.T) {
			c := newCluster(t, serverCount, resolver.Background)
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
			group := &fetchGroup{sources: c.servers}
			request := group.buildRequest(resolver.Background, 0)
			request.Kind = wire.KindPieceRequest
			for range taskCount {
				group.tasks = append(group.tasks, resolver.Fetch(c.client.resolver, request))
			}
			c.requireComplete(group, 2*taskCount*itemBytes/linkBytesPerSecond*time.Second)
		})
	}
}

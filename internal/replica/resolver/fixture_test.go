package resolver_test

import (
	"fmt"
	"testing"
	"time"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/loop/looptest"
	"marlowe.example/marrow/internal/replica/resolver"
	"marlowe.example/marrow/internal/replica/resolver/resolvertest"
	"marlowe.example/marrow/internal/replica/tuning"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

const (
	slot      = 2 * time.Second
	itemBytes = 12 << 10
	testKind  = wire.KindCandidateRequest
)

var (
	testNetwork = testnet.New(testnet.Config{Slot: slot})
	defaults    = tuning.NewDefaults(slot).Fetch
	validItem   = new(make(resolver.Encoded, itemBytes))
)

type testNode struct {
	*resolvertest.Peers
	resolver *resolver.Resolver
	// response is what the node serves. It receives no request if isStalled.
	response     codec.Value
	isStalled    bool
	requestCount int
}

type cluster struct {
	*looptest.Network
	t       *testing.T
	client  *testNode
	servers []*testNode
	// linkBytesPerSecond, unless zero, is the rate of the client's inbound link.
	linkBytesPerSecond       int
	linkIdleAt, linkQueueing time.Duration
}

func newCluster(t *testing.T, serverCount int, servedClass resolver.Class) *cluster {
	t.Parallel()
	c := &cluster{Network: looptest.NewNetwork(1, testNetwork.Genesis, testNetwork.Scheme), t: t}
	for index := range serverCount {
		server := c.addNode(index)
		resolver.Serve(server.resolver, resolver.Service[resolver.Encoded]{
			Kind: testKind, Class: servedClass, MaxQueuedPerNode: 64,
			Handle: func(_ wire.Peer, _ *resolver.Encoded, respond func(codec.Value)) { respond(server.response) },
		})
		c.servers = append(c.servers, server)
	}
	c.client, c.Filter = c.addNode(serverCount), c.filterMessage
	return c
}

func (c *cluster) addNode(index int) *testNode {
	node := &testNode{response: validItem}
	node.resolver, node.Peers = resolvertest.New(c.AddNode(types.NodeID(index)))
	return node
}

func (c *cluster) filterMessage(message *looptest.Message) bool {
	if message.Kind == testKind {
		c.servers[message.To.Node].requestCount++
		return !c.servers[message.To.Node].isStalled
	}
	if c.linkBytesPerSecond > 0 {
		c.linkQueueing = max(c.linkIdleAt-c.Elapsed(), 0)
		transferTime := time.Duration(len(message.Payload)) * time.Second / time.Duration(c.linkBytesPerSecond)
		message.Delay = c.linkQueueing + transferTime
		c.linkIdleAt = c.Elapsed() + message.Delay
	}
	return true
}

// fetchGroup is a number of equal fetches.
type fetchGroup struct {
	sources        []*testNode
	tasks          []*resolver.Task
	completedCount int
}

func (g *fetchGroup) isComplete() bool { return g.completedCount == len(g.tasks) }

func (g *fetchGroup) buildRequest(class resolver.Class, origin types.NodeID) resolver.Request[resolver.Encoded] {
	return resolver.Request[resolver.Encoded]{
		Class: class, Origin: origin, SizeBytes: itemBytes, Kind: testKind, Message: new(resolver.Encoded),
		ListSources: func() (sources []wire.Peer) {
			for _, node := range g.sources {
				sources = append(sources, node.Peer)
			}
			return sources
		},
		Validate: func(_ wire.Peer, response *resolver.Encoded, finish func(error)) {
			if len(*response) != itemBytes {
				finish(fmt.Errorf("item has %d bytes, expected %d", len(*response), itemBytes))
				return
			}
			g.completedCount++
			finish(nil)
		},
	}
}

func (n *testNode) startFetches(
	count int, class resolver.Class, origin types.NodeID, sources ...*testNode,
) *fetchGroup {
	group := &fetchGroup{sources: sources}
	for range count {
		group.tasks = append(group.tasks, resolver.Fetch(n.resolver, group.buildRequest(class, origin)))
	}
	return group
}

func (c *cluster) requireComplete(group *fetchGroup, timeout time.Duration) {
	c.t.Helper()
	if !c.RunUntil(timeout, group.isComplete) {
		c.t.Fatalf("%d of %d fetches completed within %v", group.completedCount, len(group.tasks), timeout)
	}
}

func (c *cluster) requireRequestCounts(expected ...int) {
	c.t.Helper()
	for index, server := range c.servers {
		if server.requestCount != expected[index] {
			c.t.Fatalf("server %d got %d requests, expected %d", index, server.requestCount, expected[index])
		}
	}
}

func (c *cluster) countRequests() (requestCount int) {
	for _, server := range c.servers {
		requestCount += server.requestCount
	}
	return requestCount
}

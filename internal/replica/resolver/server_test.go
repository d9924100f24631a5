package resolver_test

import (
	"testing"
	"time"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/resolver"
	"marlowe.example/marrow/internal/replica/wire"
)

func TestPeersShareOneServingRateThatGrowsOnlyWithSpareCapacity(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		linkQueueing       time.Duration
		isSaturated        bool
		minRatio, maxRatio float64
	}{
		"full link": {2 * defaults.MaxLinkQueueing, false, 0.9, 1.1},
		"full core": {0, true, 0.9, 1.1},
		"idle":      {0, false, 8, 100},
	} {
		t.Run(name, func(t *testing.T) {
			const durationSeconds = 4
			c := newCluster(t, 1, resolver.Background)
			c.servers[0].LinkQueueing, c.servers[0].IsSaturated = test.linkQueueing, test.isSaturated
			var groups []*fetchGroup
			for index := range 5 {
				groups = append(groups, c.addNode(10+index).startFetches(400, resolver.Background, 0, c.servers...))
			}
			c.RunFor(durationSeconds * time.Second)
			for index, group := range groups {
				rate := group.completedCount * itemBytes * len(groups) / durationSeconds
				ratio := float64(rate) / float64(defaults.MinServedBytesPerSecond)
				if ratio < test.minRatio || ratio > test.maxRatio {
					t.Errorf("peer %d got %.2f times its share of the minimum rate, expected %+v", index, ratio, test)
				}
			}
		})
	}
}

func TestFloodingPeerDelaysAnotherByOneResponse(t *testing.T) {
	c := newCluster(t, 1, resolver.Background)
	server, flooder := c.servers[0], c.addNode(9).Context
	server.IsSaturated = true
	flooder.RunEvery(time.Millisecond, func() {
		loop.Call(flooder, server.Peer, testKind, new(resolver.Encoded), slot, func(*resolver.Envelope, error) {})
	})
	c.RunFor(slot)
	responseInterval := itemBytes * time.Second / time.Duration(defaults.MinServedBytesPerSecond)
	c.requireComplete(c.client.startFetches(1, resolver.Background, 0, server), 2*responseInterval+roundTrip)
}

func TestOnePeerCannotTakeTheWholeUrgentRate(t *testing.T) {
	const duration = 10 * slot
	c := newCluster(t, 1, resolver.Blocking)
	c.servers[0].LinkQueueing = 2 * defaults.MaxLinkQueueing
	group := c.client.startFetches(4000, resolver.Blocking, 0, c.servers...)
	c.RunFor(duration)
	limit := int((duration+slot).Seconds())*defaults.NodeRateFactor*defaults.MinServedBytesPerSecond/itemBytes + 1
	if group.completedCount > limit || group.completedCount < limit*9/10 {
		t.Fatalf("%d requests were served, expected almost %d", group.completedCount, limit)
	}
}

func TestManyPeersWithLargeResponsesDelayAnotherByOneResponse(t *testing.T) {
	const flooderCount, largeBytes = 8, 1 << 20
	c := newCluster(t, 1, resolver.Blocking)
	server, largeItem := c.servers[0], new(make(resolver.Encoded, largeBytes))
	server.IsSaturated = true
	resolver.Serve(server.resolver, resolver.Service[resolver.Encoded]{
		Kind: testKind, Class: resolver.Blocking, MaxQueuedPerNode: 1,
		Handle: func(_ wire.Peer, request *resolver.Encoded, respond func(codec.Value)) {
			respond([]codec.Value{validItem, largeItem}[len(*request)])
		},
	})
	for index := range flooderCount {
		flooder := c.addNode(10 + index).Context
		flooder.RunEvery(slot/20, func() {
			loop.Call(flooder, server.Peer, testKind, &resolver.Encoded{1}, slot, func(*resolver.Envelope, error) {})
		})
	}
	c.RunFor(4 * slot)
	interval := largeBytes * time.Second / time.Duration(defaults.UrgentRateFactor*defaults.MinServedBytesPerSecond)
	for range flooderCount {
		c.requireComplete(c.client.startFetches(1, resolver.Blocking, 0, server), 2*interval)
	}
}

func TestBulkRequestsDelayNoOthersAndExpireInTheQueue(t *testing.T) {
	c := newCluster(t, 1, resolver.Background)
	server, bulkCount := c.servers[0], 0
	resolver.Serve(server.resolver, resolver.Service[resolver.Encoded]{
		Kind: testKind, Class: resolver.Background, MaxQueuedPerNode: 8, MaxWait: 3 * slot,
		IsBulk: func(request *resolver.Encoded) bool { return len(*request) > 0 },
		Handle: func(_ wire.Peer, request *resolver.Encoded, respond func(codec.Value)) {
			delay := time.Duration(len(*request)) * 2 * slot
			bulkCount += len(*request)
			server.Context.After(delay, func() { respond(validItem) })
		},
	})
	for range 8 {
		loop.Call(c.client.Context, server.Peer, testKind, &resolver.Encoded{1}, slot, func(*resolver.Envelope, error) {})
	}
	c.requireComplete(c.client.startFetches(1, resolver.Background, 0, server), 2*roundTrip)
	if c.RunFor(20 * slot); bulkCount != 2 {
		t.Fatalf("%d bulk requests were handled, expected the 2 that waited for under 3 slots", bulkCount)
	}
}

// busyEnv adds the time that handlers have taken to the clock.
type busyEnv struct {
	loop.Env
	workTime time.Duration
}

func (e *busyEnv) Elapsed() time.Duration { return e.Env.Elapsed() + e.workTime }

func TestHandlersTakeABoundedShareOfTheLoop(t *testing.T) {
	c := newCluster(t, 1, resolver.Blocking)
	server, flooder := c.servers[0], c.addNode(9).Context
	env := &busyEnv{Env: server.Context.Env}
	server.Context.Env = env
	// The responses are small, so the limit on bytes does not slow them.
	resolver.Serve(server.resolver, resolver.Service[resolver.Encoded]{
		Kind: testKind, Class: resolver.Blocking, MaxQueuedPerNode: 64,
		Handle: func(_ wire.Peer, _ *resolver.Encoded, respond func(codec.Value)) {
			env.workTime += 20 * time.Millisecond
			respond(new(resolver.Encoded))
		},
	})
	flooder.RunEvery(5*time.Millisecond, func() {
		loop.Call(flooder, server.Peer, testKind, new(resolver.Encoded), slot, func(*resolver.Envelope, error) {})
	})
	c.RunFor(20 * slot)
	if share := env.workTime.Seconds() / env.Elapsed().Seconds(); share < 0.3 || share > 0.36 {
		t.Errorf("the handlers took %.2f of the loop's time, expected a third", share)
	}
}

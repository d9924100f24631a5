package resolver_test

import (
	"testing"
	"time"

	"marlowe.example/marrow/internal/replica/loop/looptest"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/resolver"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

const roundTrip = 2 * time.Millisecond

func TestResponsiveSourceAtOwnSiteIsAskedFirst(t *testing.T) {
	c := newCluster(t, 4, resolver.Blocking)
	c.client.RemoteRoundTrips[0], c.client.Healths[1], c.client.Healths[2] = slot/25, peers.Down, peers.Slow
	for range 10 {
		c.requireComplete(c.client.startFetches(1, resolver.Live, 0, c.servers...), roundTrip)
	}
	c.requireRequestCounts(0, 0, 0, 10)
}

func TestFetchSurvivesStalledRefusingAndInvalidSources(t *testing.T) {
	c := newCluster(t, 4, resolver.Blocking)
	c.servers[0].isStalled, c.servers[1].response, c.servers[2].response = true, nil, new(resolver.Encoded)
	c.client.RemoteRoundTrips[3] = roundTrip
	c.requireComplete(c.client.startFetches(1, resolver.Blocking, 0, c.servers...), defaults.HedgeDelay+4*roundTrip)
	c.requireRequestCounts(1, 1, 1, 1)
	for index, server := range c.servers {
		if isBlocked := c.client.Context.IsBlocked(server.Peer.Node); isBlocked != (index == 2) {
			t.Errorf("IsBlocked(%d) is %v", index, isBlocked)
		}
	}
	c.requireComplete(c.client.startFetches(1, resolver.Blocking, 0, c.servers...), 2*roundTrip)
}

func TestNewSourceIsAskedWithoutDelay(t *testing.T) {
	c := newCluster(t, 2, resolver.Blocking)
	c.servers[0].isStalled = true
	for sourceCount := range 2 {
		group := c.client.startFetches(1, resolver.Live, 0, c.servers[:sourceCount]...)
		c.RunFor(10*slot + slot/3)
		group.sources = c.servers[1-sourceCount:]
		group.tasks[0].RefreshSources()
		c.requireComplete(group, roundTrip)
	}
}

func TestOverdueResponseCompletesTheFetchOnce(t *testing.T) {
	c := newCluster(t, 2, resolver.Blocking)
	c.Latency = 2 * slot
	group := c.client.startFetches(1, resolver.Live, 0, c.servers...)
	c.requireComplete(group, 2*c.Latency)
	if c.RunFor(time.Minute); group.completedCount != 1 {
		t.Fatalf("the fetch completed %d times", group.completedCount)
	}
}

func TestCancelledFetchNeitherSendsNorValidates(t *testing.T) {
	c := newCluster(t, 1, resolver.Blocking)
	group := c.client.startFetches(2, resolver.Live, 0, c.servers...)
	group.tasks[0].Cancel()
	c.RunFor(roundTrip / 2)
	group.tasks[1].Cancel()
	if c.RunFor(time.Minute); group.completedCount != 0 {
		t.Fatalf("%d cancelled fetches completed", group.completedCount)
	}
	c.requireRequestCounts(1)
}

func TestFetchWithTimeoutAsksEachSourceOnce(t *testing.T) {
	c := newCluster(t, 2, resolver.Blocking)
	c.servers[0].response, c.servers[1].isStalled = nil, true
	for sourceCount, expected := range []time.Duration{0, roundTrip, 3 * slot} {
		var delays []time.Duration
		startTime := c.Elapsed()
		request := (&fetchGroup{sources: c.servers[:sourceCount]}).buildRequest(resolver.Live, 0)
		request.Timeout, request.OnFailure = 3*slot, func() { delays = append(delays, c.Elapsed()-startTime) }
		resolver.Fetch(c.client.resolver, request)
		if c.RunFor(time.Minute); len(delays) != 1 || delays[0] != expected {
			t.Errorf("fetch from %d sources failed after %v, expected %v", sourceCount, delays, expected)
		}
	}
	c.requireRequestCounts(2, 1)
}

func TestTimeoutAwaitsAValidationInProgress(t *testing.T) {
	const timeout, validationDuration = slot, 3 * slot
	c := newCluster(t, 2, resolver.Blocking)
	for _, verdict := range []error{nil, resolver.ErrUnusable} {
		var task *resolver.Task
		var validationCount, failureCount int
		request := (&fetchGroup{sources: c.servers}).buildRequest(resolver.Live, 0)
		request.Timeout, request.OnFailure = timeout, func() { failureCount++ }
		request.Validate = func(_ wire.Peer, _ *resolver.Encoded, finish func(error)) {
			c.client.Context.After(validationDuration, func() {
				if validationCount++; !task.IsRunning() {
					t.Errorf("verdict %v: the task ended during its validation", verdict)
				}
				finish(verdict)
			})
		}
		task = resolver.Fetch(c.client.resolver, request)
		c.RunFor(time.Minute)
		if hasFailed := failureCount == 1; task.IsRunning() || validationCount != 1 || hasFailed != (verdict != nil) {
			t.Errorf("verdict %v: IsRunning is %t after %d validations and %d failures",
				verdict, task.IsRunning(), validationCount, failureCount)
		}
	}
}

func TestOriginWithStalledSourcesIsBoundedAndDelaysNoOther(t *testing.T) {
	c := newCluster(t, 2, resolver.Blocking)
	c.servers[0].isStalled = true
	flood := c.client.startFetches(defaults.MaxTasksPerOrigin+1, resolver.Live, 7, c.servers[0])
	if flood.tasks[defaults.MaxTasksPerOrigin-1] == nil || flood.tasks[defaults.MaxTasksPerOrigin] != nil {
		t.Fatalf("the origin's limit is not %d tasks", defaults.MaxTasksPerOrigin)
	}
	c.RunFor(slot)
	c.requireComplete(c.client.startFetches(8, resolver.Live, 8, c.servers[1]), roundTrip)
}

func TestStalledOriginsThatCancelOrAlternateDelayNoOther(t *testing.T) {
	for name, origins := range map[string][]types.NodeID{"one origin": {1, 1, 1}, "six origins": {1, 2, 3, 4, 5, 6}} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 2, resolver.Blocking)
			c.servers[0].isStalled = true
			for _, origin := range origins {
				flood := c.client.startFetches(defaults.MaxTasksPerOrigin, resolver.Live, origin, c.servers[0])
				c.RunFor(time.Microsecond)
				for _, task := range flood.tasks {
					task.Cancel()
				}
			}
			c.requireComplete(c.client.startFetches(1, resolver.Live, 8, c.servers[1]), roundTrip)
		})
	}
}

func TestRetriesWithoutSuccessStayWithinTheFloor(t *testing.T) {
	const taskCount, slotCount = 500, 10
	c := newCluster(t, 8, resolver.Blocking)
	for _, server := range c.servers {
		server.isStalled = true
	}
	c.client.startFetches(taskCount, resolver.Blocking, 0, c.servers...)
	c.RunFor(slotCount * slot)
	retryCount, limit := c.countRequests()-taskCount, (slotCount+1)*defaults.RetryBytesPerSlot/itemBytes+1
	if retryCount > limit || retryCount < limit/2 {
		t.Fatalf("%d retries were sent, expected almost %d", retryCount, limit)
	}
}

func TestWindowFillsTheLinkWithAShortQueueAndNoDuplicate(t *testing.T) {
	const taskCount = 2000
	c := newCluster(t, 8, resolver.Blocking)
	c.linkBytesPerSecond = taskCount * itemBytes / 4
	group := c.client.startFetches(taskCount, resolver.Live, 0, c.servers...)
	if c.RunFor(3 * time.Second); c.linkQueueing > 2*defaults.TargetQueueing {
		t.Fatalf("the link's queue is %v, expected about %v", c.linkQueueing, defaults.TargetQueueing)
	}
	if c.requireComplete(group, 1100*time.Millisecond); c.countRequests() != taskCount {
		t.Fatalf("%d requests were sent, expected %d", c.countRequests(), taskCount)
	}
}

func TestWindowGrowsOnAPathWithHighLatency(t *testing.T) {
	c := newCluster(t, 16, resolver.Blocking)
	c.Latency = 40 * time.Millisecond
	for _, server := range c.servers {
		c.client.RemoteRoundTrips[server.Peer.Node] = 2 * c.Latency
	}
	// The minimum window would need 94 round trips.
	c.requireComplete(c.client.startFetches(2000, resolver.Live, 0, c.servers...), 25*2*c.Latency)
}

func TestClassesShareAFullLink(t *testing.T) {
	c := newCluster(t, 8, resolver.Blocking)
	c.linkBytesPerSecond = 400 * itemBytes
	background := c.client.startFetches(4000, resolver.Background, 0, c.servers...)
	live := c.client.startFetches(4000, resolver.Live, 0, c.servers...)
	if c.RunFor(5 * time.Second); background.completedCount < 150 || live.completedCount < 1600 {
		t.Fatalf("%d background and %d live fetches completed, expected a ratio near 1:%d",
			background.completedCount, live.completedCount, defaults.BackgroundDivisor)
	}
	last := background.tasks[len(background.tasks)-1]
	last.SetClass(resolver.Blocking)
	if c.RunFor(2 * defaults.TargetQueueing); last.IsRunning() {
		t.Fatal("the blocking fetch waited for more than the link's queue")
	}
}

func TestFetchesThatCannotSucceedDoNotStarveALiveFetch(t *testing.T) {
	for name, class := range map[string]resolver.Class{"blocking": resolver.Blocking, "live": resolver.Live} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 2, resolver.Blocking)
			limits := &c.client.Context.Tuning().Fetch
			limits.MinWindowBytes, limits.MaxWindowBytes = itemBytes, itemBytes
			silent := c.servers[0]
			c.Filter = func(message *looptest.Message) bool { return message.To != silent.Peer }
			c.client.startFetches(64, class, 0, silent)
			c.RunFor(time.Minute)
			live := c.client.startFetches(1, resolver.Live, 0, c.servers[1])
			if c.RunFor(2 * defaults.MaxBackoff); live.completedCount != 1 {
				t.Error("the live fetch waits behind the retries")
			}
		})
	}
}

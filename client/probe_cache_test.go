package client

import (
	"testing"
	"time"
)

func TestLateBlockPostponesTheNextProbeUnlessPeersAreAhead(t *testing.T) {
	const slot = 2 * time.Second
	for name, test := range map[string]struct {
		height, peerHeight uint64
		age                time.Duration
		isOverdue          bool
	}{
		"late_new_block":  {8, 8, 2 * slot, false},
		"no_new_block":    {7, 7, 2 * slot, true},
		"peers_are_ahead": {8, 9, 2 * slot, true},
		"old_new_block":   {8, 8, 3 * slot, true},
	} {
		cache, status := &probeCache{height: 7, probedAt: time.Now()}, &Status{Time: time.Now()}
		status.Finalized.Height, status.PeerHeight = test.height, test.peerHeight
		status.Finalized.BlockTime = status.Time.Add(-test.age)
		if remaining := cache.recordStatus(status, slot); (remaining <= 0) != test.isOverdue {
			t.Errorf("%s: the next block is overdue in %v, expected overdue: %t", name, remaining, test.isOverdue)
		}
	}
}

func TestStalledProbesSlowDownWhileStatusesQueue(t *testing.T) {
	const slot, ms = 2 * time.Second, time.Millisecond
	for name, test := range map[string]struct {
		latencies                 []time.Duration
		overdue, expectedInterval time.Duration
		expectedCount             int
	}{
		"distant_node":      {[]time.Duration{80 * ms, 80 * ms, 80 * ms}, slot / 4, slot / 8, maxComparedNodes},
		"one_lost_packet":   {[]time.Duration{ms, ms, 300 * ms}, 5 * slot, maxProbeInterval, 1},
		"queue_short_stall": {[]time.Duration{ms, 300 * ms, 300 * ms}, slot / 4, maxProbeInterval, 1},
		"queue_long_stall":  {[]time.Duration{ms, 300 * ms, 300 * ms}, 5 * slot, maxStalledProbeInterval, 1},
	} {
		var cache probeCache
		for _, latency := range test.latencies {
			cache.recordLatency(latency)
		}
		if count, interval := cache.planStalledProbe(test.overdue, slot); count != test.expectedCount || interval != test.expectedInterval {
			t.Errorf("%s: compares %d nodes per %v, expected %d per %v", name, count, interval, test.expectedCount, test.expectedInterval)
		}
	}
}

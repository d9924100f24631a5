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

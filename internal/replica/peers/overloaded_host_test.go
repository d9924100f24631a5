package peers_test

import (
	"testing"
	"time"

	"marlowe.example/marrow/internal/replica/peers/peerstest"
)

func TestWaitsForACoreAreNoDistance(t *testing.T) {
	network, nodes := peerstest.ConnectNodes(0, 1)
	table, peer := nodes[0].Table, nodes[1].Peer
	recordRoundTrips := func(milliseconds ...time.Duration) {
		for _, roundTrip := range milliseconds {
			table.Timing.RecordRoundTrip(table.FindRecord(peer), roundTrip*time.Millisecond, nodes[1].Now())
		}
		network.RunFor(slot / 4)
	}
	table.Timing.SetTransportRoundTrip(peer, 50*time.Microsecond)
	if recordRoundTrips(300, 150, 420); table.Sites.IsWideArea() || !table.Sites.IsSameSite(peer.Node) || !table.Timing.IsCongested() {
		t.Errorf("varying delays give a propagation of %v in a round trip of %v, expected only queueing",
			table.Timing.TypicalPropagation(), table.Timing.TypicalRoundTrip())
	}
	if recordRoundTrips(80, 81, 80); !table.Sites.IsWideArea() || table.Sites.IsSameSite(peer.Node) || table.Timing.IsCongested() {
		t.Errorf("a steady delay behind a proxy gives a propagation of %v, expected 80ms", table.Timing.TypicalPropagation())
	}
}

func TestOverloadedHostIsCongestedUntilItsThreadsAreIdle(t *testing.T) {
	network, nodes := peerstest.ConnectNodes(0, 1)
	var threadsPerCore float64
	nodes[0].Context.MonitorLag(func() float64 { return threadsPerCore })
	for _, step := range []struct {
		threadsPerCore float64
		duration       time.Duration
		isCongested    bool
	}{{3, slot, false}, {1000, slot / 4, true}, {0, slot, true}, {0, 2 * slot, false}} {
		threadsPerCore = step.threadsPerCore
		if network.RunFor(step.duration); nodes[0].Table.Timing.IsCongested() != step.isCongested {
			t.Errorf("after %+v, the lag is %v", step, nodes[0].Context.GetLag())
		}
	}
}

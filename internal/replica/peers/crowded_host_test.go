package peers

import (
	"slices"
	"testing"
	"time"

	"marlowe.example/marrow/internal/replica/loop/looptest"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func TestWaitsForACoreAreNoDistance(t *testing.T) {
	network, nodes := connectNodes(0, 1)
	table, peer := nodes[0].table, nodes[1].Peer
	recordRoundTrips := func(milliseconds ...time.Duration) {
		for _, roundTrip := range milliseconds {
			table.recordRoundTrip(table.find(peer), roundTrip*time.Millisecond, nodes[1].Now())
		}
		network.RunFor(slot / 4)
	}
	table.SetTransportRoundTrip(peer, 50*time.Microsecond)
	if recordRoundTrips(300, 150, 420); table.IsWideArea() || !table.IsSameSite(peer.Node) || !table.IsCongested() {
		t.Errorf("varying delays give a propagation of %v in a round trip of %v, expected only queueing",
			table.TypicalPropagation(), table.TypicalRoundTrip())
	}
	if recordRoundTrips(80, 81, 80); !table.IsWideArea() || table.IsSameSite(peer.Node) || table.IsCongested() {
		t.Errorf("a steady delay behind a proxy gives a propagation of %v, expected 80ms", table.TypicalPropagation())
	}
}

func TestCrowdedHostIsCongestedUntilItsThreadsAreIdle(t *testing.T) {
	network, nodes := connectNodes(0, 1)
	var threadsPerCore float64
	nodes[0].Context.MonitorLag(func() float64 { return threadsPerCore })
	for _, step := range []struct {
		threadsPerCore float64
		duration       time.Duration
		isCongested    bool
	}{{3, slot, false}, {1000, slot / 4, true}, {0, slot, true}, {0, 2 * slot, false}} {
		threadsPerCore = step.threadsPerCore
		if network.RunFor(step.duration); nodes[0].table.IsCongested() != step.isCongested {
			t.Errorf("after %+v, the lag is %v", step, nodes[0].Context.GetLag())
		}
	}
}

// Validator 0 completes one handshake per half slot, and its query lacks the remaining validators.
func TestCrowdedHostSearchesNoRelaysWhileItsDialsSucceed(t *testing.T) {
	const validatorCount, unreachableCount = 12, 2
	for name, test := range map[string]struct {
		threadsPerCore                  float64
		hasLostConnection, expectSearch bool
	}{
		"crowded":                        {1000, false, false},
		"crowded with a lost connection": {1000, true, true},
		"idle":                           {1, false, true},
	} {
		keys := testnet.New(testnet.Config{Slot: slot, Stakes: slices.Repeat([]uint64{1000}, validatorCount)})
		ids := SortByStake(keys.Genesis.ValidatorSet())
		network, nodes := connectInstances(keys, ids...)
		table, envelopeCount := nodes[0].table, 0
		for _, node := range nodes[1:] {
			table.Remove(node.Peer)
		}
		if table.router.search.everConnected = nil; test.hasLostConnection {
			table.router.search.everConnected = types.NewBitmap(validatorCount - 1)
		}
		network.Filter = func(m *looptest.Message) bool {
			if m.Kind == wire.KindEnvelope {
				envelopeCount++
			}
			return true
		}
		nodes[0].Context.MonitorLag(func() float64 { return test.threadsPerCore })
		connectAndSearch := func(index int) {
			table.Add(nodes[index].Peer)
			network.RunFor(slot / 2)
			table.SearchRoutes(ids[index+1:])
		}
		for index := 1; index < validatorCount-unreachableCount; index++ {
			connectAndSearch(index)
		}
		if (envelopeCount > 0) != test.expectSearch {
			t.Errorf("%s: %d envelopes while dials succeeded, expected a search: %t", name, envelopeCount, test.expectSearch)
		}
		envelopeCount = 0
		for range 4 {
			connectAndSearch(validatorCount - unreachableCount - 1)
		}
		if envelopeCount == 0 {
			t.Errorf("%s: no search within 2 slots in which one validator only reconnected", name)
		}
	}
}

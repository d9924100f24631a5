package peers_test

import (
	"testing"
	"time"

	"marlowe.example/marrow/internal/replica/loop/looptest"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/peers/peerstest"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func TestAnswerMustMatchAnOpenProbe(t *testing.T) {
	network, nodes := peerstest.ConnectNodes(0, 1, 2)
	table := nodes[0].Table
	table.Probes.Probe(1)
	answeredNonce := table.FindPreferredRecord(1).GetOldestNonce()
	network.RunFor(slot)
	sentCount := 0
	network.Filter = func(m *looptest.Message) bool {
		if m.To.Node == 1 {
			sentCount++
		}
		return m.To.Node == 0
	}
	if table.Probes.Probe(1, 1, 2); sentCount != 1 {
		t.Errorf("validator 1 got %d probes at once, expected 1", sentCount)
	}
	otherNonce := table.FindPreferredRecord(2).GetOldestNonce()
	for _, echo := range []uint64{answeredNonce, otherNonce, uint64(network.Elapsed()) + 1} {
		nodes[1].Send(nodes[0].Peer, wire.KindPresence, nodes[1].Table.Claims.EncodePresence(0, echo))
	}
	network.RunFor(slot)
	peerstest.ExpectHealth(t, table, "forged answers", peers.Down)
}

func TestTypicalRoundTripFollowsMostOfTheStakeUpToItsCap(t *testing.T) {
	for name, test := range map[string]struct {
		instances, late []types.NodeID
		stakes          []uint64
		expected        time.Duration
	}{
		"instances of one key": {[]types.NodeID{0, 1, 2, 3, 3, 3, 3}, []types.NodeID{3}, []uint64{9, 9, 9, 9}, 0},
		"small validators":     {[]types.NodeID{0, 1, 2, 3}, []types.NodeID{2, 3}, []uint64{9, 9, 1, 1}, 0},
		"most stake":           {[]types.NodeID{0, 1, 2, 3}, []types.NodeID{1}, []uint64{9, 9, 1, 1}, slot / 2},
	} {
		network, nodes := peerstest.ConnectNodes(test.instances...)
		table := nodes[0].Table
		table.SetFinalized(0, testnet.New(testnet.Config{Stakes: test.stakes}).Genesis.ValidatorSet())
		for delay := time.Duration(0); delay < 2*slot; delay = delay*3/2 + slot/10 {
			network.Filter = func(m *looptest.Message) bool {
				if types.NewBitmap(test.late...).Has(m.From.Node) {
					m.Delay += delay
				}
				return true
			}
			for _, peer := range table.ListConnected() {
				table.Probes.SendProbe(table.FindRecord(peer))
			}
			network.RunFor(2 * slot)
		}
		if excess := table.Timing.TypicalRoundTrip() - 2*network.Latency; excess != test.expected {
			t.Errorf("%s: late answers added %v to the typical round trip, expected %v", name, excess, test.expected)
		}
	}
}

func TestSiteWithMostStakeSeesTheWideAreaNetwork(t *testing.T) {
	network, nodes := peerstest.ConnectNodes(0, 1, 2, 3)
	table := nodes[0].Table
	table.SetFinalized(0, testnet.New(testnet.Config{Stakes: []uint64{5, 55, 20, 20}}).Genesis.ValidatorSet())
	if probeWithDelays(network, table, map[types.NodeID]time.Duration{2: slot / 25, 3: slot / 25}); !table.Sites.IsWideArea() {
		t.Errorf("the typical propagation is %v, expected that between sites", table.Timing.TypicalPropagation())
	}
}

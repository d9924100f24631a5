package broadcast

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/loop/looptest"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/relay"
	"marlowe.example/marrow/internal/replica/resolver"
	"marlowe.example/marrow/internal/replica/schedule"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

const (
	testValidatorCount = 100
	testSegmentCount   = 10
	testView           = types.View(5)
)

type testNode struct {
	*looptest.Node
	broadcaster *StreamReceiver
	payloads    [][]byte
	batches     []SignedBatch
}

func (n *testNode) HasCapacity(types.NodeID, uint64) bool { return true }

func (n *testNode) AdmitBatch(batch SignedBatch, _ bool) bool {
	n.batches = append(n.batches, batch)
	return true
}

func (n *testNode) HandleArrival(types.View) {}

func (n *testNode) HandlePayload(_ wire.Peer, _ types.View, payload []byte) {
	n.payloads = append(n.payloads, payload)
}

// startValidators returns the leader of testView and the other validators.
func startValidators() (network *looptest.Network, leader *testNode, others []*testNode) {
	keys := testnet.New(testnet.Config{Stakes: slices.Repeat([]uint64{1000}, testValidatorCount)})
	registry := testnet.Must(ledger.New(keys.Genesis, keys.Scheme)).Registry()
	leaders := schedule.New(keys.DrawSeed, registry)
	turn := schedule.Turn{Schedule: leaders, View: testView, Leader: leaders.FindLeader(testView)}
	network = looptest.NewNetwork(1, keys.Genesis, keys.Scheme)
	for index := range types.NodeID(testValidatorCount) {
		others = append(others, &testNode{Node: network.AddNode(index)})
	}
	for index, node := range others {
		table := peers.NewTable(node.Context, node.Peer.Instance)
		relay.AttachRouter(node.Context, table, relay.Keys{
			Own: keys.TransportKeys[index], FindPublicKey: keys.FindTransportKey,
		})
		table.SetSelf(node.Peer.Node)
		table.SetFinalized(0, leaders.Set)
		table.SetRole(peers.RoleActive)
		for _, peer := range node.ListConnected() {
			table.Add(peer)
		}
		repairer := NewRepairer(New(node.Context, table, keys.TransportKeys[index]), resolver.New(node.Context, resolver.NewPeers(table), func() bool { return false }))
		NewBatchReceiver(repairer, node, nil).HandleRegistry(registry)
		node.broadcaster = NewStreamReceiver(repairer, node)
		node.broadcaster.HandleTurn(turn)
	}
	network.RunFor(keys.Genesis.SlotDuration() + time.Second)
	leader = others[turn.Leader]
	return network, leader, slices.Delete(others, int(turn.Leader), int(turn.Leader)+1)
}

func checkStreamArrives(t *testing.T, network *looptest.Network, leader *testNode, receivers []*testNode, timeout time.Duration) {
	t.Helper()
	var expected [][]byte
	for index := range byte(testSegmentCount) {
		expected = append(expected, bytes.Repeat([]byte{index}, 10_000))
		leader.broadcaster.PublishSegment(expected[index], ShapeBulk)
	}
	for _, node := range receivers {
		node.broadcaster.HandleSeal(leader.Peer, testView, Seal{SegmentCount: testSegmentCount})
	}
	network.RunFor(timeout)
	for _, node := range receivers {
		if !slices.EqualFunc(node.payloads, expected, bytes.Equal) {
			t.Fatalf("validator %d has %d of %d segments, or wrong ones", node.Peer.Node, len(node.payloads), len(expected))
		}
	}
}

func TestValidatorsReceiveFewCopies(t *testing.T) {
	for name, test := range map[string]struct {
		hopDelay  time.Duration
		maxCopies int
	}{"idle links": {time.Millisecond, 1}, "congested links": {200 * time.Millisecond, 3}} {
		t.Run(name, func(t *testing.T) {
			network, leader, others := startValidators()
			sentCount := 0
			network.Filter = func(message *looptest.Message) bool {
				if message.Kind == wire.KindSegment || message.Kind == wire.KindRepairResponse {
					message.Delay = test.hopDelay
					sentCount++
				}
				return true
			}
			checkStreamArrives(t, network, leader, others, 2*time.Second)
			if limit := test.maxCopies * testSegmentCount * len(others); sentCount > limit {
				t.Fatalf("%d segments were sent, expected at most %d", sentCount, limit)
			}
		})
	}
}

func TestRepairRoutesAroundSilentRelays(t *testing.T) {
	network, leader, others := startValidators()
	for _, node := range others[:30] {
		node.Stop()
	}
	checkStreamArrives(t, network, leader, others[30:], 500*time.Millisecond)
}

func TestAlteredSegmentIsRefusedAndRepaired(t *testing.T) {
	network, leader, others := startValidators()
	victim, isAltered := others[0], false
	network.Filter = func(message *looptest.Message) bool {
		if message.Kind == wire.KindSegment && message.To == victim.Peer && !isAltered {
			message.Payload, isAltered = append(slices.Clone(message.Payload), 1), true
		}
		return true
	}
	checkStreamArrives(t, network, leader, others, 500*time.Millisecond)
	if len(victim.DispatchErrors) != 1 {
		t.Fatalf("got errors %v, expected one", victim.DispatchErrors)
	}
}

func publishBatch(disseminator *testNode) Key {
	b := disseminator.broadcaster
	return b.PublishBatch(0, []*ledger.Batch{{Bytes: []byte("transactions")}}, ShapeBulk).Key
}

func checkBatchArrives(t *testing.T, network *looptest.Network, key Key, receivers []*testNode, timeout time.Duration) {
	t.Helper()
	for _, node := range receivers {
		node.broadcaster.Expect(testView, key, NeedOrdered)
	}
	network.RunFor(timeout)
	for _, node := range receivers {
		if len(node.batches) != 1 || node.batches[0].Key != key {
			t.Fatalf("validator %d has the batches %v, expected only that with key %x", node.Peer.Node, node.batches, key)
		}
	}
}

func TestBatchThatOnlyTheLeaderGotSpreadsWithOneCopyEach(t *testing.T) {
	network, leader, others := startValidators()
	sentCounts := map[wire.Peer]int{}
	network.Filter = func(message *looptest.Message) bool {
		if message.Kind == wire.KindBatch || message.Kind == wire.KindRepairResponse {
			sentCounts[message.From]++
			sentCounts[wire.Peer{}]++
		}
		return message.From != others[0].Peer || message.To == leader.Peer
	}
	checkBatchArrives(t, network, publishBatch(others[0]), others[1:], 50*time.Millisecond)
	if total, byLeader := sentCounts[wire.Peer{}]-sentCounts[others[0].Peer], sentCounts[leader.Peer]; total >= len(others) || byLeader > 3*leader.broadcaster.tuning.LeaderSampleCount {
		t.Fatalf("%d copies were sent, %d of them by the leader", total, byLeader)
	}
}

func TestAlteredBatchIsRefusedAndRepaired(t *testing.T) {
	network, _, others := startValidators()
	victim, isAltered := others[1], false
	network.Filter = func(message *looptest.Message) bool {
		if message.Kind == wire.KindBatch && message.To == victim.Peer && !isAltered {
			message.Payload, isAltered = append(slices.Clone(message.Payload), 1), true
		}
		return true
	}
	checkBatchArrives(t, network, publishBatch(others[0]), others[1:], 500*time.Millisecond)
	if len(victim.DispatchErrors) != 1 {
		t.Fatalf("got errors %v, expected one", victim.DispatchErrors)
	}
}

func TestOnlyTheLeaderCanSignASegment(t *testing.T) {
	network, leader, others := startValidators()
	forger, victim := others[0].broadcaster, others[1]
	forger.turn.Leader = others[0].Peer.Node
	forger.PublishSegment([]byte("signed by another validator"), ShapeDirect)
	unsigned := codec.Encode(&segment{view: testView, route: route{signer: leader.Peer.Node}, payload: []byte("unsigned")})
	others[0].Context.Send(victim.Peer, wire.KindSegment, unsigned)
	if network.RunFor(time.Second); len(victim.payloads) > 0 {
		t.Fatalf("validator has accepted the segments %q", victim.payloads)
	}
}

func TestRepairResumesAfterEveryPeersCopyWasLost(t *testing.T) {
	network, leader, others := startValidators()
	for _, node := range others[3:] {
		node.Stop()
	}
	victim := others[1]
	network.Filter = func(message *looptest.Message) bool {
		return (message.Kind != wire.KindBatch && message.Kind != wire.KindRepairResponse) || message.To != victim.Peer
	}
	key := publishBatch(others[0])
	victim.broadcaster.Expect(testView, key, NeedOrdered)
	network.RunFor(5 * time.Minute)
	network.Filter = nil
	for _, node := range append(others[:3], leader) {
		turn := node.broadcaster.turn
		turn.View++
		node.broadcaster.HandleTurn(turn)
	}
	checkBatchArrives(t, network, key, []*testNode{victim}, time.Second)
}

// Two validators offer each batch first, and never serve it.
func TestStalledOfferersDelayOnlyTheFirstFetch(t *testing.T) {
	network, leader, others := startValidators()
	requireFetchesFromLastOfferer(t, network, leader, others[:3], 8, 2)
}

// The second offerer has just failed another request, so it does not count as stalled yet.
func TestSecondRequestSkipsAFailingOfferer(t *testing.T) {
	network, leader, others := startValidators()
	leader.broadcaster.peers.Deliveries.FindDelivery(others[1].Peer).RecordFailure(network.Elapsed(), leader.Context.Slot)
	requireFetchesFromLastOfferer(t, network, leader, others[:3], 4)
}

// requireFetchesFromLastOfferer has all offerers offer one batch per timeout, which only the last serves.
// Each of timeoutFactors is a multiple of the repair delay.
func requireFetchesFromLastOfferer(t *testing.T, network *looptest.Network, leader *testNode, offerers []*testNode, timeoutFactors ...int) {
	t.Helper()
	holder := offerers[len(offerers)-1]
	network.Filter = func(message *looptest.Message) bool {
		return message.Kind != wire.KindBatch && (message.Kind != wire.KindRepairRequest || message.To == holder.Peer)
	}
	repairDelay := leader.broadcaster.getRepairDelay()
	for index, factor := range timeoutFactors {
		timeout := time.Duration(factor) * repairDelay
		batch := holder.broadcaster.PublishBatch(0, []*ledger.Batch{{Bytes: []byte{byte(index)}}}, ShapeBulk)
		for deadline := network.Elapsed() + timeout; len(leader.batches) <= index; {
			if network.Elapsed() > deadline {
				t.Fatalf("the leader lacks batch %d after %v", index, timeout)
			}
			for _, offerer := range offerers {
				offerer.Context.Send(leader.Peer, wire.KindBatchReminder, codec.Encode(&keyList{batch.Key}))
				network.RunFor(repairDelay / 16)
			}
		}
		network.RunFor(leader.Context.Slot)
	}
}

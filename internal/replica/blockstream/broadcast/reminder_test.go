package broadcast

import (
	"testing"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/loop/looptest"
	"marlowe.example/marrow/internal/replica/wire"
)

func TestReminderLeavesAnOriginWithOpenRemindersOfTheLastView(t *testing.T) {
	network, leader, others := startValidators()
	faulty, correct, repairer := others[0], others[1], leader.broadcaster.Repairer
	remindLeader := func(sender *testNode, keys ...Key) {
		sender.Send(leader.Peer, wire.KindBatchReminder, codec.Encode(new(keyList(keys))))
		network.RunFor(2 * network.Latency)
	}
	remindLeader(faulty, Key{1}, Key{2}, Key{3})
	turn := repairer.turn
	turn.View++
	leader.broadcaster.HandleTurn(turn)
	remindLeader(faulty, Key{4})
	remindLeader(correct, Key{4})
	if origin := repairer.missing[Key{4}].origin; origin != correct.Peer.Node {
		t.Errorf("the batch waits in the queue of validator %d, expected %d", origin, correct.Peer.Node)
	}
}

func TestFalseRemindersDoNotDelayTheFetchOfAnotherValidatorsBatch(t *testing.T) {
	network, leader, others := startValidators()
	faulty, correct := others[0], others[1]
	network.Filter = func(message *looptest.Message) bool {
		return message.Kind != wire.KindBatch && message.To != faulty.Peer
	}
	falseKeys := make(keyList, maxListedKeys)
	for index := range falseKeys {
		falseKeys[index] = Key{1, byte(index), byte(index >> 8)}
	}
	faulty.Send(leader.Peer, wire.KindBatchReminder, codec.Encode(&falseKeys))
	network.RunFor(2 * network.Latency)
	correct.Send(leader.Peer, wire.KindBatchReminder, codec.Encode(&keyList{publishBatch(correct)}))
	if network.RunFor(8 * network.Latency); len(leader.batches) != 1 {
		t.Errorf("the leader has %d batches after four round trips, expected 1", len(leader.batches))
	}
}

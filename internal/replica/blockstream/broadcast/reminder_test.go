package broadcast

import (
	"testing"

	"marlowe.example/marrow/internal/base/codec"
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

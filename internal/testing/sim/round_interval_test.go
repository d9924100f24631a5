package sim

import (
	"testing"

	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/types"
)

// A standby receives no batches, so it cannot count the disseminators that are in use.
func TestStandbySuspendsNoCorrectDisseminatorWhileManyAreInUse(t *testing.T) {
	const correctCount, senderCount, slotCount, stepsPerSlot = 4, 8, 16, 4
	config := Config{Stakes: EqualStakes(correctCount)}
	for range senderCount {
		config.Byzantine.Add(types.NodeID(len(config.Stakes)))
		config.Stakes = append(config.Stakes, 1)
	}
	s := startScript(t, config)
	correct, senders, standby := s.Hosts[:correctCount], s.Hosts[correctCount:], s.AddHost(0)
	standby.Start()
	s.WaitForRole(peers.RoleStandby, standby)
	for step := range slotCount * stepsPerSlot {
		for _, sender := range senders {
			sender.publishBatchesTo(s.Registry().Set.Indexes(), sender.Height(), s.buildEmptyBatches(1)...)
		}
		standby.addTransaction(parseRequest(s.signRandomTransfers(1, false)))
		s.RunFor(Slot / stepsPerSlot)
		for _, h := range correct {
			if standby.Replica().Peers.Duties.IsSuspended(h.Node, peers.DutyDisseminate) {
				t.Fatalf("the standby has suspended %v in slot %d", h, step/stepsPerSlot)
			}
		}
	}
}

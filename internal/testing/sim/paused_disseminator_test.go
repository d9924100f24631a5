package sim

import (
	"fmt"
	"slices"
	"testing"

	"marlowe.example/marrow/internal/replica/blockstream/batchpool"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// Batches for a later height use their sender's window, but cause no reminder. So the sender
// appears to wait for the leader, which has not got them, while it drops all forwarded transactions.
func TestDisseminatorThatAppearsPausedDelaysTransfersByAtMostFourSlots(t *testing.T) {
	const chargedBatchBytes, maxWait = 4 << 10, 4 * Slot
	for _, faultyCount := range []int{1, 2} {
		t.Run(fmt.Sprint(faultyCount, " of 10 validators"), func(t *testing.T) {
			config := Config{Seed: *firstSeed, Stakes: EqualStakes(10)}
			config.Byzantine = listPreferredDisseminators(config, faultyCount)
			s := startScript(t, config)
			s.Drop(func(m *Message) bool { return m.Kind == wire.KindTransactions && m.To.isByzantine() })
			for _, faulty := range s.listHosts((*Host).isByzantine) {
				s.runOnEachView(faulty, func(view types.View) {
					recipients := s.drawNodes(1).Subtract(types.NewBitmap(s.FindLeader(view).Node))
					faulty.publishBatchesTo(recipients, faulty.Height()+1, s.buildEmptyBatches(batchpool.WindowBytes/2/chargedBatchBytes)...)
				})
			}
			s.RunFor(Slot / 8)
			var pending []*request
			for _, h := range s.listHosts((*Host).isCorrect) {
				pending = append(pending, parseRequest(s.SignTransfer(int(h.Node), 0, s.generateID(), 1, s.Registry().Slot)))
				h.addTransaction(pending[len(pending)-1])
			}
			submittedAt, transferCount := s.Elapsed(), len(pending)
			areAllSettled := func() bool {
				pending = slices.DeleteFunc(pending, func(submitted *request) bool { return s.history.outcomeHeights[submitted.id] != 0 })
				return len(pending) == 0
			}
			if !s.RunUntil(maxWait, areAllSettled) {
				lateCount := len(pending)
				s.WaitWithin(stepTimeout, "outcomes", areAllSettled)
				t.Errorf("%d of %d transfers waited for over 4 slots, and the last for %.1f", lateCount, transferCount, countSlots(s.Elapsed()-submittedAt))
			}
		})
	}
}

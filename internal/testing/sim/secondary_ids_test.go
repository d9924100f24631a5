package sim

import (
	"fmt"
	"testing"

	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func (s *Script) signExport(id, reference string) *request {
	transfer := types.Transfer{ID: id, From: testnet.NewAccount(1, 0), To: testnet.NewAccount(2, 1), Amount: 1}
	transfer.SecondaryIDs[0] = reference
	return parseRequest(s.SignTransfers(1, s.Registry().Slot, transfer))
}

// The cluster reports a second use of a secondary ID. Each is sent to all hosts at once under different IDs, and again
// in each slot while execution forgets it.
func TestSecondaryIDIsUsedOnceAcrossHostsAndAfterExecutionForgetsIt(t *testing.T) {
	t.Parallel()
	s := NewScript(t, Config{})
	const referenceCount = 4
	submitExports := func(round int) {
		for index, h := range s.Hosts {
			for reference := range referenceCount {
				h.submitRequest(
					s.signExport(
						fmt.Sprintf("export-%d-%d-%d", round, index, reference),
						fmt.Sprint("uetr-", reference),
					),
				)
			}
		}
	}
	s.WaitForBlocks(2, s.Hosts...)
	submitExports(0)
	s.WaitForBlocks(s.Genesis.CountSlots(s.Registry().Rules().IDRetention)-4, s.Hosts...)
	for round := 1; round <= 12; round++ {
		submitExports(round)
		// This one bypasses ingress.
		s.Hosts[0].addTransaction(s.signExport(fmt.Sprint("unchecked-", round), "uetr-0"))
		s.WaitForBlocks(1, s.Hosts...)
	}
	s.WaitForBlocks(4, s.Hosts...)
	if count := s.Counters["entry_"+string(types.EntryTransfer)]; count != referenceCount {
		t.Errorf("%d transfers have settled, expected %d", count, referenceCount)
	}
}

package sim

import (
	"fmt"
	"slices"
	"testing"

	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func TestRestartReplacesASnapshotThatACrashHasPrevented(t *testing.T) {
	const dueHeight, transactionCount, transferCount = 32, 17, 1000
	s := startScript(t, Config{})
	h := s.Hosts[0]
	for transaction := range transactionCount {
		transfers := make([]types.Transfer, transferCount)
		for index := range transfers {
			transfers[index] = types.Transfer{
				ID: fmt.Sprint(transaction, "-", index), Amount: 1,
				From: types.Account{Member: testnet.FormatMemberName(0)}, To: types.Account{Member: testnet.FormatMemberName(1)},
			}
		}
		h.addTransaction(parseRequest(s.SignTransfers(0, s.Registry().Slot, transfers...)))
		s.WaitForBlocks(1, h)
	}
	s.WaitForBlocks(dueHeight+4-s.Height(), s.Hosts...)
	testnet.Must(0, h.Replica().Store.DeleteSnapshot(dueHeight))
	for index, restarted := range s.Hosts[:2] {
		restarted.Kill()
		restarted.Start()
		expected := []uint64{restarted.Height() - 1}
		if index > 0 {
			expected = []uint64{dueHeight}
		}
		s.RunFor(Slot)
		if heights := restarted.Replica().Store.ListSnapshots(); !slices.Equal(heights, expected) {
			t.Errorf("%v has the snapshots %v, expected %v", restarted, heights, expected)
		}
	}
}

package sim

import (
	"testing"

	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// Any key of the member can use up IDs, also a stolen one.
func TestUsedIDsDoNotBlockAnActivation(t *testing.T) {
	s := NewScript(t, Config{})
	node := s.registerValidator(0, s.Genesis.MinDeposit)
	transfers := make([]types.Transfer, 100)
	for height := range transfers {
		id := types.NewActivation(node, uint64(height)).ID
		transfers[height] = types.Transfer{ID: id, From: testnet.NewAccount(0, 0), To: testnet.NewAccount(1, 0), Amount: 1}
	}
	s.submitTransaction(func(slot uint64) []byte { return s.SignTransfers(0, slot, transfers...) })
	s.WaitForBlocks(3, s.Hosts...)
	s.AddHost(node).Start()
	s.WaitWithin(20*Slot, "activation", func() bool { return s.Registry().Set.Find(node) != nil })
}

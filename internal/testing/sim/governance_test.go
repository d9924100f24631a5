package sim

import (
	"testing"

	"marlowe.example/marrow/types"
)

func TestCooperativeKeyAloneCannotHaltTheNetwork(t *testing.T) {
	s := startScript(t, Config{Stakes: EqualStakes(4)})
	for _, deposit := range []uint64{1300, 1500, 1500} {
		s.AddHost(types.NodeID(len(s.Signers))) // The host never starts.
		for _, signed := range s.SignSponsoredValidator(s.Registry().Slot, deposit) {
			s.submitTransaction(func(uint64) []byte { return signed })
			s.RunFor(6 * Slot)
		}
	}
	height := s.Height()
	s.RunFor(100 * Slot)
	if totalStake := s.Registry().Set.TotalStake(); s.Height() == height || totalStake != 5300 {
		t.Errorf("%d blocks in 100 slots, and the founders hold 4000 of %d stake, expected 5300", s.Height()-height, totalStake)
	}
}

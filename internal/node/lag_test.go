package node

import (
	"testing"

	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func TestLagNeedsAProofOrTheClaimsOfAThird(t *testing.T) {
	const stake, ownHeight = 1000_00, 10
	set := testnet.New(testnet.Config{Stakes: []uint64{stake, stake, stake, stake}}).Genesis.ValidatorSet()
	for name, test := range map[string]struct {
		heights      [4]uint64
		provenHeight uint64
		isLagging    bool
	}{
		"stall":                {heights: [4]uint64{10, 10}},
		"one false claim":      {heights: [4]uint64{10, 10, 1000}},
		"late block":           {heights: [4]uint64{10, 12, 12, 12}},
		"behind":               {heights: [4]uint64{10, 10, 60, 60}, isLagging: true},
		"recent proof":         {heights: [4]uint64{10, 10, 10, 10}, provenHeight: 11},
		"later proof":          {heights: [4]uint64{10, 10, 10, 10}, provenHeight: 60, isLagging: true},
		"claims above a proof": {heights: [4]uint64{10, 10, 60, 60}, provenHeight: 11, isLagging: true},
	} {
		getClaim := func(validator types.NodeID) uint64 { return test.heights[validator] }
		if actual := isLagging(ownHeight, test.provenHeight, set, getClaim); actual != test.isLagging {
			t.Errorf("%s: isLagging is %t, expected %t", name, actual, test.isLagging)
		}
	}
}

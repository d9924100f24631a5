package ledger_test

import (
	"math"
	"testing"

	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func TestGridlockResolutionSkipsAmountsWhoseSumCanOverflow(t *testing.T) {
	for excess, expected := range [][]types.Outcome{{settled, settled}, nil} {
		f := newOpenFixture(t)
		maxAmount := (math.MaxUint64 - testnet.Must(f.Genesis.SumSupply())) / uint64(types.MaxProtocolVersion().Rules().MaxGridlockPayments)
		cycle := []types.Transfer{f.newQueued("forth", 0, 1, maxAmount+uint64(excess)), f.newQueued("back", 1, 0, maxAmount+uint64(excess))}
		assertEqual(t, "later outcomes", f.assertItems(cycle, queued, queued), expected)
	}
}

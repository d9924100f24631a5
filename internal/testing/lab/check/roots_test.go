package check

import (
	"testing"

	"marlowe.example/marrow/types"
)

func TestOnlyLaterOutcomesMayExceedTheLimitOfABlock(t *testing.T) {
	const height, maxItemCount = 7, 100
	for _, closedCount := range []int{0, 5} {
		for excess := range 2 {
			c := &checker{history: &history{genesis: new(types.Genesis)}, verdicts: newVerdicts()}
			c.genesis.MaxBlockTransfers, c.closedCounts = maxItemCount, map[uint64]int{height: closedCount}
			c.checkOutcomeRoot(&types.Header{Height: height, OutcomeCount: uint32(maxItemCount + closedCount + excess)}, nil)
			if violations := c.receipts.result.Violations; len(violations) != excess {
				t.Errorf("%d later outcomes and %d items have the violations %q, expected %d", closedCount, maxItemCount+excess, violations, excess)
			}
		}
	}
}

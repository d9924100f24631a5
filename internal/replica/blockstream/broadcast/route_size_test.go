package broadcast

import (
	"slices"
	"testing"
	"time"

	"marlowe.example/marrow/types"
)

// A disseminator's window counts only transactions, and at least 4 KiB per batch.
func TestBatchWithAnOversizedRouteIsNotHeld(t *testing.T) {
	network, _, others := startValidators()
	others[0].broadcaster.sites = slices.Repeat(siteList{types.NewBitmap(types.MaxValidators - 1)}, maxSites)
	key := publishBatch(others[0])
	network.RunFor(time.Second)
	if item := others[1].broadcaster.held[key]; item != nil {
		t.Errorf("validator holds %d bytes for 12 bytes of transactions", len(item.encoded))
	}
}

package history

import (
	"testing"

	"marlowe.example/marrow/internal/base/interval"
)

func TestHistoryIsIncompleteWhileTheStoreLacksAnIndexedBlock(t *testing.T) {
	t.Parallel()
	n := newPrunedNode(t, nil)
	n.advanceTo(10)
	for _, missing := range []interval.Range{interval.New(5, 5), {}} {
		if n.store.missing = missing; n.GetStatus().IsComplete == missing.Contains(5) {
			t.Errorf("with the missing heights %v the status is %+v", missing, n.GetStatus())
		}
	}
}

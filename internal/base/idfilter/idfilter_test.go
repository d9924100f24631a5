package idfilter

import (
	"maps"
	"strconv"
	"testing"

	"marlowe.example/marrow/types"
)

func TestFindPendingYieldsEachPendingIDUntilItIsDeleted(t *testing.T) {
	for _, pendingCount := range []int{0, 1, 300} {
		var ids []types.IDDigest
		pending, expected, found := map[types.IDDigest]int{}, map[int]int{}, map[int]int{}
		for index := range 5000 {
			ids = append(ids, types.NewIDDigest("member", strconv.Itoa(index)))
			if index%7 == 0 && len(pending) < pendingCount {
				pending[ids[index]], expected[index] = -index, -index
			}
		}
		ids = append(ids, ids...)
		for index, value := range FindPending(pending, ids) {
			found[index] = value
			delete(pending, ids[index])
		}
		if !maps.Equal(found, expected) {
			t.Errorf("with %d pending IDs: found %v, expected %v", pendingCount, found, expected)
		}
	}
}

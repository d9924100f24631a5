package history

import (
	"testing"

	"marlowe.example/marrow/types"
)

func TestBlockLimitKeepsAllCandidatesOfTheLeadingIDs(t *testing.T) {
	for maxBlockCount, expected := range map[int][2]int{1: {2, 2}, 2: {4, 4}, 3: {4, 4}, 4: {6, 6}} {
		candidates := []candidate{{4, Position{Height: 8}}, {1, Position{Height: 5}}, {1, Position{Height: 6}}, {2, Position{Height: 5}}, {3, Position{Height: 6}}, {4, Position{Height: 9}}}
		ids, kept := applyBlockLimit(WithBlockLimit(t.Context(), maxBlockCount), make([]types.IDDigest, 6), candidates)
		if actual := [2]int{len(ids), len(kept)}; actual != expected {
			t.Errorf("a limit of %d blocks keeps %v IDs and candidates, expected %v", maxBlockCount, actual, expected)
		}
	}
}

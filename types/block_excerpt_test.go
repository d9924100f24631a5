package types_test

import (
	"crypto/sha256"
	"testing"

	"marlowe.example/marrow/types"
)

func TestExcerptMustMatchItsHeader(t *testing.T) {
	first, second, other := []byte("first"), []byte("second"), []byte("other")
	results := &types.Results{Rewards: []types.Posting{{Amount: 1}}}
	header := &types.Header{ResultsHash: results.Hash(), TransactionsHash: types.ExtendTransactionsHash(types.ExtendTransactionsHash(types.Hash{}, first), second)}
	for name, edit := range map[string]func(*types.BlockExcerpt){
		"unchanged":     func(*types.BlockExcerpt) {},
		"other results": func(e *types.BlockExcerpt) { e.Results = new(types.Results) },
		"other batch":   func(e *types.BlockExcerpt) { e.Batches[0] = other },
		"other hash":    func(e *types.BlockExcerpt) { e.Batches[0], e.BatchHashes[1] = other, sha256.Sum256(other) },
	} {
		excerpt := &types.BlockExcerpt{Results: results, BatchHashes: []types.Hash{sha256.Sum256(first), sha256.Sum256(second)}, Batches: [][]byte{second}}
		edit(excerpt)
		if err := excerpt.CheckParts(header); (err == nil) != (name == "unchanged") {
			t.Errorf("%s: error is %v", name, err)
		}
	}
}

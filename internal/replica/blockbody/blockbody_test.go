package blockbody

import (
	"crypto/sha256"
	"slices"
	"testing"
	"time"

	"marlowe.example/marrow/internal/replica/compression"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/internal/testing/testnet/testchain"
	"marlowe.example/marrow/types"
)

func TestOutlineMustMatchItsHeader(t *testing.T) {
	source := testchain.New(testnet.New(testnet.Config{}))
	first, second := source.SignTransfer(0, 1, "first", 1, 1), source.SignTransfer(0, 1, "second", 1, 1)
	block := source.AppendBlock(first, second).Block
	for name, edit := range map[string]func(*Outline){
		"nothing":      func(*Outline) {},
		"order":        func(o *Outline) { slices.Reverse(o.BatchHashes) },
		"no hashes":    func(o *Outline) { o.BatchHashes = nil },
		"inline batch": func(o *Outline) { o.Batches = block.Batches },
		"results":      func(o *Outline) { o.Results = types.Results{} },
		"votes":        func(o *Outline) { o.Votes.StrayVotes = make([]types.Aggregate, 1) },
	} {
		outline := NewOutline(block, 0)
		edit(&outline)
		if err := outline.CheckBody(); (err == nil) != (name == "nothing") {
			t.Errorf("%s: CheckBody returned %v", name, err)
		}
	}
}

func TestPieceMustBeAPrefixOfTheRequestedBatches(t *testing.T) {
	hashes := []types.Hash{sha256.Sum256([]byte("ab")), sha256.Sum256([]byte("c"))}
	for name, test := range map[string]struct {
		piece
		expectedCount int
	}{
		"all":           {piece{[]uint32{2, 1}, false, []byte("abc")}, 2},
		"prefix":        {piece{[]uint32{2}, false, []byte("ab")}, 1},
		"empty":         {piece{}, 0},
		"extra batch":   {piece{[]uint32{2, 1, 1}, false, []byte("abcd")}, 0},
		"other content": {piece{[]uint32{2, 1}, false, []byte("abd")}, 0},
		"short content": {piece{[]uint32{2, 1 << 31}, false, []byte("abc")}, 0},
		"padding":       {piece{[]uint32{2}, false, []byte("abc")}, 0},
		"invalid frame": {piece{[]uint32{2}, true, []byte("ab")}, 0},
	} {
		batches, err := test.extractBatches(compression.NewDictionary(nil), hashes)
		if len(batches) != test.expectedCount || (err == nil) != (test.expectedCount > 0) {
			t.Errorf("%s: %d batches and error %v, expected %d", name, len(batches), err, test.expectedCount)
		}
	}
}

func TestFloodOfEarlyBatchesDisplacesOnlyItsSenderAndExpires(t *testing.T) {
	const maxBytes, correctCount = 10_000, 3
	var early earlyBatches
	for index := range 100 {
		batch := earlyBatch{hash: types.Hash{byte(index)}, transactions: make([]byte, 1000), expiresAt: time.Second}
		early.addBatch(types.NodeID(min(index/correctCount, 1)), batch, maxBytes)
	}
	if early.sizeBytes > maxBytes || early.byHash[types.Hash{0}] == nil ||
		early.byHash[types.Hash{correctCount}] != nil {
		t.Errorf("%d bytes in %d batches are held, expected the correct and the newest ones",
			early.sizeBytes, len(early.byHash))
	}
	if early.removeExpired(time.Second); len(early.byHash) != 0 {
		t.Errorf("%d batches are held after their expiry", len(early.byHash))
	}
}

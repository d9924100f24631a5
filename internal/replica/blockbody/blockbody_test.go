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

func TestOnlyAnOutlineForExecutionOmitsLaterOutcomes(t *testing.T) {
	source := testchain.New(testnet.New(testnet.Config{}))
	hold := types.Transfer{ID: "hold", From: testnet.NewAccount(0, 0), To: testnet.NewAccount(1, 0), Amount: 1, Kind: types.ItemHold}
	hold.Deadline = types.NewDeadline(source.ComputeExpiry(1))
	accept := types.NewAccept(hold.To.Member, hold.From.Member, hold.ID, 1)
	block := source.AppendBlock(source.SignTransfers(0, 1, hold), source.SignTransfers(1, 1, accept)).Block
	for _, maxInlineBytes := range []int{0, block.CountBatchBytes()} {
		outline := NewOutline(block, maxInlineBytes).OmitLaterOutcomes()
		if len(outline.Results.Later) != 0 || len(block.Results.Later) != 1 {
			t.Fatalf("the outline has %d later outcomes and its block %d, expected 0 and 1", len(outline.Results.Later), len(block.Results.Later))
		}
		if executionErr, storageErr := outline.CheckForExecution(), outline.CheckBody(); executionErr != nil || storageErr == nil {
			t.Errorf("the errors are %v for execution and %v for storage, expected only the second", executionErr, storageErr)
		}
		if outline.Batches, outline.BatchHashes = block.Batches[:1], nil; outline.CheckForExecution() == nil {
			t.Error("an outline without results and without its last batch was accepted")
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
		early.byHash[types.Hash{correctCount}] == nil || early.byHash[types.Hash{99}] != nil {
		t.Errorf("%d bytes in %d batches are held, expected the correct and the oldest ones",
			early.sizeBytes, len(early.byHash))
	}
	batches, sizeBytes := make([][]byte, 2), early.sizeBytes
	if early.takeBatches([]types.Hash{{0}, {99}}, batches); batches[0] == nil || batches[1] != nil || early.sizeBytes >= sizeBytes {
		t.Errorf("%d of %d bytes remain after a download has taken the oldest batch", early.sizeBytes, sizeBytes)
	}
	if early.removeExpired(time.Second); len(early.byHash) != 0 {
		t.Errorf("%d batches are held after their expiry", len(early.byHash))
	}
}

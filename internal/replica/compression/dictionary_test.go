package compression

import (
	"bytes"
	"testing"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/testing/testnet"
)

func TestFrameOmitsKnownKeysAndHasABoundedSize(t *testing.T) {
	const memberCount, keyBytes = 32, 32
	network := testnet.New(testnet.Config{MemberCount: memberCount})
	dictionary := NewDictionary(testnet.Must(ledger.New(network.Genesis, network.Scheme)).Registry().Members)
	var transactions []byte
	for member := range memberCount {
		transactions = append(transactions, network.SignTransfer(member, (member+1)%memberCount, "id", 1, 1)...)
	}
	frame := dictionary.AppendFrame(nil, transactions)
	if limit := len(transactions) - memberCount*keyBytes; len(frame) > limit {
		t.Errorf("frame has %d bytes, expected at most %d", len(frame), limit)
	}
	if !bytes.Equal(testnet.Must(dictionary.DecompressFrame(frame)), transactions) {
		t.Error("decompressed transactions differ")
	}
	for sizeBytes, isValid := range map[int]bool{MaxBytes: true, MaxBytes + 1: false} {
		frame = dictionary.AppendFrame(nil, make([]byte, sizeBytes))
		if _, err := dictionary.DecompressFrame(frame); (err == nil) != isValid {
			t.Errorf("decompression of %d bytes has error %v", sizeBytes, err)
		}
	}
}

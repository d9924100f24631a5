package load

import (
	"crypto/ed25519"
	"testing"
	"time"

	"marlowe.example/marrow/types"
)

func newTestTransaction() *types.Transaction {
	transfer := types.Transfer{
		ID:   "0b0e6c1e-7a53-4c7f-9d0a-3f6f2f0c8b11",
		From: types.Account{Member: "member1"}, To: types.Account{Member: "member2"}, Amount: 1,
	}
	return &types.Transaction{Member: "member1", Expiry: time.Unix(100, 0), Transfers: []types.Transfer{transfer}}
}

func TestFastSignaturesAreDistinctAndValidForTheStandardLibrary(t *testing.T) {
	genesisHash, points := types.Hash{1}, map[[32]byte]bool{}
	for index := range 3 * noncesPerInversion {
		key := types.NewKeyFromSeed([32]byte{byte(index % 3)})
		encoded, err := newFastSigner(key, genesisHash).signTransaction(newTestTransaction())
		if err != nil {
			t.Fatal(err)
		}
		body, signature := encoded[:len(encoded)-ed25519.SignatureSize], encoded[len(encoded)-ed25519.SignatureSize:]
		message := append(types.BuildSigningPrefix(genesisHash), body...)
		if !ed25519.Verify(key.Public().(ed25519.PublicKey), message, signature) {
			t.Fatalf("signature %d is invalid", index)
		}
		if points[[32]byte(signature)] = true; len(points) != index+1 {
			t.Fatalf("signature %d repeats a nonce", index)
		}
	}
}

func BenchmarkFastSigner(b *testing.B) {
	signer, transaction := newFastSigner(types.NewKeyFromSeed([32]byte{}), types.Hash{}), newTestTransaction()
	for b.Loop() {
		if _, err := signer.signTransaction(transaction); err != nil {
			b.Fatal(err)
		}
	}
}

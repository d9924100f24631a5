package details

import (
	"testing"

	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func TestLabelIsPublicAndIsNoReader(t *testing.T) {
	key, label := testnet.Must(types.GenerateKey()), Label{1, 2, 3}
	readers := []types.PublicKey{key.PublicKey()}
	encrypter, keyring := testnet.Must(NewEncrypter(readers)), NewKeyring([]*types.PrivateKey{key}, nil)
	var labeled, unlabeled types.Transfer
	encrypter.EncryptDetails(&unlabeled, []byte("text"))
	transfers, isUsed := []types.Transfer{unlabeled}, map[types.Ciphertext]bool{}
	for useCount := range 512 {
		if encrypter.EncryptLabeledDetails(&labeled, []byte("text"), label); isUsed[labeled.Details] {
			t.Fatalf("use %d repeats a nonce", useCount)
		}
		if actual, isPresent := ReadLabel(labeled.Details); actual != label || !isPresent {
			t.Fatalf("use %d has the label %x, expected %x", useCount, actual, label)
		}
		transfers, isUsed[labeled.Details] = append(transfers, labeled), true
	}
	for _, transfer := range transfers {
		if plaintext := testnet.Must(keyring.DecryptDetails(&transfer)); string(plaintext) != "text" {
			t.Errorf("plaintext is %q, expected text", plaintext)
		}
		if !HasExactReaders(transfer.Details, readers) || HasExactReaders(transfer.Details, nil) {
			t.Errorf("details %x do not have exactly one reader", transfer.Details)
		}
	}
	for _, ciphertext := range []types.Ciphertext{"", unlabeled.Details, labeled.Details[:1+2*stanzaBytes], "\x00" + labeled.Details} {
		if _, isPresent := ReadLabel(ciphertext); isPresent {
			t.Errorf("details %x have a label, expected none", ciphertext)
		}
	}
}

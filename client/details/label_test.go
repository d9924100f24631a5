package details

import (
	"testing"

	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func TestLabeledDetailsNeverRepeatANonce(t *testing.T) {
	key, label := testnet.Must(types.GenerateKey()), Label{1, 2, 3}
	encrypter, keyring := testnet.Must(NewEncrypter([]types.PublicKey{key.PublicKey()})), NewKeyring([]*types.PrivateKey{key}, nil)
	isUsed := map[types.Ciphertext]bool{}
	for useCount := range 2 * maxLabelUses {
		transfer := types.Transfer{ID: "rent"}
		encrypter.EncryptLabeledDetails(&transfer, []byte("text"), label)
		if isUsed[transfer.Details] {
			t.Fatalf("use %d repeats a nonce", useCount)
		}
		isUsed[transfer.Details] = true
		if actual, _ := ReadLabel(transfer.Details); (actual == label) != (useCount < maxLabelUses) {
			t.Fatalf("use %d has the label %x", useCount, actual)
		}
		if plaintext := testnet.Must(keyring.DecryptDetails(&transfer)); string(plaintext) != "text" {
			t.Fatalf("plaintext is %q, expected text", plaintext)
		}
		if _, isPresent := ReadLabel(transfer.Details[:1+stanzaBytes]); isPresent {
			t.Fatal("truncated details have a label")
		}
	}
}

package details

import (
	"strings"
	"testing"

	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func TestLabelIsPublicAndIsNoReader(t *testing.T) {
	key := testnet.Must(types.GenerateKey())
	readers := []types.PublicKey{key.PublicKey()}
	var unlabeled types.Transfer
	testnet.Must(NewEncrypter(readers)).EncryptDetails(&unlabeled, []byte("text"))
	label := types.Ciphertext(labelHint + strings.Repeat("\x01", stanzaBytes-hintBytes))
	labeled := types.Transfer{Details: "\x02" + unlabeled.Details[1:1+stanzaBytes] + label + unlabeled.Details[1+stanzaBytes:]}
	if !HasLabel(labeled.Details) {
		t.Errorf("details %x have no label, expected one", labeled.Details)
	}
	for _, transfer := range []types.Transfer{unlabeled, labeled} {
		if plaintext := testnet.Must(NewKeyring([]*types.PrivateKey{key}, nil).DecryptDetails(&transfer)); string(plaintext) != "text" {
			t.Errorf("plaintext is %q, expected text", plaintext)
		}
		if !HasExactReaders(transfer.Details, readers) || HasExactReaders(transfer.Details, nil) {
			t.Errorf("details %x do not have exactly one reader", transfer.Details)
		}
	}
	for _, ciphertext := range []types.Ciphertext{"", unlabeled.Details, labeled.Details[:1+2*stanzaBytes], "\x00" + labeled.Details} {
		if HasLabel(ciphertext) {
			t.Errorf("details %x have a label, expected none", ciphertext)
		}
	}
}

func TestEncryptionRepeatsNoNonce(t *testing.T) {
	encrypter := testnet.Must(NewEncrypter([]types.PublicKey{testnet.Must(types.GenerateKey()).PublicKey()}))
	isUsed := map[types.Ciphertext]bool{}
	for useCount := range 512 {
		var transfer types.Transfer
		if encrypter.EncryptDetails(&transfer, []byte("text")); isUsed[transfer.Details] {
			t.Fatalf("use %d repeats a nonce", useCount)
		}
		isUsed[transfer.Details] = true
	}
}

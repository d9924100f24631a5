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
	var labeled, repeated, unlabeled types.Transfer
	encrypter.EncryptLabeledDetails(&labeled, []byte("text"), label)
	encrypter.EncryptLabeledDetails(&repeated, []byte("text"), label)
	encrypter.EncryptDetails(&unlabeled, []byte("text"))
	if labeled.Details == repeated.Details {
		t.Error("two uses of a label repeat a nonce")
	}
	if actual, isPresent := ReadLabel(labeled.Details); actual != label || !isPresent {
		t.Errorf("label is %x, expected %x", actual, label)
	}
	for _, transfer := range []types.Transfer{labeled, unlabeled} {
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

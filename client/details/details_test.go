package details

import (
	"crypto/ecdh"
	"encoding/hex"
	"errors"
	"os"
	"regexp"
	"strings"
	"testing"

	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

const testPlaintext = "\x07Rent\x00\x40Ann Birch\x00"

func newKey(firstSeedByte byte) *types.PrivateKey {
	return types.NewKeyFromSeed([32]byte{firstSeedByte})
}

// newTransfer returns a transfer whose details are encrypted to the keys 1 to readerCount.
func newTransfer(readerCount byte, plaintext []byte) types.Transfer {
	transfer := types.Transfer{
		ID: "rent-1", From: types.Account{Member: "acme"}, To: types.Account{Member: "birch", Number: 3},
		Amount: 1250, Memo: "#5f0c21d9",
	}
	var readers []types.PublicKey
	for index := range readerCount {
		readers = append(readers, newKey(index+1).PublicKey())
	}
	testnet.Must(NewEncrypter(readers)).EncryptDetails(&transfer, plaintext)
	return transfer
}

func requireDecryption(t *testing.T, keyring *Keyring, transfer types.Transfer, expected error) {
	t.Helper()
	plaintext, err := keyring.DecryptDetails(&transfer)
	if !errors.Is(err, expected) || (err == nil && string(plaintext) != testPlaintext) {
		t.Errorf("plaintext is %q with error %v, expected error %v", plaintext, err, expected)
	}
}

func newKeyring(firstSeedByte byte, handovers ...types.Ciphertext) *Keyring {
	return NewKeyring([]*types.PrivateKey{newKey(firstSeedByte)}, handovers)
}

func TestOnlyReadersDecryptAndOnlyForTheSameTransfer(t *testing.T) {
	transfer := newTransfer(2, []byte(testPlaintext))
	requireDecryption(t, newKeyring(1), transfer, nil)
	requireDecryption(t, newKeyring(2), transfer, nil)
	requireDecryption(t, newKeyring(3), transfer, ErrNoKey)
	relabeled, thirdKey := transfer, newKey(3).PublicKey()
	relabeled.Details = "\x02" + types.Ciphertext(thirdKey[:hintBytes]) + transfer.Details[1+hintBytes:]
	requireDecryption(t, newKeyring(3), relabeled, ErrUndecryptable)
	for _, edit := range []func(*types.Transfer){
		func(other *types.Transfer) { other.ID += "0" },
		func(other *types.Transfer) { other.From.Member = "cedar" },
		func(other *types.Transfer) { other.To.Number++ },
		func(other *types.Transfer) { other.Amount++ },
	} {
		other := transfer
		edit(&other)
		requireDecryption(t, newKeyring(1), other, ErrUndecryptable)
	}
	for keyring := newKeyring(1); transfer.Details != ""; {
		transfer.Details = transfer.Details[:len(transfer.Details)-1]
		if _, err := keyring.DecryptDetails(&transfer); err == nil {
			t.Errorf("a prefix of %d bytes was decrypted", len(transfer.Details))
		}
	}
}

func TestHandoversRecoverOnlyEarlierKeys(t *testing.T) {
	transfer := newTransfer(1, []byte(testPlaintext))
	var handovers []types.Ciphertext
	for _, change := range [][2]byte{{9, 1}, {1, 2}, {2, 3}} {
		handovers = append(handovers, testnet.Must(NewKeyHandover(newKey(change[0]), newKey(change[1]))))
	}
	requireDecryption(t, newKeyring(3, append(handovers, "", "malformed")...), transfer, nil)
	requireDecryption(t, newKeyring(9, handovers...), transfer, ErrNoKey)
}

func TestLargestDetailsAreValid(t *testing.T) {
	transfer := newTransfer(maxReaders, make([]byte, MaxPlaintextBytes))
	if err := transfer.Validate(); err != nil {
		t.Error(err)
	}
}

func TestDocumentedVector(t *testing.T) {
	document := testnet.Must(os.ReadFile("../../docs/formats-details.md"))
	readVector := func(name string) types.Ciphertext {
		match := regexp.MustCompile(`(?m)^` + name + ` = ([0-9a-f]+)$`).FindSubmatch(document)
		return types.Ciphertext(testnet.Must(hex.DecodeString(string(match[1]))))
	}
	transfer, handover := newTransfer(1, nil), testnet.Must(NewKeyHandover(newKey(1), newKey(3)))
	transfer.Details = readVector("encrypted_details")
	if handover != readVector("key_handover") || readVector("details_plaintext") != testPlaintext ||
		readVector("associated_data") != types.Ciphertext(buildAssociatedData(&transfer)) {
		t.Error("key_handover, details_plaintext or associated_data differs from the documented value")
	}
	requireDecryption(t, newKeyring(2), transfer, nil)
	requireDecryption(t, newKeyring(3, handover), transfer, nil)
}

// failingExchanger is a hardware key that returns failure unless that is nil.
type failingExchanger struct {
	*ecdh.PrivateKey
	failure error
}

func (e *failingExchanger) ECDH(remote *ecdh.PublicKey) ([]byte, error) {
	if e.failure != nil {
		return nil, e.failure
	}
	return e.PrivateKey.ECDH(remote)
}

func TestFailureOfAHardwareKeyDiffersFromMalformedDetails(t *testing.T) {
	exchanger := &failingExchanger{testnet.Must(ecdh.X25519().GenerateKey(nil)), errors.New("the token is absent")}
	key := testnet.Must(NewKey(exchanger))
	keyring, transfer := NewKeyringWithKeys([]*Key{key}, []types.Ciphertext{"handover"}), &types.Transfer{ID: "rent"}
	testnet.Must(NewEncrypter([]types.PublicKey{key.PublicKey()})).EncryptDetails(transfer, []byte("text"))
	if _, err := keyring.DecryptDetails(transfer); !errors.Is(err, ErrKeyUnavailable) {
		t.Errorf("error is %v, expected ErrKeyUnavailable", err)
	}
	// A token refuses such points, so a payer could otherwise stop every reader that retries.
	const pointOffset = 9
	for _, point := range []string{strings.Repeat("\x00", 32), "\x02" + strings.Repeat("\x00", 31), strings.Repeat("\xff", 32)} {
		malformed := *transfer
		malformed.Details = transfer.Details[:pointOffset] + types.Ciphertext(point) + transfer.Details[pointOffset+len(point):]
		if _, err := keyring.DecryptDetails(&malformed); !errors.Is(err, ErrUndecryptable) {
			t.Errorf("the point %x gives the error %v, expected ErrUndecryptable", point, err)
		}
	}
	exchanger.failure = nil
	if plaintext, err := keyring.DecryptDetails(transfer); string(plaintext) != "text" {
		t.Errorf("the plaintext is %q and the error %v", plaintext, err)
	}
}

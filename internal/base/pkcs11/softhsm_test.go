package pkcs11_test

import (
	"bytes"
	"crypto"
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"

	"marlowe.example/marrow/internal/base/pkcs11"
	"marlowe.example/marrow/internal/testing/softhsm"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func openSigner(t testing.TB, uri string) (*pkcs11.Key, *pkcs11.Signer) {
	key, err := pkcs11.OpenKey(uri, nil)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(key.Close)
	return key, testnet.Must(pkcs11.NewSigner(key))
}

// checkSignature verifies with the standard library, which the signer does not use.
func checkSignature(signer crypto.Signer, message []byte) error {
	signature, err := signer.Sign(nil, message, crypto.Hash(0))
	if err == nil && !ed25519.Verify(signer.Public().(ed25519.PublicKey), message, signature) {
		return errors.New("the signer has returned an invalid signature")
	}
	return err
}

func requireError(t *testing.T, err error, expectedText string) {
	t.Helper()
	if (err == nil) != (expectedText == "") || !strings.Contains(fmt.Sprint(err), expectedText) {
		t.Fatalf("error is %v, expected %q", err, expectedText)
	}
}

func TestTokenSignsConcurrentlyAndSurvivesACrashOfItsHelper(t *testing.T) {
	t.Parallel()
	key, signer := openSigner(t, softhsm.NewToken(t).GenerateKey("signing", pkcs11.CurveEd25519))
	_, processID := key.GetHelperArguments()
	var workers sync.WaitGroup
	for worker := range 40 {
		workers.Go(func() {
			for index := range 10 {
				if worker == 0 && index == 2 {
					testnet.Must(0, testnet.Must(os.FindProcess(processID)).Kill())
				}
				if err := checkSignature(signer, fmt.Append(nil, worker, index)); err != nil {
					t.Error(err)
				}
			}
		})
	}
	workers.Wait()
	requireError(t, checkSignature(signer, make([]byte, types.MaxTransactionBytes)), "")
	key.Close()
	requireError(t, checkSignature(signer, []byte("message")), "closed")
}

func TestTokenThatReturnsWorksWithoutARestart(t *testing.T) {
	t.Parallel()
	token := softhsm.NewToken(t)
	key, signer := openSigner(t, token.GenerateKey("signing", pkcs11.CurveEd25519))
	for range 2 {
		token.Remove()
		key.SkipReconnectInterval()
		requireError(t, checkSignature(signer, []byte("message")), "0 tokens match")
		token.Insert()
		key.SkipReconnectInterval()
		requireError(t, checkSignature(signer, []byte("message")), "")
	}
}

func TestTokenDerivesTheSecretsOfX25519(t *testing.T) {
	t.Parallel()
	key := testnet.Must(pkcs11.OpenKey(softhsm.NewToken(t).GenerateKey("decryption", pkcs11.CurveX25519), nil))
	defer key.Close()
	_, err := pkcs11.NewSigner(key)
	requireError(t, err, "cannot sign")
	exchanger := testnet.Must(pkcs11.NewExchanger(key))
	// The count makes it likely that a key looks like DER, and that a secret starts or ends with a zero byte.
	for range 1000 {
		remote := testnet.Must(ecdh.X25519().GenerateKey(rand.Reader))
		if !bytes.Equal(testnet.Must(exchanger.ECDH(remote.PublicKey())), testnet.Must(remote.ECDH(exchanger.PublicKey()))) {
			t.Fatalf("the secret for the remote key %x is wrong", remote.Bytes())
		}
	}
}

func TestURISelectsExactlyOneKey(t *testing.T) {
	t.Parallel()
	token := softhsm.NewToken(t)
	softhsm.NewToken(t)
	token.GenerateKey("other", pkcs11.CurveEd25519)
	key, expected := openSigner(t, token.GenerateKey("my%20key;id=%01%FF", pkcs11.CurveEd25519))
	_, err := pkcs11.NewExchanger(key)
	requireError(t, err, "cannot decrypt")
	name, query := "pkcs11:token="+token.Label, "?module-name=softhsm2&pin-value="+softhsm.PIN
	for _, path := range []string{
		";id=%01%ff", ";object=my%20key;type=public",
		";id=%01%ff;manufacturer=SoftHSM%20project;model=SoftHSM%20v2;library-manufacturer=SoftHSM;" +
			"library-description=Implementation%20of%20PKCS11;slot-manufacturer=SoftHSM%20project",
	} {
		key, signer := openSigner(t, name+path+query)
		if arguments, _ := key.GetHelperArguments(); signer.PublicKey() != expected.PublicKey() || len(arguments) != 1 {
			t.Errorf("%s gives the key %v, and the helper has the arguments %q", path, signer.PublicKey(), arguments)
		}
	}
	for uri, expectedText := range map[string]string{
		name + query:                               "several private keys",
		name + ";object=absent" + query:            "no private key",
		name + ";serial=0" + query:                 "0 tokens match",
		"pkcs11:object=other" + query:              "tokens match, expected 1",
		name + "?module-name=softhsm2":             "no pin-source",
		name + "?module-name=softhsm2&pin-value=":  "not one line",
		name + "?module-name=absent":               "use module-path",
		name + "?module-path=libsofthsm2.so":       "not absolute",
		name + "?module-path=" + token.PINPath:     "load the module",
		name + "?module-name=softhsm2&pin-value=7": "has rejected the PIN",
	} {
		_, err := pkcs11.OpenKey(uri, nil)
		if requireError(t, err, expectedText); strings.Contains(err.Error(), softhsm.PIN) {
			t.Errorf("the error %q has the PIN", err)
		}
	}
	for _, label := range []string{"other", "new;id=%01%FF"} {
		_, err = pkcs11.GenerateKey(token.FormatURI(label), pkcs11.CurveX25519, nil)
		requireError(t, err, "never overwritten")
	}
}

// BenchmarkSign signs messages of a single transfer's size.
func BenchmarkSign(b *testing.B) {
	_, tokenSigner := openSigner(b, softhsm.NewToken(b).GenerateKey("signing", pkcs11.CurveEd25519))
	for name, signer := range map[string]crypto.Signer{"token": tokenSigner, "file": testnet.Must(types.GenerateKey())} {
		for _, callerCount := range []int{1, 32} {
			b.Run(fmt.Sprintf("%s/callers=%d", name, callerCount), func(b *testing.B) {
				var callers sync.WaitGroup
				for caller := range callerCount {
					callers.Go(func() {
						message := make([]byte, 200)
						for index := caller; index < b.N; index += callerCount {
							testnet.Must(signer.Sign(nil, fmt.Append(message, index), crypto.Hash(0)))
						}
					})
				}
				callers.Wait()
				b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "signatures/s")
			})
		}
	}
}

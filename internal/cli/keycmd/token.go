package keycmd

import (
	"errors"
	"fmt"

	"marlowe.example/marrow/client/details"
	"marlowe.example/marrow/internal/base/pkcs11"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/types"
)

// IsInToken reports whether signer came from a PKCS#11 URI. Such a key cannot decrypt details.
func IsInToken(signer types.Signer) bool {
	_, isInToken := signer.(*pkcs11.Signer)
	return isInToken
}

func promptPIN(label string) (string, error) {
	pin, err := home.PromptSecret(fmt.Sprintf("PIN of token %q", label))
	if errors.Is(err, home.ErrNoTerminal) {
		err = fmt.Errorf("%w: add pin-source=FILE to the URI's query", err)
	}
	return string(pin), err
}

// markPINError selects an exit code on which a service manager can stop its restarts, each of which costs an attempt.
func markPINError(err error) error {
	if errors.Is(err, pkcs11.ErrPIN) {
		return app.WithExitCode(app.ExitUsage, err)
	}
	return err
}

// openTokenKey passes the key of uri to convert. The key stays open until the process ends, unless that fails.
func openTokenKey[T any](uri string, convert func(*pkcs11.Key) (T, error)) (converted T, err error) {
	key, err := pkcs11.OpenKey(uri, promptPIN)
	if err != nil {
		return converted, markPINError(err)
	}
	if converted, err = convert(key); err != nil {
		key.Close()
	}
	return converted, err
}

func newTokenDecryptionKey(key *pkcs11.Key) (*details.Key, error) {
	exchanger, err := pkcs11.NewExchanger(key)
	if err != nil {
		return nil, err
	}
	return details.NewKey(exchanger)
}

// publicKeyInfo is the output of "keys show --json".
type publicKeyInfo struct {
	PublicKey   types.PublicKey `json:"public_key"`
	Scheme      string          `json:"scheme"`
	IsEncrypted bool            `json:"encrypted"`
}

// describeTokenKey closes key, after it has used it once: registering a public key that
// does not match its private key would lock the member out.
func describeTokenKey(key *pkcs11.Key) (publicKeyInfo, error) {
	defer key.Close()
	if key.Curve() == pkcs11.CurveX25519 {
		decryptionKey, err := newTokenDecryptionKey(key)
		if err != nil {
			return publicKeyInfo{}, err
		}
		return publicKeyInfo{decryptionKey.PublicKey(), home.SchemeX25519, true}, nil
	}
	signer, err := pkcs11.NewSigner(key)
	if err != nil {
		return publicKeyInfo{}, err
	}
	return publicKeyInfo{signer.PublicKey(), home.SchemeEd25519, true}, CheckSigner(signer)
}

// CheckSigner fails unless signer can sign for its public key. The test message is valid for nothing else.
func CheckSigner(signer types.Signer) error {
	_, err := types.SignMessage(signer, types.EncodeInDomain("key-check"))
	return err
}

func generateTokenKey(a *app.App, uri string, isForDecryption bool) error {
	curve := pkcs11.CurveEd25519
	if isForDecryption {
		curve = pkcs11.CurveX25519
	}
	key, err := pkcs11.GenerateKey(uri, curve, promptPIN)
	if err != nil {
		return markPINError(err)
	}
	a.PrintNote("Created %v. It cannot be exported, so back up the token as its vendor describes.", key)
	if !isForDecryption {
		a.PrintNote("It cannot decrypt payment details, so a member with it as owner or holder also needs a key from --decryption.")
	}
	info, err := describeTokenKey(key)
	if err != nil {
		return err
	}
	return printKeyInfo(a, info)
}

func printKeyInfo(a *app.App, info publicKeyInfo) error {
	return a.PrintResult(info, func() { a.PrintLine("%v", info.PublicKey) })
}

// Package keycmd has the commands and flags for keys.
package keycmd

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/internal/base/crypto/ed25519"
	"marlowe.example/marrow/internal/base/pkcs11"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/types"
)

func NewKeysCommand(a *app.App) *cobra.Command {
	return app.NewGroup("keys", "Create and inspect owner, payment, decryption and cooperative keys",
		newGenerateKeyCommand(a), newEncryptKeyCommand(a), NewCombineKeysCommand(a),
		newShowKeyCommand(a))
}

func newShowKeyCommand(a *app.App) *cobra.Command {
	const summary = "Print the public key of a key file or a PKCS#11 URI, or for --node-keys those of a node's home"
	return a.NewCommand("show PATH", summary, func(_ context.Context, arguments []string) error {
		if info, err := os.Stat(arguments[0]); err != nil || !info.IsDir() {
			return printPublicKey(a, arguments[0])
		}
		keys, err := app.ReadNodeKeys(arguments[0])
		if err != nil {
			return err
		}
		return a.PrintJSON(keys)
	})
}

func newGenerateKeyCommand(a *app.App) *cobra.Command {
	var shouldEncrypt, isForDecryption bool
	const summary = "Create a key file that only you can read, or the key of a PKCS#11 URI, and print its public key"
	command := a.NewCommand("generate FILE", summary, func(_ context.Context, arguments []string) error {
		path := arguments[0]
		if pkcs11.IsURI(path) {
			if shouldEncrypt {
				return app.NewUsageError("--encrypt needs a file: the token's PIN protects its keys")
			}
			return generateTokenKey(a, path, isForDecryption)
		}
		passphrase, err := ReadNewPassphrase(shouldEncrypt)
		if err != nil {
			return err
		}
		generateKey := generateSigningKey
		if isForDecryption {
			generateKey = generateDecryptionKey
		}
		if err := generateKey(path, passphrase); err != nil {
			return explainExistingKey(path, err)
		}
		a.PrintNote("Created %s. Back it up, and share only its public key.", path)
		return printPublicKey(a, path)
	})
	AddEncryptFlag(command, &shouldEncrypt)
	command.Flags().BoolVar(&isForDecryption, "decryption", false, "create a key that reads payment details and cannot sign")
	return command
}

func generateSigningKey(path, passphrase string) error {
	key, err := types.GenerateKey()
	if err != nil {
		return err
	}
	return home.WriteSigningKey(path, key, passphrase)
}

func printPublicKey(a *app.App, path string) error {
	if pkcs11.IsURI(path) {
		info, err := openTokenKey(path, describeTokenKey)
		if err != nil {
			return err
		}
		return printKeyInfo(a, info)
	}
	file, err := home.ParseFile(path, home.ParseKeyFile)
	if err != nil {
		threshold, thresholdErr := ReadThresholdKey(path)
		if threshold == nil {
			return cmp.Or(thresholdErr, err)
		}
		return printThresholdKey(a, threshold)
	}
	return a.PrintResult(map[string]any{"public_key": file.PublicKey, "scheme": file.Scheme, "encrypted": file.SecretKey == ""}, func() {
		a.PrintLine("%s", file.PublicKey)
	})
}

func AddEncryptFlag(command *cobra.Command, shouldEncrypt *bool) {
	command.Flags().BoolVar(shouldEncrypt, "encrypt", false, "encrypt with a passphrase, from the terminal or the file $"+home.PassphraseFileVariable)
}

// ReadNewPassphrase asks twice, because a mistyped passphrase loses the key.
func ReadNewPassphrase(shouldEncrypt bool) (string, error) {
	if !shouldEncrypt {
		return "", nil
	}
	passphrase, err := home.ReadPassphrase("New passphrase")
	if err != nil {
		return "", err
	}
	repeated, err := home.ReadPassphrase("Repeat the passphrase")
	if err == nil && repeated != passphrase {
		err = errors.New("the two passphrases differ: nothing was created")
	}
	return passphrase, err
}

// ParsePublicKey accepts a public key in hexadecimal, a PKCS#11 URI, or the path of a file that
// holds one or is a key file.
func ParsePublicKey(text string) (types.PublicKey, error) {
	return parseKeyArgument(text, home.SchemeEd25519, decodePublicKeyFile)
}

// ParseSingleKey is ParsePublicKey for a key that must sign by itself.
func ParseSingleKey(text string) (types.PublicKey, error) {
	key, err := parseKeyArgument(text, home.SchemeEd25519, func(data []byte) (types.PublicKey, error) {
		if threshold, _ := parseThresholdKey(data); threshold != nil {
			return types.PublicKey{}, errors.New("a threshold key can only be an owner key")
		}
		return decodePublicKeyFile(data)
	})
	if err == nil && !ed25519.HasPrimeOrder(key) {
		err = fmt.Errorf("no private key has the public key %v: it is mistyped, or is a threshold key, which can only be an owner key", key)
	}
	return key, err
}

// parseKeyArgument refuses a key file or a token's key that has another scheme. A bare public key has none.
func parseKeyArgument(text, scheme string, decodeFile func([]byte) (types.PublicKey, error)) (key types.PublicKey, err error) {
	actualScheme := scheme
	if pkcs11.IsURI(text) {
		info, err := openTokenKey(text, describeTokenKey)
		if err != nil {
			return key, err
		}
		key, actualScheme = info.PublicKey, info.Scheme
	} else if key.UnmarshalText([]byte(text)) != nil {
		key, err = home.ParseFile(text, func(data []byte) (types.PublicKey, error) {
			if file, err := home.ParseKeyFile(data); err == nil {
				actualScheme = file.Scheme
			} else if threshold, _ := parseThresholdKey(data); threshold != nil {
				actualScheme = home.SchemeEd25519
			}
			return decodeFile(data)
		})
		if err != nil {
			return key, fmt.Errorf("expected 64 hexadecimal digits, a file with them, a key file or a PKCS#11 URI: %w", err)
		}
	}
	if actualScheme != scheme {
		return key, fmt.Errorf("key scheme is %q, expected %q: 'marrow keys generate' creates a signing key, "+
			"and with --decryption a decryption key", actualScheme, scheme)
	}
	return key, ed25519.ValidateKey(key)
}

func decodePublicKeyFile(data []byte) (key types.PublicKey, err error) {
	if threshold, err := parseThresholdKey(data); err != nil {
		return key, err
	} else if threshold != nil {
		return threshold.PublicKey(), nil
	}
	if file, err := home.ParseKeyFile(data); err == nil {
		data = []byte(file.PublicKey)
	}
	err = key.UnmarshalText(bytes.TrimSpace(data))
	return key, err
}

const publicKeySyntax = ": a public `KEY` in hexadecimal, or a file or PKCS#11 URI with it"

// AddPublicKeyFlag adds a required flag.
func AddPublicKeyFlag(command *cobra.Command, key *types.PublicKey, name, usage string) {
	command.Flags().Func(name, usage+publicKeySyntax, func(text string) (err error) {
		*key, err = ParsePublicKey(text)
		return err
	})
	app.RequireFlags(command, name)
}

func AddPublicKeysFlag(command *cobra.Command, keys *[]types.PublicKey, parseKey func(string) (types.PublicKey, error), name, usage string) {
	command.Flags().Func(name, usage+publicKeySyntax+" (repeatable)", func(text string) error {
		key, err := parseKey(text)
		*keys = append(*keys, key)
		return err
	})
}

func AddMemberFlags(command *cobra.Command, paymentKeys *[]types.PublicKey, accountCount *uint32) {
	AddPublicKeysFlag(command, paymentKeys, ParseSingleKey, "payment-key", "key that can sign only transfers")
	command.Flags().Uint32Var(accountCount, "accounts", 1, "`NUMBER` of accounts")
}

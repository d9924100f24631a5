package keycmd

import (
	"crypto/ecdh"
	"crypto/rand"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/client/details"
	"marlowe.example/marrow/internal/base/pkcs11"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/types"
)

// AddDecryptionKeysFlag adds the repeatable flag name, whose values are for ReadDecryptionKeys.
func AddDecryptionKeysFlag(command *cobra.Command, references *[]string, name, purpose string) {
	usage := "`FILE` or PKCS#11 URI with a decryption key, or an owner's or a holder's key file" + purpose + " " + app.RepeatableUsage
	command.Flags().Func(name, usage, func(text string) error {
		if pkcs11.IsURI(text) {
			*references = append(*references, text) // Its PIN may have a comma.
		} else if text != "" {
			*references = append(*references, strings.Split(text, ",")...)
		}
		return nil
	})
}

// ReadDecryptionKeys loads the keys for details.NewKeyringWithKeys. Each reference is a decryption key, as a file or
// a PKCS#11 URI, or the file of an owner's or a holder's key.
func ReadDecryptionKeys(references []string) (keys []*details.Key, err error) {
	for _, reference := range references {
		key, err := readDecryptionKey(reference)
		if err != nil {
			return nil, fmt.Errorf("key for decryption: %w", err)
		}
		keys = append(keys, key)
	}
	return keys, nil
}

func readDecryptionKey(reference string) (*details.Key, error) {
	if pkcs11.IsURI(reference) {
		return openTokenKey(reference, newTokenDecryptionKey)
	}
	exchanger, signingKey, err := home.ReadDecryptionKey(reference)
	switch {
	case signingKey != nil:
		return details.ConvertSigningKey(signingKey), nil
	case exchanger != nil:
		return details.NewKey(exchanger)
	}
	if threshold, _ := ReadThresholdKey(reference); threshold != nil {
		return nil, app.NewUsageError("%s is a threshold key, which has no secret: pass one holder's own key", reference)
	}
	return nil, err
}

func generateDecryptionKey(path, passphrase string) error {
	key, err := ecdh.X25519().GenerateKey(rand.Reader)
	if err != nil {
		return err
	}
	return home.WriteDecryptionKey(path, key, passphrase)
}

// ParseDecryptionKey is ParsePublicKey for a decryption key.
func ParseDecryptionKey(text string) (types.PublicKey, error) {
	key, err := parseKeyArgument(text, home.SchemeX25519, decodePublicKeyFile)
	if err == nil {
		err = types.CheckDecryptionKey(key, nil)
	}
	return key, err
}

// AddDecryptionPublicKeyFlag adds the optional flag --decryption-key.
func AddDecryptionPublicKeyFlag(command *cobra.Command, key *types.PublicKey) {
	command.Flags().Func("decryption-key", "key that reads payment details and cannot spend"+publicKeySyntax, func(text string) (err error) {
		*key, err = ParseDecryptionKey(text)
		return err
	})
}

package keycmd

import (
	"cmp"
	"fmt"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/client/details"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/types"
)

// MemberKey has either a signer or a threshold key.
type MemberKey struct {
	PublicKey types.PublicKey
	Signer    types.Signer
	Threshold *types.ThresholdKey
}

// ReadMemberKey loads an owner's, a holder's or a payment key. reference is a file or a PKCS#11 URI.
func ReadMemberKey(reference string) (MemberKey, error) {
	private, err := home.ReadSigningKey(reference)
	if err == nil {
		return MemberKey{PublicKey: private.PublicKey(), Signer: private}, nil
	}
	threshold, thresholdErr := ReadThresholdKey(reference)
	if threshold == nil {
		return MemberKey{}, cmp.Or(thresholdErr, err)
	}
	return MemberKey{PublicKey: threshold.PublicKey(), Threshold: threshold}, nil
}

// AddDecryptionKeysFlag adds the repeatable flag name, whose values are for ReadDecryptionKeys.
func AddDecryptionKeysFlag(command *cobra.Command, references *[]string, name, purpose string) {
	command.Flags().StringSliceVar(references, name, nil,
		"`FILE` or PKCS#11 URI with a decryption key, or an owner's or a holder's key file"+purpose+" "+app.RepeatableUsage)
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
	key, err := ReadMemberKey(reference)
	if err != nil {
		return nil, err
	}
	private, isInMemory := key.Signer.(*types.PrivateKey)
	if !isInMemory {
		return nil, app.NewUsageError("%s is a threshold key, which has no secret: pass one holder's own key", reference)
	}
	return details.ConvertSigningKey(private), nil
}

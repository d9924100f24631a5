package keycmd

import (
	"cmp"

	"marlowe.example/marrow/internal/base/pkcs11"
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
	if pkcs11.IsURI(reference) {
		signer, err := openTokenKey(reference, pkcs11.NewSigner)
		if err != nil {
			return MemberKey{}, err
		}
		return MemberKey{PublicKey: signer.PublicKey(), Signer: signer}, nil
	}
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

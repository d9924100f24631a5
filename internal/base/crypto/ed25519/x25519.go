package ed25519

import (
	"crypto/ecdh"
	"fmt"

	"github.com/oasisprotocol/curve25519-voi/curve"
)

// ConvertX25519Key returns the Edwards point, with the sign bit 0, whose Montgomery form is key.
// It fails unless a private key has key, in its canonical encoding.
func ConvertX25519Key(key *ecdh.PublicKey) (PublicKey, error) {
	if key.Curve() != ecdh.X25519() {
		return PublicKey{}, fmt.Errorf("key has the curve %v, expected X25519", key.Curve())
	}
	var point curve.EdwardsPoint
	var montgomery, canonical curve.MontgomeryPoint
	copy(montgomery[:], key.Bytes())
	_, err := point.SetMontgomery(&montgomery, 0)
	if err != nil || *canonical.SetEdwards(&point) != montgomery || point.IsSmallOrder() || !point.IsTorsionFree() {
		return PublicKey{}, fmt.Errorf("no X25519 private key has the public key %x", key.Bytes())
	}
	return PublicKey(*new(curve.CompressedEdwardsY).SetEdwardsPoint(&point)), nil
}

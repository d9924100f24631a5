package bls

import (
	"math/rand/v2"
	"testing"

	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"
)

// The pairing ignores a component of small order, so only the subgroup check refuses this key.
func TestKeyOutsideTheSubgroupHasNoProofOfPossession(t *testing.T) {
	key, err := GenerateKey(rand.NewChaCha8([32]byte{}))
	if err != nil {
		t.Fatal(err)
	}
	var point, orderThreePoint curve.G1Affine
	orderThreePoint.Y.SetUint64(2)
	if _, err := point.SetBytes(key.public[:]); err != nil {
		t.Fatal(err)
	}
	key.public = point.Add(&point, &orderThreePoint).Bytes()
	if NewScheme().VerifyPossession(key.public, key.ProvePossession()) {
		t.Errorf("VerifyPossession accepts the key %v, which is outside the subgroup", key.public)
	}
}

package bls

import (
	"errors"
	"fmt"
	"io"
	"math/big"

	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
)

// keyEntropyBytes exceeds the scalar size by 128 bits, so the modular reduction has negligible bias.
const keyEntropyBytes = 48

// SecretKey is a nonzero scalar. It is safe for concurrent use.
type SecretKey struct {
	scalar fr.Element
	public PublicKey
}

// GenerateKey derives a key from 48 bytes of random.
func GenerateKey(random io.Reader) (*SecretKey, error) {
	var entropy [keyEntropyBytes]byte
	if _, err := io.ReadFull(random, entropy[:]); err != nil {
		return nil, fmt.Errorf("read BLS key entropy: %w", err)
	}
	return ParseSecretKey(new(fr.Element).SetBytes(entropy[:]).Bytes())
}

// ParseSecretKey decodes a big-endian scalar, which must be nonzero and below the group order.
func ParseSecretKey(encoded [32]byte) (*SecretKey, error) {
	key := new(SecretKey)
	if err := key.scalar.SetBytesCanonical(encoded[:]); err != nil || key.scalar.IsZero() {
		return nil, errors.New("BLS secret key must be nonzero and below the group order")
	}
	mask, masked := key.blindScalar()
	var point curve.G1Affine
	key.public = point.ScalarMultiplicationBase(mask).ScalarMultiplication(&point, masked).Bytes()
	return key, nil
}

// Bytes returns the big-endian scalar that ParseSecretKey accepts.
func (k *SecretKey) Bytes() [32]byte { return k.scalar.Bytes() }

// String identifies the key by its public key, so that a log line cannot leak the scalar.
func (k *SecretKey) String() string { return "BLS secret key of " + k.public.String() }

// PublicKey implements Signer.
func (k *SecretKey) PublicKey() PublicKey { return k.public }

// Sign implements Signer.
func (k *SecretKey) Sign(message []byte) Share {
	return k.multiplyPoint(hashMessage(message)).RawBytes()
}

// ProvePossession implements Signer.
func (k *SecretKey) ProvePossession() Signature {
	return k.multiplyPoint(hashToG2(k.public[:], possessionDomain)).Bytes()
}

func (k *SecretKey) multiplyPoint(point curve.G2Affine) *curve.G2Affine {
	mask, masked := k.blindScalar()
	var product curve.G2Jac
	product.FromAffine(&point).ScalarMultiplication(&product, mask).ScalarMultiplication(&product, masked)
	return point.FromJacobian(&product)
}

// blindScalar returns two fresh factors of the secret scalar. gnark-crypto multiplies in
// variable time, and each factor alone is uniformly random. Adding a multiple of the group
// order would not blind the scalar: the library's lattice decomposition removes it.
func (k *SecretKey) blindScalar() (mask, masked *big.Int) {
	var factor, quotient fr.Element
	for factor.IsZero() {
		factor.MustSetRandom()
	}
	quotient.Div(&k.scalar, &factor)
	return factor.BigInt(new(big.Int)), quotient.BigInt(new(big.Int))
}

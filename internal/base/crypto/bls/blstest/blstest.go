// Package blstest is a fast, insecure fake of package bls for simulations and tests.
//
// A key is a 64-bit scalar, and a signature is that scalar times an odd hash of the message,
// modulo 2^64. Signatures aggregate by addition, and a wrong signer set or message fails,
// but anyone can forge a signature from the public key.
package blstest

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"marlowe.example/marrow/internal/base/crypto/bls"
)

const (
	// Keys, shares and signatures are encoded as a scalar, a marker byte and zero padding.
	scalarBytes = 8
	markerByte  = 0xb1

	signatureDomain  = 0
	possessionDomain = 1
	keyDomain        = 2
)

var suffix = [len(bls.Share{})]byte{markerByte}

type signer uint64

type scheme struct{}

// NewSigner returns the signer that seed determines.
func NewSigner(seed uint64) bls.Signer {
	return signer(hashToScalar(binary.BigEndian.AppendUint64(nil, seed), keyDomain))
}

// NewScheme returns the scheme that verifies the signatures of NewSigner.
func NewScheme() bls.Scheme { return scheme{} }

func (s signer) PublicKey() (key bls.PublicKey) {
	encodeScalar(key[:], uint64(s))
	return key
}

func (s signer) Sign(message []byte) (share bls.Share) {
	encodeScalar(share[:], uint64(s)*hashToScalar(message, signatureDomain))
	return share
}

func (s signer) ProvePossession() (proof bls.Signature) {
	key := s.PublicKey()
	encodeScalar(proof[:], uint64(s)*hashToScalar(key[:], possessionDomain))
	return proof
}

func (scheme) Verify(checks ...bls.Check) bool {
	for _, check := range checks {
		var keySum uint64
		for index := range check.Keys {
			key, valid := decodeScalar(check.Keys[index][:])
			if !valid {
				return false
			}
			keySum += key
		}
		signature, valid := decodeScalar(check.Signature[:])
		if !valid || keySum == 0 || signature != keySum*hashToScalar(check.Message, signatureDomain) {
			return false
		}
	}
	return true
}

func (scheme) Aggregate(shares []bls.Share) (signature bls.Signature, err error) {
	if len(shares) == 0 {
		return signature, errors.New("cannot aggregate 0 fake shares")
	}
	var sum uint64
	for index := range shares {
		scalar, valid := decodeScalar(shares[index][:])
		if !valid {
			return signature, fmt.Errorf("fake share at index %d is malformed", index)
		}
		sum += scalar
	}
	encodeScalar(signature[:], sum)
	return signature, nil
}

func (s scheme) Combine(signatures ...bls.Signature) (bls.Signature, error) {
	shares := make([]bls.Share, len(signatures))
	for index := range signatures {
		copy(shares[index][:], signatures[index][:])
	}
	return s.Aggregate(shares)
}

func (scheme) VerifyPossession(key bls.PublicKey, proof bls.Signature) bool {
	scalar, valid := decodeScalar(key[:])
	return valid && proof == signer(scalar).ProvePossession()
}

// hashToScalar returns an odd scalar, so that multiplication by it is a bijection.
// Each domain selects a different part of the digest.
func hashToScalar(message []byte, domain int) uint64 {
	digest := sha256.Sum256(message)
	return binary.BigEndian.Uint64(digest[domain*scalarBytes:]) | 1
}

func encodeScalar(destination []byte, scalar uint64) {
	binary.BigEndian.PutUint64(destination, scalar)
	copy(destination[scalarBytes:], suffix[:])
}

func decodeScalar(encoded []byte) (scalar uint64, valid bool) {
	return binary.BigEndian.Uint64(encoded), bytes.HasPrefix(suffix[:], encoded[scalarBytes:])
}

func (s scheme) VerifyPossessions(keys []bls.PublicKey, proofs []bls.Signature) bool {
	return slices.EqualFunc(keys, proofs, s.VerifyPossession)
}

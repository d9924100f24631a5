package bls

import (
	"crypto/sha256"
	"unsafe"

	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"
	lru "github.com/hashicorp/golang-lru/v2"
)

const (
	maxCachedChecks = 8192
	maxCachedKeys   = 8192
	// firstBatchChecks covers a usual proof in one batch.
	firstBatchChecks  = 4
	batchGrowthFactor = 4
)

type checkDigest [sha256.Size]byte

type scheme struct {
	passedChecks *lru.Cache[checkDigest, struct{}]
	keyPoints    *lru.Cache[PublicKey, *curve.G1Affine]
}

// NewScheme returns a Scheme with its own bounded caches of passed checks and decompressed keys.
func NewScheme() Scheme {
	return &scheme{
		passedChecks: newCache[checkDigest, struct{}](maxCachedChecks),
		keyPoints:    newCache[PublicKey, *curve.G1Affine](maxCachedKeys),
	}
}

// Verify uses batches of growing size, so that a forged list costs a bounded
// multiple of its valid prefix, however long it is.
func (s *scheme) Verify(checks ...Check) bool {
	for maxCount := firstBatchChecks; len(checks) > 0; maxCount *= batchGrowthFactor {
		count := min(maxCount, len(checks))
		if !s.verifyBatch(checks[:count]) {
			return false
		}
		checks = checks[count:]
	}
	return true
}

func (s *scheme) verifyBatch(checks []Check) bool {
	var pending batch
	digests := make(map[checkDigest]bool)
	for index := range checks {
		check := &checks[index]
		digest := digestCheck(check)
		if _, passed := s.passedChecks.Get(digest); passed || digests[digest] {
			continue
		}
		signature, valid := decodeSignature(check.Signature)
		if !valid {
			return false
		}
		key, valid := s.sumKeys(check.Keys)
		if !valid {
			return false
		}
		pending.addCheck(key, check.Message, signature)
		digests[digest] = true
	}
	if len(digests) > 0 && !pending.verifyChecks() {
		return false
	}
	for digest := range digests {
		s.passedChecks.Add(digest, struct{}{})
	}
	return true
}

func (s *scheme) VerifyPossession(key PublicKey, proof Signature) bool {
	// This preimage has 144 bytes and that of a check has 128+48n, so they never collide.
	digest := checkDigest(sha256.Sum256(append(key[:], proof[:]...)))
	if _, passed := s.passedChecks.Get(digest); passed {
		return true
	}
	point, valid := s.decodeKey(key)
	if !valid {
		return false
	}
	signature, valid := decodeSignature(proof)
	if !valid || !checkPairing([]curve.G1Affine{*point}, []curve.G2Affine{hashToG2(key[:], possessionDomain)}, signature) {
		return false
	}
	s.passedChecks.Add(digest, struct{}{})
	return true
}

// digestCheck hashes an injective encoding of check: only the last field has a variable length.
func digestCheck(check *Check) (digest checkDigest) {
	messageDigest := sha256.Sum256(check.Message)
	hasher := sha256.New()
	hasher.Write(messageDigest[:])
	hasher.Write(check.Signature[:])
	if len(check.Keys) > 0 {
		// The keys are contiguous byte arrays; one Write avoids buffering each of them.
		hasher.Write(unsafe.Slice(&check.Keys[0][0], len(check.Keys)*len(PublicKey{})))
	}
	hasher.Sum(digest[:0])
	return digest
}

// sumKeys fails on an invalid key and on a sum at infinity, which would verify every message.
func (s *scheme) sumKeys(keys []PublicKey) (total curve.G1Affine, valid bool) {
	var sum curve.G1Jac
	for _, key := range keys {
		point, valid := s.decodeKey(key)
		if !valid {
			return total, false
		}
		sum.AddMixed(point)
	}
	total.FromJacobian(&sum)
	return total, !total.IsInfinity()
}

// decodeKey implements KeyValidate. The returned point is shared and must not be modified.
func (s *scheme) decodeKey(key PublicKey) (*curve.G1Affine, bool) {
	if point, found := s.keyPoints.Get(key); found {
		return point, true
	}
	point := new(curve.G1Affine)
	if _, err := point.SetBytes(key[:]); err != nil || point.IsInfinity() {
		return nil, false
	}
	s.keyPoints.Add(key, point)
	return point, true
}

// decodeSignature includes the subgroup check. A batch cannot defer that check to its
// linear combination, because the cofactor of G2 has prime factors as small as 13.
func decodeSignature(signature Signature) (point curve.G2Affine, valid bool) {
	_, err := point.SetBytes(signature[:])
	return point, err == nil
}

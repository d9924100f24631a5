package bls

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"slices"
	"unsafe"

	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"
	lru "github.com/hashicorp/golang-lru/v2"

	"marlowe.example/marrow/internal/base/parallel"
)

const (
	maxCachedChecks = 8192
	maxCachedKeys   = 8192
	maxCachedSums   = 32
	keysPerChunk    = 32
	// firstBatchChecks covers a usual proof in one batch.
	firstBatchChecks  = 4
	batchGrowthFactor = 4
)

type checkDigest [sha256.Size]byte

type scheme struct {
	passedChecks *lru.Cache[checkDigest, struct{}]
	keyPoints    *lru.Cache[PublicKey, *curve.G1Affine]
	// keySums is keyed by digestKeys. The rounds of a view, and the late votes of most blocks, have equal signers.
	keySums *lru.Cache[checkDigest, curve.G1Affine]
}

// NewScheme returns a Scheme with its own bounded caches of passed checks and decompressed keys.
func NewScheme() Scheme {
	return &scheme{
		passedChecks: newCache[checkDigest, struct{}](maxCachedChecks),
		keyPoints:    newCache[PublicKey, *curve.G1Affine](maxCachedKeys),
		keySums:      newCache[checkDigest, curve.G1Affine](maxCachedSums),
	}
}

// Verify uses batches of growing size, so that a forged list costs a bounded
// multiple of its valid prefix, however long it is.
func (s *scheme) Verify(checks ...Check) bool {
	for maxCount := firstBatchChecks; len(checks) > 0; maxCount *= batchGrowthFactor {
		count := min(maxCount, len(checks))
		if !s.verifyBatch(checks[:count], digestCheck, hashMessage) {
			return false
		}
		checks = checks[count:]
	}
	return true
}

func (s *scheme) verifyBatch(checks []Check, computeDigest func(*Check) checkDigest, hashToCurve func([]byte) curve.G2Affine) bool {
	var pending batch
	digests := make(map[checkDigest]bool)
	for index := range checks {
		check := &checks[index]
		digest := computeDigest(check)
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
		pending.addCheck(key, hashToCurve(check.Message), signature)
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
	return s.VerifyPossessions([]PublicKey{key}, []Signature{proof})
}

func (s *scheme) VerifyPossessions(keys []PublicKey, proofs []Signature) bool {
	checks := make([]Check, len(keys))
	for index := range keys {
		if !s.validateKey(keys[index]) {
			return false
		}
		checks[index] = Check{Keys: keys[index : index+1], Message: keys[index][:], Signature: proofs[index]}
	}
	return s.verifyBatch(checks, digestPossession, func(key []byte) curve.G2Affine { return hashToG2(key, possessionDomain) })
}

// digestPossession hashes 144 bytes and digestCheck 160, so they never collide.
func digestPossession(check *Check) checkDigest {
	return sha256.Sum256(slices.Concat(check.Message, check.Signature[:]))
}

func digestCheck(check *Check) checkDigest {
	messageDigest, keysDigest := sha256.Sum256(check.Message), digestKeys(check.Keys)
	return sha256.Sum256(slices.Concat(messageDigest[:], keysDigest[:], check.Signature[:]))
}

// digestKeys hashes the keys as the contiguous bytes that they are.
func digestKeys(keys []PublicKey) checkDigest {
	return sha256.Sum256(unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(keys))), len(keys)*len(PublicKey{})))
}

// sumKeys fails on an invalid key and on a sum at infinity, which would verify every message.
func (s *scheme) sumKeys(keys []PublicKey) (total curve.G1Affine, valid bool) {
	digest := digestKeys(keys)
	if total, valid = s.keySums.Get(digest); valid {
		return total, true
	}
	if !s.cacheKeys(keys) {
		return total, false
	}
	var sum curve.G1Jac
	for _, key := range keys {
		point, valid := s.decodeKey(key)
		if !valid {
			return total, false
		}
		sum.AddMixed(point)
	}
	if valid = !total.FromJacobian(&sum).IsInfinity(); valid && len(keys) > 1 {
		s.keySums.Add(digest, total)
	}
	return total, valid
}

// cacheKeys decodes the uncached keys on all cores, which is most of a new process's first check.
func (s *scheme) cacheKeys(keys []PublicKey) (valid bool) {
	if len(keys) <= keysPerChunk || len(keys) > maxCachedKeys {
		return true
	}
	var uncached []PublicKey
	for _, key := range keys {
		if !s.keyPoints.Contains(key) {
			uncached = append(uncached, key)
		}
	}
	return parallel.CheckChunks(uncached, keysPerChunk, func(chunk []PublicKey) error {
		for _, key := range chunk {
			if _, valid := s.decodeKey(key); !valid {
				return errors.New("invalid key")
			}
		}
		return nil
	}) == nil
}

// validateKey implements KeyValidate.
func (s *scheme) validateKey(key PublicKey) bool {
	point, valid := s.decodeKey(key)
	return valid && point.IsInSubGroup()
}

// decodeKey omits the subgroup check, which VerifyPossessions makes once for each key that a
// Check may have. The returned point is shared and must not be modified.
func (s *scheme) decodeKey(key PublicKey) (*curve.G1Affine, bool) {
	if point, found := s.keyPoints.Get(key); found {
		return point, true
	}
	return s.decompressKey(key)
}

// decompressKey is separate from decodeKey, because its parameter escapes to the heap.
func (s *scheme) decompressKey(key PublicKey) (*curve.G1Affine, bool) {
	point := new(curve.G1Affine)
	err := curve.NewDecoder(bytes.NewReader(key[:]), curve.NoSubgroupChecks()).Decode(point)
	if err != nil || point.IsInfinity() {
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

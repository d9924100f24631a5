package bls

import (
	"crypto/sha256"
	"fmt"

	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"
	lru "github.com/hashicorp/golang-lru/v2"
)

const (
	signatureDomain  = "BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_"
	possessionDomain = "BLS_POP_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_"

	maxCachedMessages = 64
)

// messagePoints is shared by Sign and Verify, because a validator signs a message
// and then verifies the aggregate of the same message.
var messagePoints = newCache[[sha256.Size]byte, curve.G2Affine](maxCachedMessages)

// hashMessage maps message to G2 in the signature domain.
func hashMessage(message []byte) curve.G2Affine {
	digest := sha256.Sum256(message)
	point, found := messagePoints.Get(digest)
	if !found {
		point = hashToG2(message, signatureDomain)
		messagePoints.Add(digest, point)
	}
	return point
}

func hashToG2(message []byte, domain string) curve.G2Affine {
	point, err := curve.HashToG2(message, []byte(domain))
	if err != nil { // Only a domain longer than 255 bytes fails.
		panic(fmt.Sprintf("bls: hash to G2 in domain %q: %v", domain, err))
	}
	return point
}

func newCache[K comparable, V any](capacity int) *lru.Cache[K, V] {
	cache, err := lru.New[K, V](capacity)
	if err != nil {
		panic(fmt.Sprintf("bls: cache capacity %d: %v", capacity, err))
	}
	return cache
}

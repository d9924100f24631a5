package bls

import (
	"crypto/sha256"
	"fmt"
	"slices"

	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/hash_to_curve"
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

// hashToG2 is hash_to_curve of RFC 9380. It equals curve.HashToG2, and takes half as long.
func hashToG2(message []byte, domain string) (point curve.G2Affine) {
	elements, err := fp.Hash(message, []byte(domain), 4)
	if err != nil { // Only a domain longer than 255 bytes fails.
		panic(fmt.Sprintf("bls: hash to G2 in domain %q: %v", domain, err))
	}
	var sum curve.G2Jac
	for pair := range slices.Chunk(elements, 2) {
		point = mapToIsogenousCurve(&curve.E2{A0: pair[0], A1: pair[1]})
		hash_to_curve.G2Isogeny(&point.X, &point.Y)
		sum.AddMixed(&point)
	}
	return *point.FromJacobian(sum.ClearCofactor(&sum))
}

// mapToIsogenousCurve is the simplified SWU map of section 6.6.2. Messages are public, so it
// can branch, and take its square root with two exponentiations in the base field.
func mapToIsogenousCurve(u *curve.E2) (point curve.G2Affine) {
	a, b := hash_to_curve.G2SSWUIsogenyCurveCoefficients()
	var scaledSquare, denominator, numerator, ySquared curve.E2
	hash_to_curve.G2MulByZ(&scaledSquare, scaledSquare.Square(u))
	if denominator.Square(&scaledSquare).Add(&denominator, &scaledSquare); denominator.IsZero() {
		return curve.MapToCurve2(u)
	}
	numerator.SetOne().Add(&numerator, &denominator).Mul(&numerator, &b)
	point.X.Div(&numerator, denominator.Mul(&denominator, &a).Neg(&denominator))
	evaluateCurve := func(x *curve.E2) *curve.E2 {
		return ySquared.Square(x).Add(&ySquared, &a).Mul(&ySquared, x).Add(&ySquared, &b)
	}
	if evaluateCurve(&point.X).Legendre() < 0 {
		evaluateCurve(point.X.Mul(&point.X, &scaledSquare))
	}
	if point.Y.Sqrt(&ySquared); hash_to_curve.G2Sgn0(u) != hash_to_curve.G2Sgn0(&point.Y) {
		point.Y.Neg(&point.Y)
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

package bls

import (
	"crypto/rand"
	"fmt"
	"math/big"

	"github.com/consensys/gnark-crypto/ecc"
	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
)

const (
	// coefficientBytes bounds the probability that an invalid batch passes at 2^-64.
	// Coefficients are drawn after the input is fixed, so there is no offline search.
	coefficientBytes = 8
	// minMultiExpPoints is the point count from which the bucket method is used.
	minMultiExpPoints = 16
)

// batch verifies checks as one random linear combination, with one Miller loop per
// distinct message and one for all signatures.
type batch struct {
	signatures   []curve.G2Affine
	coefficients []fr.Element
	groups       map[string]keyGroup
}

// keyGroup holds the aggregate keys of the checks that have the same message.
type keyGroup struct {
	keys         []curve.G1Affine
	coefficients []fr.Element
}

func (b *batch) addCheck(key curve.G1Affine, message []byte, signature curve.G2Affine) {
	// One coefficient can be 1 without loss of soundness, so a single check needs no multiplication.
	coefficient := fr.One()
	if len(b.signatures) == 0 {
		b.groups = make(map[string]keyGroup)
	} else {
		var entropy [coefficientBytes]byte
		_, _ = rand.Read(entropy[:]) // crypto/rand.Read never returns an error.
		coefficient.Add(&coefficient, new(fr.Element).SetBytes(entropy[:]))
	}
	b.signatures = append(b.signatures, signature)
	b.coefficients = append(b.coefficients, coefficient)
	group := b.groups[string(message)]
	b.groups[string(message)] = keyGroup{append(group.keys, key), append(group.coefficients, coefficient)}
}

func (b *batch) verifyChecks(hashToCurve func([]byte) curve.G2Affine) bool {
	var keys []curve.G1Affine
	var messages []curve.G2Affine
	for message, group := range b.groups {
		keys = append(keys, combinePoints(group.keys, group.coefficients))
		messages = append(messages, hashToCurve([]byte(message)))
	}
	return checkPairing(keys, messages, combinePoints(b.signatures, b.coefficients))
}

// checkPairing reports whether the product of e(keys[i], messages[i]) equals e(generator, signature).
func checkPairing(keys []curve.G1Affine, messages []curve.G2Affine, signature curve.G2Affine) bool {
	_, _, generator, _ := curve.Generators()
	generator.Neg(&generator)
	equal, err := curve.PairingCheck(append(keys, generator), append(messages, signature))
	return err == nil && equal
}

// affinePoint is satisfied by *curve.G1Affine and *curve.G2Affine.
type affinePoint[T any] interface {
	*T
	Add(left, right *T) *T
	ScalarMultiplication(point *T, scalar *big.Int) *T
	MultiExp(points []T, scalars []fr.Element, config ecc.MultiExpConfig) (*T, error)
}

// combinePoints returns the sum of coefficients[i] * points[i].
func combinePoints[T any, P affinePoint[T]](points []T, coefficients []fr.Element) (sum T) {
	if len(points) >= minMultiExpPoints {
		if _, err := P(&sum).MultiExp(points, coefficients, ecc.MultiExpConfig{NbTasks: 1}); err != nil {
			panic(fmt.Sprintf("bls: combine %d points with %d coefficients: %v", len(points), len(coefficients), err))
		}
		return sum
	}
	for index, term := range points {
		if !coefficients[index].IsOne() {
			P(&term).ScalarMultiplication(&term, coefficients[index].BigInt(new(big.Int)))
		}
		P(&sum).Add(&sum, &term)
	}
	return sum
}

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

// batch verifies checks as one random linear combination. It takes one Miller loop for all signatures,
// and one per distinct message or per distinct aggregate key, whichever are fewer.
type batch struct {
	keys         []curve.G1Affine
	messages     []curve.G2Affine
	signatures   []curve.G2Affine
	coefficients []fr.Element
}

func (b *batch) addCheck(key curve.G1Affine, message, signature curve.G2Affine) {
	// One coefficient can be 1 without loss of soundness, so a single check needs no multiplication.
	coefficient := fr.One()
	if len(b.signatures) > 0 {
		var entropy [coefficientBytes]byte
		_, _ = rand.Read(entropy[:]) // crypto/rand.Read never returns an error.
		coefficient.Add(&coefficient, new(fr.Element).SetBytes(entropy[:]))
	}
	b.keys, b.messages = append(b.keys, key), append(b.messages, message)
	b.signatures, b.coefficients = append(b.signatures, signature), append(b.coefficients, coefficient)
}

func (b *batch) verifyChecks() bool {
	var keys []curve.G1Affine
	var messages []curve.G2Affine
	byKey, byMessage := groupIndexes(b.keys), groupIndexes(b.messages)
	if len(byKey) < len(byMessage) {
		keys, messages = combineGroups(byKey, b.messages, b.coefficients)
	} else {
		messages, keys = combineGroups(byMessage, b.keys, b.coefficients)
	}
	return checkPairing(keys, messages, combinePoints(b.signatures, b.coefficients))
}

func groupIndexes[T comparable](values []T) map[T][]int {
	groups := map[T][]int{}
	for index, value := range values {
		groups[value] = append(groups[value], index)
	}
	return groups
}

// combineGroups returns the value that each group shares, and the linear combination of its points.
func combineGroups[K comparable, T any, P affinePoint[T]](
	groups map[K][]int, points []T, coefficients []fr.Element,
) (shared []K, sums []T) {
	for value, indexes := range groups {
		terms, factors := make([]T, len(indexes)), make([]fr.Element, len(indexes))
		for position, index := range indexes {
			terms[position], factors[position] = points[index], coefficients[index]
		}
		shared, sums = append(shared, value), append(sums, combinePoints[T, P](terms, factors))
	}
	return shared, sums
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

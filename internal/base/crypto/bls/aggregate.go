package bls

import (
	"bytes"
	"errors"
	"fmt"

	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
)

var infinityShare Share = new(curve.G2Affine).RawBytes()

func (*scheme) Aggregate(shares []Share) (Signature, error) {
	if len(shares) == 0 {
		return Signature{}, errors.New("cannot aggregate 0 BLS shares")
	}
	var point curve.G2Affine
	var sum curve.G2Jac
	for index := range shares {
		if !decodeShare(&point, &shares[index]) {
			return Signature{}, fmt.Errorf("BLS share at index %d is not an uncompressed point on the curve", index)
		}
		sum.AddMixed(&point)
	}
	return point.FromJacobian(&sum).Bytes(), nil
}

func (s *scheme) Combine(signatures ...Signature) (Signature, error) {
	shares := make([]Share, len(signatures))
	for index, signature := range signatures {
		var point curve.G2Affine
		if err := curve.NewDecoder(bytes.NewReader(signature[:]), curve.NoSubgroupChecks()).Decode(&point); err != nil {
			return Signature{}, fmt.Errorf("decode BLS signature at index %d: %w", index, err)
		}
		shares[index] = point.RawBytes()
	}
	return s.Aggregate(shares)
}

// decodeShare avoids G2Affine.SetBytes, whose subgroup check costs far more than the addition.
func decodeShare(point *curve.G2Affine, share *Share) bool {
	if *share == infinityShare {
		point.SetInfinity()
		return true
	}
	for index, coordinate := range [...]*fp.Element{&point.X.A1, &point.X.A0, &point.Y.A1, &point.Y.A0} {
		// A set flag bit makes the first coordinate exceed the modulus.
		if coordinate.SetBytesCanonical(share[index*fp.Bytes:][:fp.Bytes]) != nil {
			return false
		}
	}
	return !point.IsInfinity() && point.IsOnCurve()
}

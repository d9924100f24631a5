package bls

import (
	"fmt"
	"testing"

	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"
)

func TestHashEqualsTheLibrary(t *testing.T) {
	for index := range 300 {
		message := fmt.Append(nil, index)
		expected, err := curve.HashToG2(message, []byte(signatureDomain))
		if actual := hashToG2(message, signatureDomain); err != nil || actual != expected {
			t.Fatalf("message %q gives %v, expected %v (%v)", message, actual, expected, err)
		}
	}
	for _, u := range []curve.E2{{}, *new(curve.E2).SetOne()} {
		if actual, expected := mapToIsogenousCurve(&u), curve.MapToCurve2(&u); actual != expected {
			t.Errorf("element %v gives %v, expected %v", u, actual, expected)
		}
	}
}

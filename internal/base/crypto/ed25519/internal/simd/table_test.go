package simd

import (
	"testing"

	"filippo.io/edwards25519"
)

func FuzzFindFalse(f *testing.F) {
	requireSupport(f)
	addScalarSeeds(f)
	f.Fuzz(func(t *testing.T, data []byte) {
		scalars := parseScalars(data[:min(len(data), 32*GroupSize)])
		equations, keys := make([]Equation, len(scalars)), make([][32]byte, len(scalars))
		for index, h := range scalars {
			key, s := derivePoint(data[index:]), scalars[(index+1)%len(scalars)]
			r := new(edwards25519.Point).VarTimeDoubleScalarBaseMult(edwards25519.NewScalar().Negate(h), key, s)
			keys[index] = [32]byte(key.Bytes())
			equations[index] = Equation{R: [32]byte(r.Bytes()), H: [32]byte(h.Bytes()), S: [32]byte(s.Bytes())}
		}
		tables := NewTables(keys)
		for index := range equations {
			equations[index].Key = tables[index]
		}
		if failed := FindFalse(equations); failed != 0 {
			t.Fatalf("FindFalse = %016b for true equations", failed)
		}
		for index := range equations {
			equations[index].S[index] ^= 1
			if failed, expected := FindFalse(equations), uint16(2<<index-1); failed != expected {
				t.Fatalf("FindFalse = %016b, expected %016b", failed, expected)
			}
		}
	})
}

// With H = S = 0 and R the identity, the equation would hold for any key that is a point.
func TestKeyThatIsNotAPointMakesTheEquationFalse(t *testing.T) {
	requireSupport(t)
	tables := NewTables([][32]byte{{2}, {1}})
	equations := []Equation{{Key: tables[0], R: [32]byte{1}}, {Key: tables[1], R: [32]byte{1}}}
	if failed := FindFalse(equations); failed != 0b01 {
		t.Fatalf("FindFalse = %02b, expected 01", failed)
	}
}

package simd

import (
	"bytes"
	"crypto/sha512"
	"math/big"
	"slices"
	"testing"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

func FuzzDecodePoints(f *testing.F) {
	requireSupport(f)
	// The seeds cover y from 0 to 31 and from 2^255-32 up, which includes every non-canonical y, with both signs.
	for offset := range byte(32) {
		low, high := make([]byte, 32), bytes.Repeat([]byte{0xff}, 32)
		low[0], high[0] = offset, 0xff-offset
		digest := sha512.Sum512(low)
		group := slices.Concat(low, high, low[:31], []byte{0x80}, high[:31], []byte{0x7f}, digest[:])
		f.Add(bytes.Repeat(group, 1+int(offset%3)))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		encodings := make([][32]byte, min(GroupSize, len(data)/32))
		for index := range encodings {
			encodings[index] = [32]byte(data[32*index:])
		}
		var points [2]pointVector
		invalid := decodePoints(&points, encodings)
		var expectedInvalid uint16
		for index, encoding := range encodings {
			expected, err := new(edwards25519.Point).SetBytes(encoding[:])
			if err != nil {
				expectedInvalid |= 1 << index
				continue
			}
			x, y, z, xy := expected.ExtendedCoordinates()
			for coordinate, value := range []*field.Element{x, y, z, xy} {
				bigEndian := value.Bytes()
				slices.Reverse(bigEndian)
				checkLane(t, "decodePoints", &points[index/laneCount].coordinates[coordinate], index%laneCount, new(big.Int).SetBytes(bigEndian))
			}
		}
		if invalid != expectedInvalid {
			t.Fatalf("decodePoints = %016b, expected %016b", invalid, expectedInvalid)
		}
	})
}

// addScalarSeeds adds scalars with extreme digits, at the boundary of short scalars and of the group order.
func addScalarSeeds(f *testing.F) {
	one := parseScalars([]byte{1})[0]
	var seed []byte
	for _, value := range []byte{0x00, 0x01, 0x77, 0x7f, 0x80, 0x81, 0x88, 0x99, 0xff} {
		digest := sha512.Sum512(seed)
		seed = slices.Concat(bytes.Repeat([]byte{value}, 48), make([]byte, 16), digest[:32], seed)
		f.Add(seed)
		f.Add(seed[:32])
		f.Add(seed[:64])
	}
	f.Add(bytes.Repeat(one.Negate(one).Bytes(), 2))
}

// parseScalars splits data into scalars modulo the group order.
func parseScalars(data []byte) (scalars []*edwards25519.Scalar) {
	for chunk := range slices.Chunk(data, 32) {
		var wide [64]byte
		copy(wide[:], chunk)
		scalar, _ := edwards25519.NewScalar().SetUniformBytes(wide[:])
		scalars = append(scalars, scalar)
	}
	return scalars
}

// derivePoint returns a pseudorandom point, which in general has a torsion component.
func derivePoint(seed []byte) *edwards25519.Point {
	for {
		digest := sha512.Sum512_256(seed)
		if point, err := new(edwards25519.Point).SetBytes(digest[:]); err == nil {
			return point
		}
		seed = digest[:]
	}
}

func FuzzSum(f *testing.F) {
	requireSupport(f)
	addScalarSeeds(f)
	f.Fuzz(func(t *testing.T, data []byte) {
		var encodings, scalars [][32]byte
		total := edwards25519.NewIdentityPoint()
		for _, scalar := range parseScalars(data) {
			point := derivePoint(total.Bytes())
			encodings, scalars = append(encodings, [32]byte(point.Bytes())), append(scalars, [32]byte(scalar.Bytes()))
			total.Add(total, point.ScalarMult(scalar, point))
		}
		for remainder, expected := range map[*edwards25519.Point]bool{
			edwards25519.NewIdentityPoint():  true,
			edwards25519.NewGeneratorPoint(): false,
		} {
			sum := NewSum()
			last := [32]byte(remainder.Subtract(remainder, total).Bytes())
			if !sum.Add(encodings, scalars) || !sum.Add([][32]byte{last}, [][32]byte{{1}}) {
				t.Fatal("Add rejected a point")
			}
			if actual := sum.Finish(); actual != expected {
				t.Fatalf("Finish = %t, expected %t", actual, expected)
			}
		}
	})
}

func BenchmarkKernels(b *testing.B) {
	requireSupport(b)
	sum, points, encodings := NewSum(), new([2]pointVector), make([][32]byte, GroupSize)
	pair, addends := new(elementPair), new(addendVector)
	scalar := sha512.Sum512_256(nil)
	scalar[31] = 0
	var selection bucketSelection
	sum.selectBuckets(&selection, &scalar)
	for name, operation := range map[string]func(){
		"squarePair100":     func() { squarePair(pair, pair, 100) },
		"multiplyPair":      func() { multiplyPair(pair, pair, pair) },
		"decodePoints":      func() { decodePoints(points, encodings) },
		"addPoints":         func() { addPoints(&points[0], addends, 0) },
		"addBroadcastPoint": func() { addBroadcastPoint(&points[0], &addends.coordinates[0][0][0], 0) },
		"doublePoints100":   func() { doublePoints(&points[0], 100) },
		"addToBuckets":      func() { sum.addToBuckets(&addends.coordinates[0][0][0], &selection) },
		"emptySum":          func() { NewSum().Finish() },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				operation()
			}
		})
	}
}

package simd

import (
	"encoding/binary"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"marlowe.example/marrow/internal/testing/prerequisite"
)

const maxLimb = 1<<52 - 1

var modulus = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))

func requireSupport(tb testing.TB) {
	if !Supported {
		prerequisite.Skipf(tb, "AVX2 is not available")
	}
}

func addIntegers(a, b *big.Int) *big.Int      { return new(big.Int).Add(a, b) }
func subtractIntegers(a, b *big.Int) *big.Int { return new(big.Int).Sub(a, b) }
func multiplyIntegers(a, b *big.Int) *big.Int { return new(big.Int).Mul(a, b) }

// readLane returns the canonical value of a lane, and fails if a limb exceeds the IFMA operand range.
func readLane(t *testing.T, vector *elementVector, lane int) *big.Int {
	value := new(big.Int)
	for index, limbs := range slices.Backward(vector[:]) {
		if limbs[lane] > maxLimb {
			t.Fatalf("limb %d of lane %d is %#x, expected at most 52 bits", index, lane, limbs[lane])
		}
		value.Lsh(value, limbBits).Add(value, new(big.Int).SetUint64(limbs[lane]))
	}
	return value.Mod(value, modulus)
}

func checkLane(t *testing.T, operation string, vector *elementVector, lane int, expected *big.Int) {
	expected = new(big.Int).Mod(expected, modulus)
	if actual := readLane(t, vector, lane); actual.Cmp(expected) != 0 {
		t.Fatalf("%s: lane %d = %x, expected %x", operation, lane, actual, expected)
	}
}

// addLimbSeeds adds inputs whose limbs are at the carry and range boundaries, or whose values are near 0, p and 2p.
func addLimbSeeds(f *testing.F) {
	random := rand.New(rand.NewPCG(1, 2))
	for seedIndex := range 200 {
		var seed []byte
		for range 8 * laneCount {
			var value element
			for index := range value {
				choices := []uint64{maxLimb, 0, 1, limbMask - 18, limbMask, limbMask + 1, random.Uint64()}
				value[index] = choices[random.IntN(1+seedIndex%len(choices))]
			}
			if multiple := random.Uint64N(3); seedIndex%10 == 9 {
				limb := multiple * limbMask
				value = element{limb - 18*multiple + random.Uint64N(3) - 1, limb, limb, limb, limb}
			}
			for _, limb := range value {
				seed = binary.LittleEndian.AppendUint64(seed, limb)
			}
		}
		f.Add(seed)
	}
}

// parseVectors reads 52-bit limbs from data, which it extends with zeros.
func parseVectors(data []byte) (vectors [8]elementVector) {
	var padded [len(vectors) * laneCount * limbCount * 8]byte
	copy(padded[:], data)
	for index := range len(padded) / 8 {
		vector := &vectors[index/limbCount/laneCount]
		vector[index%limbCount][index/limbCount%laneCount] = binary.LittleEndian.Uint64(padded[8*index:]) & maxLimb
	}
	return vectors
}

func FuzzFieldKernels(f *testing.F) {
	requireSupport(f)
	addLimbSeeds(f)
	f.Fuzz(func(t *testing.T, data []byte) {
		vectors := parseVectors(data)
		a, b := elementPair(vectors[:2]), elementPair(vectors[2:4])
		var sum, difference, product, power elementPair
		addPair(&sum, &a, &b)
		subtractPair(&difference, &a, &b)
		multiplyPair(&product, &a, &b)
		squarePair(&power, &a, 3)
		zero, odd := classifyPair(&a)
		for index := range GroupSize {
			half, lane := index/laneCount, index%laneCount
			x, y := readLane(t, &a[half], lane), readLane(t, &b[half], lane)
			checkLane(t, "addPair", &sum[half], lane, addIntegers(x, y))
			checkLane(t, "subtractPair", &difference[half], lane, subtractIntegers(x, y))
			checkLane(t, "multiplyPair", &product[half], lane, multiplyIntegers(x, y))
			checkLane(t, "squarePair", &power[half], lane, new(big.Int).Exp(x, big.NewInt(8), modulus))
			if (zero>>index&1 == 1) != (x.Sign() == 0) || uint(odd>>index&1) != x.Bit(0) {
				t.Fatalf("classifyPair = %016b, %016b with %x in lane %d", zero, odd, x, index)
			}
		}
	})
}

func readCoordinates(t *testing.T, vector []elementVector, lane int) (first, second, third, fourth *big.Int) {
	return readLane(t, &vector[0], lane), readLane(t, &vector[1], lane), readLane(t, &vector[2], lane), readLane(t, &vector[3], lane)
}

func checkProducts(t *testing.T, operation string, points *pointVector, lane int, e, f, g, h *big.Int) {
	for index, factors := range [][2]*big.Int{indexX: {e, f}, indexY: {g, h}, indexZ: {f, g}, indexT: {e, h}} {
		checkLane(t, operation, &points.coordinates[index], lane, multiplyIntegers(factors[0], factors[1]))
	}
}

// FuzzPointKernels compares the kernels with the formulas of RFC 8032 as polynomials. The inputs are not on the
// curve, which lets every limb take its extreme values.
func FuzzPointKernels(f *testing.F) {
	requireSupport(f)
	addLimbSeeds(f)
	f.Fuzz(func(t *testing.T, data []byte) {
		const negate, broadcastLane = 0b01101001, 5
		vectors := parseVectors(data)
		points, addends := pointVector{coordinateVector(vectors[:4])}, addendVector{coordinateVector(vectors[4:])}
		sum, broadcastSum, doubled := points, points, points
		addPoints(&sum, &addends, negate)
		addBroadcastPoint(&broadcastSum, &addends.coordinates[0][0][broadcastLane], negate)
		doublePoints(&doubled, 1)
		for lane := range laneCount {
			x, y, z, xy := readCoordinates(t, vectors[:4], lane)
			checkAddition := func(operation string, result *pointVector, addendLane int, twoZ *big.Int) {
				yPlusX, yMinusX, _, twoDT := readCoordinates(t, vectors[4:], addendLane)
				if negate>>lane&1 == 1 {
					yPlusX, yMinusX, twoDT = yMinusX, yPlusX, twoDT.Neg(twoDT)
				}
				a, b := multiplyIntegers(subtractIntegers(y, x), yMinusX), multiplyIntegers(addIntegers(y, x), yPlusX)
				c, d := multiplyIntegers(xy, twoDT), multiplyIntegers(z, twoZ)
				checkProducts(t, operation, result, lane, subtractIntegers(b, a), subtractIntegers(d, c), addIntegers(d, c), addIntegers(b, a))
			}
			checkAddition("addPoints", &sum, lane, readLane(t, &addends.coordinates[indexZ], lane))
			checkAddition("addBroadcastPoint", &broadcastSum, broadcastLane, big.NewInt(2))

			a, b, c := multiplyIntegers(x, x), multiplyIntegers(y, y), multiplyIntegers(z, addIntegers(z, z))
			e, g := multiplyIntegers(big.NewInt(-2), multiplyIntegers(x, y)), subtractIntegers(a, b)
			checkProducts(t, "doublePoints", &doubled, lane, e, addIntegers(c, g), g, addIntegers(a, b))
		}
	})
}

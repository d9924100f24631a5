package simd

import (
	"encoding/binary"
	"math/bits"
)

// pointVector is eight points in extended coordinates (X, Y, Z, T), where x = X/Z, y = Y/Z and xy = T/Z.
type pointVector struct{ coordinates coordinateVector }

// addendVector is eight points in the form (Y+X, Y-X, 2Z, 2dT) that the addition formula reads.
type addendVector struct{ coordinates coordinateVector }

// Coordinate indexes of a pointVector.
const (
	indexX = iota
	indexY
	indexZ
	indexT
)

var (
	identityPoint  = row{indexY: {1}, indexZ: {1}}
	identityVector = pointVector{coordinateVector{indexY: onePair[0], indexZ: onePair[0]}}
)

func (addends *addendVector) setPoints(points *pointVector) {
	convertToAddends(addends, points, &curveTwoD[0])
}

func (points *pointVector) add(other *pointVector) {
	var addends addendVector
	addends.setPoints(other)
	addPoints(points, &addends, 0)
}

// shiftLanes sets lane i to lane i+distance of source. The last distance lanes keep their values.
func (points *pointVector) shiftLanes(source *pointVector, distance int) {
	for coordinate := range points.coordinates {
		for limb := range limbCount {
			copy(points.coordinates[coordinate][limb][:], source.coordinates[coordinate][limb][distance:])
		}
	}
}

// clearCofactor multiplies points by 8 and returns the mask of the lanes that become the identity.
func (points *pointVector) clearCofactor() (identity uint8) {
	doublePoints(points, 3)
	// The identity is the only point of the prime-order subgroup with x = 0. No point has Z = 0; the test
	// makes all-zero coordinates, which absorb every addition, a rejection.
	xIsZero, _ := classifyLanes(&points.coordinates[indexX])
	zIsZero, _ := classifyLanes(&points.coordinates[indexZ])
	return xIsZero &^ zIsZero
}

// signedDigits is a scalar in radix 2^width with digits from 1 - 2^(width-1) to 2^(width-1). Negating a point
// is free, so signed digits halve the number of buckets and table rows. They are stored negated, so that 128 fits.
type signedDigits [64]int8

// setScalar recodes scalar. The width is 4 or 8.
func (digits *signedDigits) setScalar(scalar *[32]byte, width int) {
	// Each unsigned digit of scalar + bias is the signed digit plus 2^(width-1) - 1.
	bias := uint64(0x7f7f7f7f7f7f7f7f)
	if width == 4 {
		bias = 0x7777777777777777
	}
	var biased [32]byte
	var word, carry uint64
	for offset := 0; offset < len(biased); offset += 8 {
		word, carry = bits.Add64(binary.LittleEndian.Uint64(scalar[offset:]), bias, carry)
		binary.LittleEndian.PutUint64(biased[offset:], word)
	}
	for index, value := range &biased {
		if width == 4 {
			digits[2*index], digits[2*index+1] = int8(7-value&15), int8(7-value>>4)
		} else {
			digits[index] = int8(127 - value)
		}
	}
}

// getDigit returns the absolute value of a digit, and 1 if it is negative or zero, or else 0.
// It has no branch, because the signs are unpredictable.
func (digits *signedDigits) getDigit(index int) (magnitude int, negative uint8) {
	negated := int64(digits[index])
	sign := negated >> 63
	return int(negated ^ sign - sign), uint8(sign + 1)
}

package simd

import "encoding/binary"

var (
	zeroPair elementPair
	onePair  = broadcastElement(element{1})
	// curveD is the curve constant d = -121665/121666.
	curveD    = broadcastElement(element{0x34dca135978a3, 0x1a8283b156ebd, 0x5e7a26001c029, 0x739c663a03cbb, 0x52036cee2b6ff})
	curveTwoD = broadcastElement(element{0x69b9426b2f159, 0x35050762add7a, 0x3cf44c0038052, 0x6738cc7407977, 0x2406d9dc56dff})
	// sqrtMinusOne is 2^((p-1)/4).
	sqrtMinusOne = broadcastElement(element{0x61b274a0ea0b0, 0xd5a5fc8f189d, 0x7ef5e9cbd0c60, 0x78595a6804c9e, 0x2b8324804fc1d})
)

func broadcastElement(value element) (pair elementPair) {
	for lane := range GroupSize {
		pair.setLane(lane, &value)
	}
	return pair
}

func (pair *elementPair) setLane(lane int, value *element) {
	for index, limb := range value {
		pair[lane/laneCount][index][lane%laneCount] = limb
	}
}

// setBytes sets value to the low 255 bits of encoding.
func (value *element) setBytes(encoding *[32]byte) {
	value[0] = binary.LittleEndian.Uint64(encoding[0:]) & limbMask
	value[1] = binary.LittleEndian.Uint64(encoding[6:]) >> 3 & limbMask
	value[2] = binary.LittleEndian.Uint64(encoding[12:]) >> 6 & limbMask
	value[3] = binary.LittleEndian.Uint64(encoding[19:]) >> 1 & limbMask
	value[4] = binary.LittleEndian.Uint64(encoding[24:]) >> 12 & limbMask
}

func classifyPair(pair *elementPair) (zero, odd uint16) {
	lowZero, lowOdd := classifyLanes(&pair[0])
	highZero, highOdd := classifyLanes(&pair[1])
	return uint16(lowZero) | uint16(highZero)<<laneCount, uint16(lowOdd) | uint16(highOdd)<<laneCount
}

func copyPairLanes(destination, source *elementPair, lanes uint16) {
	copyLanes(&destination[0], &source[0], uint8(lanes))
	copyLanes(&destination[1], &source[1], uint8(lanes>>laneCount))
}

// raiseToRootExponent sets result, which must not alias a, to a^((p-5)/8) = a^(2^252 - 3).
func raiseToRootExponent(result, a *elementPair) {
	var shifted, ones10, ones50 elementPair
	// appendBits shifts the exponent of high left by bitCount and adds the exponent of low.
	appendBits := func(destination, high, low *elementPair, bitCount int) {
		squarePair(&shifted, high, bitCount)
		multiplyPair(destination, &shifted, low)
	}
	appendBits(result, a, a, 1)              // 2^2 - 1
	appendBits(result, result, result, 2)    // 2^4 - 1
	appendBits(result, result, a, 1)         // 2^5 - 1
	appendBits(&ones10, result, result, 5)   // 2^10 - 1
	appendBits(result, &ones10, &ones10, 10) // 2^20 - 1
	appendBits(result, result, result, 20)   // 2^40 - 1
	appendBits(&ones50, result, &ones10, 10) // 2^50 - 1
	appendBits(result, &ones50, &ones50, 50) // 2^100 - 1
	appendBits(result, result, result, 100)  // 2^200 - 1
	appendBits(result, result, &ones50, 50)  // 2^250 - 1
	appendBits(result, result, a, 2)         // 2^252 - 3
}

// recoverX solves v*x^2 = u for u = y^2 - 1 and v = d*y^2 + 1, and returns the mask of the lanes that have a solution.
func recoverX(x, y *elementPair) uint16 {
	var u, v, product, difference elementPair
	squarePair(&u, y, 1)
	multiplyPair(&v, &u, &curveD)
	addPair(&v, &v, &onePair)
	subtractPair(&u, &u, &onePair)

	// If u/v is a square, u*(u*v)^((p-5)/8) is a root of u/v or of -u/v.
	multiplyPair(&product, &u, &v)
	raiseToRootExponent(x, &product)
	multiplyPair(x, x, &u)

	squarePair(&product, x, 1)
	multiplyPair(&product, &product, &v)
	subtractPair(&difference, &product, &u)
	isRoot, _ := classifyPair(&difference)
	addPair(&difference, &product, &u)
	isRootOfNegation, _ := classifyPair(&difference)
	multiplyPair(&product, x, &sqrtMinusOne)
	copyPairLanes(x, &product, isRootOfNegation)
	return isRoot | isRootOfNegation
}

// decodePoints decodes up to GroupSize encodings into consecutive lanes of points, with Z = 1,
// and returns the mask of the encodings that are not points. Those lanes and unused ones hold arbitrary elements.
func decodePoints(points *[2]pointVector, encodings [][32]byte) (invalid uint16) {
	var x, y, t elementPair
	var signs, used uint16
	for lane := range encodings {
		var value element
		value.setBytes(&encodings[lane])
		y.setLane(lane, &value)
		signs |= uint16(encodings[lane][31]>>7) << lane
		used |= 1 << lane
	}
	valid := recoverX(&x, &y)
	_, odd := classifyPair(&x)
	subtractPair(&t, &zeroPair, &x)
	copyPairLanes(&x, &t, odd^signs)
	multiplyPair(&t, &x, &y)
	for half := range points {
		point := &points[half].coordinates
		point[indexX], point[indexY], point[indexZ], point[indexT] = x[half], y[half], onePair[half], t[half]
	}
	return used &^ valid
}

package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
)

// narrowKernels holds the AVX2 body of each kernel that needs one.
var narrowKernels = map[string]func(*narrowStack){
	"addPair":      func(*narrowStack) { emitNarrowBinary(addNarrow) },
	"subtractPair": func(*narrowStack) { emitNarrowBinary(subtractNarrow) },
	"multiplyPair": func(stack *narrowStack) {
		emitNarrowBinary(func(a, b narrowElement) narrowElement {
			return stack.prepareMultiplier(b, firstWrappedInProduct).multiplyBy(a)
		})
	},
	"squarePair":        emitNarrowSquarings,
	"copyLanes":         emitNarrowCopy,
	"classifyLanes":     emitNarrowClassification,
	"addPoints":         func(stack *narrowStack) { emitNarrowAddition(stack, false) },
	"addBroadcastPoint": func(stack *narrowStack) { emitNarrowAddition(stack, true) },
	"doublePoints":      emitNarrowDoublings,
	"convertToAddends":  emitNarrowConversion,
	"gatherRows":        emitNarrowGather,
	"scatterRows":       emitNarrowScatter,
}

// emitForHalves repeats emitBody's instructions for lanes 0 to 3 and 4 to 7. It advances
// pointers by four lanes after each half.
func emitForHalves(emitBody func(), pointers ...Mem) {
	remaining := GP64()
	MOVQ(U32(2), remaining)
	emitLoop(remaining, func() {
		emitBody()
		for _, pointer := range pointers {
			ADDQ(Imm(halfVectorBytes), pointer.Base)
		}
	})
}

// loadNarrowMask returns a function that moves the parameter's next four bits to the sign bits of a vector.
func loadNarrowMask(parameter string, stack *narrowStack) func() Op {
	bits := Load(Param(parameter), GP32())
	return func() Op {
		// The product has bit i in the sign bit of byte i.
		spread, mask := GP32(), YMM()
		MOVL(bits, spread)
		ANDL(Imm(1<<halfLaneCount-1), spread)
		IMUL3L(U32(0x10204080), spread, spread)
		VMOVD(spread, mask.AsX())
		VPMOVSXBQ(mask.AsX(), mask)
		SHRL(Imm(halfLaneCount), bits)
		return stack.spillVector(mask)
	}
}

func emitNarrowBinary(operation func(a, b narrowElement) narrowElement) {
	result, a, b := loadPointer("result"), loadPointer("a"), loadPointer("b")
	emitForHalves(func() {
		for index := range 2 {
			storeNarrow(result, index, operation(getNarrow(a, index), getNarrow(b, index)))
		}
	}, result, a, b)
}

func emitNarrowSquarings(stack *narrowStack) {
	result, a := loadPointer("result"), loadPointer("a")
	emitForHalves(func() {
		var values [2]*multiplier
		for index := range values {
			// The bounds must cover the input and also a carried square.
			input := buildNarrow(func(limbIndex int) uint64 { return 2*getNarrowMask(limbIndex) + 1 }, getNarrow(a, index).emitLimb)
			values[index] = stack.prepareMultiplier(input, firstWrappedInSquare)
		}
		var squares [len(values)]narrowElement
		emitLoop(Load(Param("count"), GP64()), func() {
			for index, value := range values {
				squares[index] = value.emitSquare()
				value.replaceValue(squares[index])
			}
		})
		for index, value := range values {
			storeNarrow(result, index, narrowElement{value.getElement().emitLimb, squares[index].bounds})
		}
	}, result, a)
}

func emitNarrowCopy(stack *narrowStack) {
	destination, source, emitMask := loadPointer("destination"), loadPointer("source"), loadNarrowMask("lanes", stack)
	emitForHalves(func() {
		mask := emitMask()
		for index, limb := range getElement(destination, 0).limbs {
			VMOVDQU(emitBlend(mask, getElement(source, 0).limbs[index], limb), limb)
		}
	}, destination, source)
}

func emitNarrowClassification(*narrowStack) {
	a, zero, odd := loadPointer("a"), GP32(), GP32()
	XORL(zero, zero)
	XORL(odd, odd)
	shiftInSigns := func(vector, mask Op) {
		signs := GP32()
		VMOVMSKPD(vector, signs)
		SHLL(Imm(halfLaneCount), signs)
		SHRL(Imm(halfLaneCount), mask)
		ORL(signs, mask)
	}
	emitForHalves(func() {
		limbs := canonicalizeNarrow(getNarrow(a, 0))
		union := limbs[0]
		for _, limb := range limbs[1:] {
			union = emitOr(limb, union)
		}
		shiftInSigns(emitNarrow(VPCMPEQQ, getConstant(0), union), zero)
		shiftInSigns(emitNarrow(VPSLLQ, Imm(63), limbs[0]), odd)
	}, a)
	Store(zero.As8(), Return("zero"))
	Store(odd.As8(), Return("odd"))
}

// storeNarrowProducts stores X = ef, Y = gh and T = eh.
func storeNarrowProducts(stack *narrowStack, point Mem, e, f, g, h narrowElement) {
	timesE := stack.prepareMultiplier(e, firstWrappedInProduct)
	storeNarrow(point, indexX, timesE.multiplyBy(f))
	timesH := stack.prepareMultiplier(h, firstWrappedInProduct)
	storeNarrow(point, indexY, timesH.multiplyBy(g))
	storeNarrow(point, indexT, timesH.multiplyBy(timesE.getElement()))
}

// emitNarrowAddition follows generateAddition.
func emitNarrowAddition(stack *narrowStack, isBroadcast bool) {
	sum, addend, emitMask := loadPointer("sum"), loadPointer("addend"), loadNarrowMask("negate", stack)
	pointers := []Mem{sum, addend}
	if isBroadcast {
		pointers = pointers[:1]
	}
	getAddendLimb := func(elementIndex, index int) Op {
		limb := getElement(addend, elementIndex).limbs[index]
		if !isBroadcast {
			return limb
		}
		vector := YMM()
		VPBROADCASTQ(limb, vector)
		return vector
	}
	emitForHalves(func() {
		negate := emitMask()
		selectAddend := func(negatedIndex, plainIndex int) narrowElement {
			return splitLimbs(evaluateLimbs(limbCount, func(index int) Op {
				return emitBlend(negate, getAddendLimb(negatedIndex, index), getAddendLimb(plainIndex, index))
			}, loadNarrow))
		}
		x, y, z := getNarrow(sum, indexX), getNarrow(sum, indexY), getNarrow(sum, indexZ)
		a := stack.spillProduct(subtractNarrow(y, x), selectAddend(indexYPlusX, indexYMinusX))
		b := stack.spillProduct(addNarrow(y, x), selectAddend(indexYMinusX, indexYPlusX))
		c := stack.spillProduct(getNarrow(sum, indexT), splitLimbs(func(index int) Op { return getAddendLimb(indexTwoDT, index) }))
		var d narrowElement
		if isBroadcast {
			d = stack.spillElement(addNarrow(z, z))
		} else {
			d = stack.spillProduct(z, getNarrow(addend, indexTwoZ))
		}
		f, g := stack.spillElement(subtractNarrow(d, c)), stack.prepareMultiplier(addNarrow(d, c), firstWrappedInProduct)
		storeNarrow(sum, indexZ, g.multiplyBy(f))
		storeNarrowProducts(stack, sum, subtractNarrow(b, a), blendNarrow(negate, g.getElement(), f), blendNarrow(negate, f, g.getElement()), addNarrow(b, a))
	}, pointers...)
}

func emitNarrowDoublings(stack *narrowStack) {
	points := loadPointer("points")
	x, y, z := getNarrow(points, indexX), getNarrow(points, indexY), getNarrow(points, indexZ)
	emitForHalves(func() {
		emitLoop(Load(Param("count"), GP64()), func() {
			a, b, zSquared, sumSquared := stack.spillSquare(x), stack.spillSquare(y), stack.spillSquare(z), stack.spillSquare(addNarrow(x, y))
			h, g := addNarrow(a, b), stack.prepareMultiplier(subtractNarrow(a, b), firstWrappedInProduct)
			f := stack.spillElement(addNarrow(addNarrow(zSquared, zSquared), g.getElement()))
			storeNarrow(points, indexZ, g.multiplyBy(f))
			storeNarrowProducts(stack, points, subtractNarrow(h, sumSquared), f, g.getElement(), h)
		})
	}, points)
}

func emitNarrowConversion(stack *narrowStack) {
	addends, points, twoD := loadPointer("addends"), loadPointer("points"), loadPointer("twoD")
	x, y, z := getNarrow(points, indexX), getNarrow(points, indexY), getNarrow(points, indexZ)
	emitForHalves(func() {
		storeNarrow(addends, indexTwoDT, stack.prepareMultiplier(getNarrow(twoD, 0), firstWrappedInProduct).multiplyBy(getNarrow(points, indexT)))
		storeNarrow(addends, indexYPlusX, addNarrow(y, x))
		storeNarrow(addends, indexYMinusX, subtractNarrow(y, x))
		storeNarrow(addends, indexTwoZ, addNarrow(z, z))
	}, addends, points, twoD)
}

// gatherWordPair returns the two words from firstWord on of four rows, with row i in lane i.
func gatherWordPair(rows []Mem, firstWord int) [2]Op {
	var pairs [2]Op
	for lane := range pairs {
		pair := YMM()
		VBROADCASTI128(rows[lane].Offset(8*firstWord), pair)
		VINSERTI128(U8(1), rows[lane+2].Offset(8*firstWord), pair, pair)
		pairs[lane] = pair
	}
	return [2]Op{emitNarrow(VPUNPCKLQDQ, pairs[1], pairs[0]), emitNarrow(VPUNPCKHQDQ, pairs[1], pairs[0])}
}

// visitWordPairs calls visit for each pair of words in each half of a coordinate vector.
func visitWordPairs(visit func(rows []Mem, firstWord int, words [2]Mem)) {
	vector, rows := loadPointer("vector"), loadRowPointers("rows")
	for firstLane := 0; firstLane < laneCount; firstLane += halfLaneCount {
		for firstWord := 0; firstWord < pointWords; firstWord += 2 {
			first := vector.Offset(firstWord*vectorBytes + 8*firstLane)
			visit(rows[firstLane:], firstWord, [2]Mem{first, first.Offset(vectorBytes)})
		}
	}
}

func emitNarrowGather(*narrowStack) {
	visitWordPairs(func(rows []Mem, firstWord int, words [2]Mem) {
		for index, word := range gatherWordPair(rows, firstWord) {
			VMOVDQU(word, words[index])
		}
	})
}

func emitNarrowScatter(*narrowStack) {
	visitWordPairs(func(rows []Mem, firstWord int, words [2]Mem) {
		first := loadNarrow(words[0])
		for lane, unpack := range []func(...Op){VPUNPCKLQDQ, VPUNPCKHQDQ} {
			pair := YMM()
			unpack(words[1], first, pair)
			VMOVDQU(pair.AsX(), rows[lane].Offset(8*firstWord))
			VEXTRACTI128(U8(1), pair, rows[lane+2].Offset(8*firstWord))
		}
	})
}

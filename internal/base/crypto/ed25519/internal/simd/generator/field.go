package main

import (
	"math/bits"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

const (
	limbCount    = 5
	limbBits     = 51
	limbMask     = 1<<limbBits - 1
	elementBytes = limbCount * vectorBytes
	// maxLimb is the largest operand of an IFMA instruction, and the bound of every limb that is passed
	// to or returned by a kernel.
	maxLimb = 1<<52 - 1
	// wrapFactor is 2^255 modulo p.
	wrapFactor = 19
)

// element is eight elements of the field modulo p = 2^255 - 19 in radix 2^51, in registers or in memory.
// Every operation derives the bound of its result, and generation fails if a limb could overflow.
type element struct {
	limbs [limbCount]Op
	bound uint64
}

// addBounds returns a + factor*b.
func addBounds(a, factor, b uint64) uint64 {
	high, low := bits.Mul64(factor, b)
	sum, carry := bits.Add64(a, low, 0)
	if high != 0 || carry != 0 {
		panic("limb bound exceeds 64 bits")
	}
	return sum
}

func buildElement(bound uint64, emitLimb func(index int) Op) element {
	result := element{bound: bound}
	for index := range result.limbs {
		result.limbs[index] = emitLimb(index)
	}
	return result
}

// getElement refers to array[elementIndex] without loading it.
func getElement(array Mem, elementIndex int) element {
	return buildElement(maxLimb, func(index int) Op { return array.Offset(elementIndex*elementBytes + index*vectorBytes) })
}

// normalize returns a in registers with no limb above maxLimb.
func normalize(a element) element {
	a = buildElement(a.bound, func(index int) Op { return loadVector(a.limbs[index]) })
	if a.bound <= maxLimb {
		return a
	}
	// A carry is below 2^13, so one parallel step suffices.
	return buildElement(addBounds(limbMask, wrapFactor, a.bound>>limbBits), func(index int) Op {
		carry := emit(VPSRLQ, Imm(limbBits), a.limbs[(index+limbCount-1)%limbCount])
		limb := emit(VPANDQ, getConstant(limbMask), a.limbs[index])
		if index > 0 {
			return emit(VPADDQ, carry, limb)
		}
		VPMADD52LUQ(getConstant(wrapFactor), carry, limb)
		return limb
	})
}

func storeElement(destination, a element) { storeUnnormalized(destination, normalize(a)) }

func storeUnnormalized(destination, a element) element {
	for index, limb := range a.limbs {
		VMOVDQU64(limb, destination.limbs[index])
	}
	return element{destination.limbs, a.bound}
}

// allocateSpillArea returns a function that moves up to capacity elements to aligned stack memory.
func allocateSpillArea(capacity int) func(element) element {
	base := GP64()
	LEAQ(AllocLocal(capacity*elementBytes+vectorBytes).Offset(vectorBytes-1), base)
	ANDQ(I8(-vectorBytes), base)
	count := 0
	return func(a element) element {
		if count++; count > capacity {
			panic("spill area capacity exceeded")
		}
		return storeUnnormalized(getElement(Mem{Base: base}, count-1), a)
	}
}

func add(a, b element) element {
	return buildElement(addBounds(a.bound, 1, b.bound), func(index int) Op {
		return emit(VPADDQ, b.limbs[index], loadVector(a.limbs[index]))
	})
}

// subtract adds a multiple of p that keeps every limb of a - b non-negative.
func subtract(a, b element) element {
	modulus := [limbCount]uint64{limbMask + 1 - wrapFactor, limbMask, limbMask, limbMask, limbMask}
	multiple := b.bound/modulus[0] + 1
	return buildElement(addBounds(a.bound, multiple, limbMask), func(index int) Op {
		return emit(VPSUBQ, b.limbs[index], emit(VPADDQ, getConstant(multiple*modulus[index]), loadVector(a.limbs[index])))
	})
}

// blend returns ifSet in the lanes of mask and ifClear in the others.
func blend(mask Register, ifSet, ifClear element) element {
	return buildElement(max(ifSet.bound, ifClear.bound), func(index int) Op {
		limb := emit(VMOVDQU64, ifClear.limbs[index])
		VMOVDQU64(ifSet.limbs[index], mask, limb)
		return limb
	})
}

// halfProduct is the low or the high 52 bits of a*b.
type halfProduct struct {
	accumulate func(...Op)
	a, b       Op
}

// column lists the half products of one limb of a product by the base-2 logarithm of their weight.
type column [3][]halfProduct

type product [2 * limbCount]column

// addTerm adds a*b*2^shift at columnIndex. The high half has weight 2^52, twice that of the next column.
func (p *product) addTerm(columnIndex, shift int, a, b Op) {
	p[columnIndex][shift] = append(p[columnIndex][shift], halfProduct{VPMADD52LUQ, a, b})
	p[columnIndex+1][shift+1] = append(p[columnIndex+1][shift+1], halfProduct{VPMADD52HUQ, a, b})
}

// emitSum evaluates each column by Horner's rule and wraps the upper five. It interleaves the columns,
// because each one is a dependency chain.
func (p *product) emitSum() element {
	var sums [len(p)]Op
	var bounds [len(p)]uint64
	for shift := len(column{}) - 1; shift >= 0; shift-- {
		for index, sum := range sums {
			if sum != nil {
				VPADDQ(sum, sum, sum)
				bounds[index] = addBounds(0, 2, bounds[index])
			}
		}
		for termIndex := range limbCount {
			for index := range sums {
				if termIndex >= len(p[index][shift]) {
					continue
				}
				if sums[index] == nil {
					sums[index] = emitZero()
				}
				term := p[index][shift][termIndex]
				term.accumulate(term.a, term.b, sums[index])
				bounds[index] = addBounds(bounds[index], 1, maxLimb)
			}
		}
	}
	var result element
	for index := range limbCount {
		result.limbs[index] = emit(VPADDQ, emit(VPMULLQ, getConstant(wrapFactor), sums[index+limbCount]), sums[index])
		result.bound = max(result.bound, addBounds(bounds[index], wrapFactor, bounds[index+limbCount]))
	}
	return result
}

// multiply leaves the carries to the consumer of the result, so that a sum of products pays for them once.
func multiply(a, b element) element {
	a, b = normalize(a), normalize(b)
	var p product
	for i := range limbCount {
		for j := range limbCount {
			p.addTerm(i+j, 0, a.limbs[i], b.limbs[j])
		}
	}
	return p.emitSum()
}

func square(a element) element {
	a = normalize(a)
	var p product
	for i := range limbCount {
		p.addTerm(2*i, 0, a.limbs[i], a.limbs[i])
		for j := range i {
			p.addTerm(i+j, 1, a.limbs[i], a.limbs[j])
		}
	}
	return p.emitSum()
}

// canonicalize returns the representative of a in [0, p) with 51-bit limbs.
func canonicalize(a element) element {
	a.bound = max(a.bound, maxLimb+1) // Forces a carry step, after which a < 2p.
	a = normalize(a)
	// The quotient a/p is the carry out of a + 19.
	var quotient Op = getConstant(wrapFactor)
	for _, limb := range a.limbs {
		quotient = emit(VPSRLQ, Imm(limbBits), emit(VPADDQ, quotient, limb))
	}
	carry := emit(VPMULLQ, getConstant(wrapFactor), quotient)
	return buildElement(limbMask, func(index int) Op {
		sum := emit(VPADDQ, carry, a.limbs[index])
		carry = emit(VPSRLQ, Imm(limbBits), sum)
		return emit(VPANDQ, getConstant(limbMask), sum)
	})
}

func getElementParameter(name string) element { return getElement(loadPointer(name), 0) }

func generateBinaryKernel(name string, operation func(a, b element) element) {
	generateKernel(name, "(result, a, b *byte)", func() {
		result, a, b := loadPointer("result"), loadPointer("a"), loadPointer("b")
		for half := range 2 {
			storeElement(getElement(result, half), operation(getElement(a, half), getElement(b, half)))
		}
	})
}

func generateFieldKernels() {
	generateBinaryKernel("addPair", add)
	generateBinaryKernel("subtractPair", subtract)
	generateBinaryKernel("multiplyPair", multiply)

	generateKernel("squarePair", "(result, a *byte, count int)", func() {
		result, a := loadPointer("result"), loadPointer("a")
		halves := []element{normalize(getElement(a, 0)), normalize(getElement(a, 1))}
		emitLoop(Load(Param("count"), GP64()), func() {
			for _, half := range halves {
				storeElement(half, square(half))
			}
		})
		for index, half := range halves {
			storeElement(getElement(result, index), half)
		}
	})

	generateKernel("copyLanes", "(destination, source *byte, lanes uint8)", func() {
		destination := getElementParameter("destination")
		storeElement(destination, blend(loadMask("lanes"), getElementParameter("source"), destination))
	})

	generateKernel("classifyLanes", "(a *byte) (zero, odd uint8)", func() {
		a := canonicalize(getElementParameter("a"))
		union := a.limbs[0]
		for _, limb := range a.limbs[1:] {
			union = emit(VPORQ, limb, union)
		}
		zero, odd := K(), K()
		VPTESTNMQ(union, union, zero)
		VPTESTMQ(getConstant(1), a.limbs[0], odd)
		storeMask(zero, "zero")
		storeMask(odd, "odd")
	})
}

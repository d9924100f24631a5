package main

import (
	"math"
	"slices"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

// AVX2 multiplies 32-bit operands, so its kernels split each 51-bit limb into 26 and 25 bits.
// They process the same memory layout as the IFMA kernels, four lanes at a time.
const (
	narrowLimbCount = 2 * limbCount
	lowLimbBits     = 26
	halfLaneCount   = laneCount / 2
	halfVectorBytes = vectorBytes / 2
)

// narrowElement is four field elements in radix 2^25.5. With 16 registers only one fits in
// registers, so the others are expressions whose limbs are emitted where they are consumed.
type narrowElement struct {
	emitLimb func(index int) Op
	bounds   [narrowLimbCount]uint64
}

func getNarrowBits(index int) uint64 { return uint64(lowLimbBits - index%2) }

func getNarrowMask(index int) uint64 { return 1<<getNarrowBits(index) - 1 }

// emitNarrow is emit for AVX2. It loads the last operand, which must be a register.
func emitNarrow(instruction func(...Op), operands ...Op) Op {
	destination, last := YMM(), len(operands)-1
	operands[last] = loadNarrow(operands[last])
	instruction(append(operands, destination)...)
	return destination
}

// adaptInstruction gives an instruction that has no AVX-512 form the signature of the others.
func adaptInstruction(instruction func(a, b, destination Op)) func(...Op) {
	return func(operands ...Op) { instruction(operands[0], operands[1], operands[2]) }
}

func emitAnd(a, b Op) Op { return emitNarrow(adaptInstruction(VPAND), a, b) }

func emitOr(a, b Op) Op { return emitNarrow(adaptInstruction(VPOR), a, b) }

func emitXor(a, b Op) Op { return emitNarrow(adaptInstruction(VPXOR), a, b) }

func emitBlend(mask, ifSet, ifClear Op) Op {
	destination := YMM()
	VBLENDVPD(loadNarrow(mask), ifSet, loadNarrow(ifClear), destination)
	return destination
}

func loadNarrow(operand Op) Op {
	if !IsMem(operand) {
		return operand
	}
	register := YMM()
	VMOVDQU(operand, register)
	return register
}

// narrowStack hands out aligned stack slots of four lanes.
type narrowStack struct {
	base      Register
	slotCount int
}

// newNarrowStack relies on consecutive calls of AllocLocal returning consecutive memory.
func newNarrowStack() *narrowStack {
	stack := &narrowStack{base: GP64()}
	LEAQ(AllocLocal(halfVectorBytes).Offset(halfVectorBytes-1), stack.base)
	ANDQ(I8(-halfVectorBytes), stack.base)
	return stack
}

func (s *narrowStack) spillVector(vector Op) Op {
	AllocLocal(halfVectorBytes)
	slot := Mem{Base: s.base, Disp: s.slotCount * halfVectorBytes}
	s.slotCount++
	VMOVDQU(loadNarrow(vector), slot)
	return slot
}

// evaluateLimbs emits count limbs now, passes each to keep, and returns what keep returned.
func evaluateLimbs(count int, emitLimb func(int) Op, keep func(Op) Op) func(int) Op {
	limbs := make([]Op, count)
	for index := range limbs {
		limbs[index] = keep(emitLimb(index))
	}
	return func(index int) Op { return limbs[index] }
}

func (s *narrowStack) spillElement(a narrowElement) narrowElement {
	return narrowElement{evaluateLimbs(narrowLimbCount, a.emitLimb, s.spillVector), a.bounds}
}

func buildNarrow(getBound func(index int) uint64, emitLimb func(index int) Op) narrowElement {
	result := narrowElement{emitLimb: emitLimb}
	for index := range result.bounds {
		result.bounds[index] = getBound(index)
	}
	return result
}

// splitLimbs converts 51-bit limbs that are at most maxLimb.
func splitLimbs(emitWideLimb func(index int) Op) narrowElement {
	return buildNarrow(func(int) uint64 { return maxLimb >> lowLimbBits }, func(index int) Op {
		if index%2 == 0 {
			return emitAnd(getConstant(getNarrowMask(0)), emitWideLimb(index/2))
		}
		return emitNarrow(VPSRLQ, Imm(lowLimbBits), emitWideLimb(index/2))
	})
}

// getNarrow refers to the first four lanes of array[elementIndex].
func getNarrow(array Mem, elementIndex int) narrowElement {
	return splitLimbs(func(index int) Op { return getElement(array, elementIndex).limbs[index] })
}

// storeNarrow is the inverse of getNarrow.
func storeNarrow(array Mem, elementIndex int, a narrowElement) {
	for index := 0; index < narrowLimbCount; index += 2 {
		if addBounds(a.bounds[index], 1<<lowLimbBits, a.bounds[index+1]) > maxLimb {
			storeNarrow(array, elementIndex, carryNarrow(a))
			return
		}
	}
	for index, destination := range getElement(array, elementIndex).limbs {
		VMOVDQU(emitNarrow(VPADDQ, a.emitLimb(2*index), emitNarrow(VPSLLQ, Imm(lowLimbBits), a.emitLimb(2*index+1))), destination)
	}
}

// carryNarrow returns a in registers after two interleaved carry chains.
func carryNarrow(a narrowElement) narrowElement {
	var limbs [narrowLimbCount]Op
	for index := range limbs {
		limbs[index] = loadNarrow(a.emitLimb(index))
	}
	for _, index := range []int{0, 5, 1, 6, 2, 7, 3, 8, 4, 9, 5, 0} {
		next, factor := (index+1)%narrowLimbCount, uint64(1)
		carry := emitNarrow(VPSRLQ, Imm(getNarrowBits(index)), limbs[index])
		if next == 0 {
			// The carry can exceed the 32 bits of VPMULUDQ, and 19 = 16 + 2 + 1.
			tripled := emitNarrow(VPADDQ, carry, emitNarrow(VPADDQ, carry, carry))
			carry, factor = emitNarrow(VPADDQ, tripled, emitNarrow(VPSLLQ, Imm(4), carry)), wrapFactor
		}
		limbs[next], a.bounds[next] = emitNarrow(VPADDQ, carry, limbs[next]), addBounds(a.bounds[next], factor, a.bounds[index]>>getNarrowBits(index))
		limbs[index], a.bounds[index] = emitAnd(getConstant(getNarrowMask(index)), limbs[index]), getNarrowMask(index)
	}
	return narrowElement{func(index int) Op { return limbs[index] }, a.bounds}
}

func addNarrow(a, b narrowElement) narrowElement {
	return buildNarrow(func(index int) uint64 { return addBounds(a.bounds[index], 1, b.bounds[index]) },
		func(index int) Op { return emitNarrow(VPADDQ, b.emitLimb(index), a.emitLimb(index)) })
}

// subtractNarrow adds a multiple of p that keeps every limb of a - b non-negative.
func subtractNarrow(a, b narrowElement) narrowElement {
	modulus := buildNarrow(getNarrowMask, nil).bounds
	modulus[0] -= wrapFactor - 1
	var multiple uint64
	for index, limb := range modulus {
		multiple = max(multiple, b.bounds[index]/limb+1)
	}
	return buildNarrow(func(index int) uint64 { return addBounds(a.bounds[index], multiple, modulus[index]) }, func(index int) Op {
		return emitNarrow(VPSUBQ, b.emitLimb(index), emitNarrow(VPADDQ, getConstant(multiple*modulus[index]), a.emitLimb(index)))
	})
}

func blendNarrow(mask Op, ifSet, ifClear narrowElement) narrowElement {
	return buildNarrow(func(index int) uint64 { return max(ifSet.bounds[index], ifClear.bounds[index]) },
		func(index int) Op { return emitBlend(mask, ifSet.emitLimb(index), ifClear.emitLimb(index)) })
}

// multiplier is the right operand of products: its limbs, and those times wrapFactor, on the stack.
type multiplier struct {
	limbs, wrappedLimbs [narrowLimbCount]Op
	bounds              [narrowLimbCount]uint64
}

func (m *multiplier) getElement() narrowElement {
	return narrowElement{func(index int) Op { return m.limbs[index] }, m.bounds}
}

// The lowest limb of a multiplier that wraps in a product, and in a square.
const (
	firstWrappedInProduct = 1
	firstWrappedInSquare  = narrowLimbCount / 2
)

func (s *narrowStack) prepareMultiplier(a narrowElement, firstWrapped int) *multiplier {
	if slices.Max(a.bounds[:]) > math.MaxUint32/wrapFactor {
		a = carryNarrow(a)
	}
	m := &multiplier{bounds: a.bounds}
	for index := range narrowLimbCount {
		limb := loadNarrow(a.emitLimb(index))
		if m.limbs[index] = s.spillVector(limb); index >= firstWrapped {
			m.wrappedLimbs[index] = s.spillVector(emitNarrow(VPMULUDQ, getConstant(wrapFactor), limb))
		}
	}
	return m
}

// replaceValue overwrites m with a, which is in registers, for the next iteration of a loop.
func (m *multiplier) replaceValue(a narrowElement) {
	for index, bound := range a.bounds {
		if bound > m.bounds[index] {
			panic("limb bound grows in a loop")
		}
		if VMOVDQU(a.emitLimb(index), m.limbs[index]); m.wrappedLimbs[index] != nil {
			VMOVDQU(emitNarrow(VPMULUDQ, getConstant(wrapFactor), a.emitLimb(index)), m.wrappedLimbs[index])
		}
	}
}

// emitProduct returns a*b in registers, carried. If isSquare is set, a equals b.
func emitProduct(a narrowElement, b *multiplier, isSquare bool) narrowElement {
	var sums [narrowLimbCount]Op
	var bounds [narrowLimbCount]uint64
	for i := range narrowLimbCount {
		shifted := []Op{loadNarrow(a.emitLimb(i))}
		for j := range narrowLimbCount {
			// Two odd limbs each stand half a bit higher than 25.5 times their index.
			shift := i & j & 1
			if isSquare && j < i {
				continue
			} else if isSquare && j > i {
				shift++
			}
			for last := len(shifted) - 1; last < shift; last++ {
				shifted = append(shifted, emitNarrow(VPADDQ, shifted[last], shifted[last]))
			}
			right, rightBound, column := b.limbs[j], b.bounds[j], (i+j)%narrowLimbCount
			if i+j >= narrowLimbCount {
				right, rightBound = b.wrappedLimbs[j], addBounds(0, wrapFactor, rightBound)
			}
			leftBound := addBounds(0, 1<<shift, a.bounds[i])
			if max(leftBound, rightBound) > math.MaxUint32 {
				panic("operand of VPMULUDQ exceeds 32 bits")
			}
			term := emitNarrow(VPMULUDQ, right, shifted[shift])
			if sums[column] != nil {
				term = emitNarrow(VPADDQ, term, sums[column])
			}
			sums[column], bounds[column] = term, addBounds(bounds[column], leftBound, rightBound)
		}
	}
	return carryNarrow(narrowElement{func(index int) Op { return sums[index] }, bounds})
}

func (m *multiplier) multiplyBy(a narrowElement) narrowElement { return emitProduct(a, m, false) }

func (m *multiplier) emitSquare() narrowElement { return emitProduct(m.getElement(), m, true) }

// spillProduct returns a*b on the stack.
func (s *narrowStack) spillProduct(a, b narrowElement) narrowElement {
	return s.spillElement(s.prepareMultiplier(b, firstWrappedInProduct).multiplyBy(a))
}

// spillSquare returns a*a on the stack.
func (s *narrowStack) spillSquare(a narrowElement) narrowElement {
	return s.spillElement(s.prepareMultiplier(a, firstWrappedInSquare).emitSquare())
}

// canonicalizeNarrow returns the limbs of the representative of a in [0, p).
func canonicalizeNarrow(a narrowElement) (limbs [narrowLimbCount]Op) {
	a = carryNarrow(a) // Now a < 2p, and the quotient a/p is the carry out of a + 19.
	var quotient Op = getConstant(wrapFactor)
	for index := range limbs {
		quotient = emitNarrow(VPSRLQ, Imm(getNarrowBits(index)), emitNarrow(VPADDQ, quotient, a.emitLimb(index)))
	}
	carry := emitNarrow(VPMULUDQ, getConstant(wrapFactor), quotient)
	for index := range limbs {
		sum := emitNarrow(VPADDQ, carry, a.emitLimb(index))
		carry, limbs[index] = emitNarrow(VPSRLQ, Imm(getNarrowBits(index)), sum), emitAnd(getConstant(getNarrowMask(index)), sum)
	}
	return limbs
}

package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
)

// Element indexes in a pointVector.
const (
	indexX = iota
	indexY
	indexZ
	indexT
)

// Element indexes in an addendVector.
const (
	indexYPlusX = iota
	indexYMinusX
	indexTwoZ
	indexTwoDT
)

// The formulas and the names a to h are those of RFC 8032, section 5.1.4.
// They are complete: the identity, equal points and torsion points need no special case.

func storeProducts(point Mem, e, f, g, h element) {
	storeElement(getElement(point, indexX), multiply(e, f))
	storeElement(getElement(point, indexY), multiply(g, h))
	storeElement(getElement(point, indexZ), multiply(f, g))
}

// generateAddition emits sum += addend, with the addend negated in the lanes of negate.
// If broadcast is set, addend points to one lane, which has Z = 1 and is added to every lane of sum.
func generateAddition(name string, broadcast bool) {
	generateKernel(name, "(sum, addend *byte, negate uint8)", func() {
		sum, addend, negate := loadPointer("sum"), loadPointer("addend"), loadMask("negate")
		spill := allocateSpillArea(5)
		getAddend := func(elementIndex int) element {
			source := getElement(addend, elementIndex)
			if !broadcast {
				return source
			}
			return buildElement(source.bound, func(index int) Op { return emit(VPBROADCASTQ, source.limbs[index]) })
		}

		// Negation swaps Y+X with Y-X and negates c, which swaps f with g.
		x, y, z := getElement(sum, indexX), getElement(sum, indexY), getElement(sum, indexZ)
		a := spill(multiply(subtract(y, x), blend(negate, getAddend(indexYPlusX), getAddend(indexYMinusX))))
		b := multiply(add(y, x), blend(negate, getAddend(indexYMinusX), getAddend(indexYPlusX)))
		c := multiply(getElement(sum, indexT), getAddend(indexTwoDT))
		e, h := spill(normalize(subtract(b, a))), spill(normalize(add(b, a)))
		var d element
		if broadcast {
			d = add(z, z)
		} else {
			d = multiply(z, getAddend(indexTwoZ))
		}
		f, g := normalize(subtract(d, c)), normalize(add(d, c))
		f, g = spill(blend(negate, g, f)), spill(blend(negate, f, g))
		storeElement(getElement(sum, indexT), multiply(e, h))
		storeProducts(sum, e, f, g, h)
	})
}

func generatePointKernels() {
	generateAddition("addPoints", false)
	generateAddition("addBroadcastPoint", true)

	generateKernel("doublePoints", "(points *byte, count int)", func() {
		points := loadPointer("points")
		spill := allocateSpillArea(4)
		x, y, z := getElement(points, indexX), getElement(points, indexY), getElement(points, indexZ)
		var e, h element
		emitLoop(Load(Param("count"), GP64()), func() {
			a, b, sumSquared := square(x), square(y), square(add(x, y))
			h = spill(normalize(add(a, b)))
			g := spill(normalize(subtract(a, b)))
			zSquared := square(z)
			e = spill(normalize(subtract(h, sumSquared)))
			f := spill(normalize(add(add(zSquared, zSquared), g)))
			storeProducts(points, e, f, g, h)
		})
		// Doubling does not read T, so only the last iteration needs it.
		storeElement(getElement(points, indexT), multiply(e, h))
	})

	generateKernel("convertToAddends", "(addends, points, twoD *byte)", func() {
		addends, points := loadPointer("addends"), loadPointer("points")
		x, y, z := getElement(points, indexX), getElement(points, indexY), getElement(points, indexZ)
		storeElement(getElement(addends, indexTwoDT), multiply(getElement(points, indexT), getElementParameter("twoD")))
		storeElement(getElement(addends, indexYPlusX), add(y, x))
		storeElement(getElement(addends, indexYMinusX), subtract(y, x))
		storeElement(getElement(addends, indexTwoZ), add(z, z))
	})
}

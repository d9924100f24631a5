package simd

import (
	"bytes"
	"math/bits"
	"sync"
)

const (
	// A scalar is split into partCount parts of partBits bits that share their doublings.
	partCount = laneCount
	partBits  = 256 / partCount

	keyDigitBits  = 4
	baseDigitBits = 8

	maxSteps = 256/keyDigitBits + 256/baseDigitBits
	// prefetchSteps is how many additions ahead rows are prefetched: the tables of 1,000 keys exceed the L2 cache.
	prefetchSteps = 4
)

// Table holds the multiples [m * 2^(32*part)]P of a point P. The table of a key takes 10 KiB.
// It is immutable.
type Table struct {
	digitBits int
	// rows holds addends by part and then by m, from 1 to 2^(digitBits-1).
	rows []row
}

var identityAddend = row{{1}, {1}, {2}, {0}}

// getNegatedBaseTable returns the table of -B, which has y = 4/5 and an odd x.
var getNegatedBaseTable = sync.OnceValue(func() *Table {
	encoding := [32]byte(bytes.Repeat([]byte{0x66}, 32))
	encoding[0], encoding[31] = 0x58, 0xe6
	return buildTables([][32]byte{encoding}, baseDigitBits)[0]
})

func (table *Table) getRow(part, magnitude int) *row {
	if magnitude == 0 {
		return &identityAddend
	}
	return &table.rows[part<<(table.digitBits-1)+magnitude-1]
}

// NewTables returns the tables of up to GroupSize keys, with nil for each key that is not a point.
func NewTables(keys [][32]byte) [GroupSize]*Table { return buildTables(keys, keyDigitBits) }

func buildTables(encodings [][32]byte, digitBits int) (tables [GroupSize]*Table) {
	var points [2]pointVector
	invalid := decodePoints(&points, encodings)
	for index := range encodings {
		if invalid>>index&1 == 0 {
			tables[index] = &Table{digitBits, make([]row, partCount<<(digitBits-1))}
		}
	}
	for first := 0; first < len(encodings); first += laneCount {
		fillTables(tables[first:first+laneCount], &points[first/laneCount], digitBits)
	}
	return tables
}

// fillTables writes the multiples of lane i of points to tables[i], unless that is nil. It overwrites points.
func fillTables(tables []*Table, points *pointVector, digitBits int) {
	var increment, multiple addendVector
	var discarded row
	for part := range partCount {
		if part > 0 {
			// points is the largest multiple in the previous part.
			doublePoints(points, partBits-(digitBits-1))
		}
		increment.setPoints(points)
		for magnitude := 1; magnitude <= 1<<(digitBits-1); magnitude++ {
			if magnitude > 1 {
				addPoints(points, &increment, 0)
			}
			var rows rowPointers
			for lane, table := range tables {
				rows[lane] = &discarded
				if table != nil {
					rows[lane] = table.getRow(part, magnitude)
				}
			}
			multiple.setPoints(points)
			scatterRows(&rows, &multiple.coordinates)
		}
	}
}

// Equation is the statement that R + [H]Key - [S]B has small order, where B is the base point.
// It is false if Key is nil or R is not a point.
type Equation struct {
	Key     *Table
	R, H, S [32]byte
}

// FindFalse evaluates up to GroupSize equations individually and returns the mask of the false ones.
func FindFalse(equations []Equation) uint16 {
	var encodings [GroupSize][32]byte
	var failed uint16
	for index := range equations {
		encodings[index] = equations[index].R
		if equations[index].Key == nil {
			failed |= 1 << index
		}
	}
	var r [2]pointVector
	failed |= decodePoints(&r, encodings[:len(equations)])
	for first := 0; first < len(equations); first += laneCount {
		count := min(laneCount, len(equations)-first)
		total := identityVector
		addTableProducts(&total, equations[first:first+count])
		total.add(&r[first/laneCount])
		failed |= (1<<count - 1) &^ uint16(total.clearCofactor()) << first
	}
	return failed
}

// tableProduct is a scalar multiplication by table lookup.
type tableProduct struct {
	table  *Table
	digits signedDigits
}

// addTableProducts sets lane i of total, which is the identity, to [H]Key - [S]B of equations[i].
// With four equations or fewer, each is spread over several lanes by the parts of its scalars:
// lane j works for equation j%slotCount on the slotCount parts from j-j%slotCount on.
func addTableProducts(total *pointVector, equations []Equation) {
	slotCount := 1 << bits.Len(uint(len(equations)-1))
	var keyProducts, baseProducts [laneCount]tableProduct
	for slot := range equations {
		keyProducts[slot].table, baseProducts[slot].table = equations[slot].Key, getNegatedBaseTable()
		keyProducts[slot].digits.setScalar(&equations[slot].H, keyDigitBits)
		baseProducts[slot].digits.setScalar(&equations[slot].S, baseDigitBits)
	}
	steps := make([]step, 0, maxSteps)
	for bitIndex := partBits - keyDigitBits; bitIndex >= 0; bitIndex -= keyDigitBits {
		steps = appendSteps(steps, keyProducts[:slotCount], bitIndex/keyDigitBits, partBits/keyDigitBits)
		if bitIndex%baseDigitBits == 0 {
			steps = appendSteps(steps, baseProducts[:slotCount], bitIndex/baseDigitBits, partBits/baseDigitBits)
		}
		steps[len(steps)-1].endsDigit = bitIndex > 0
	}
	runSteps(total, steps)
	upper := identityVector
	for distance := laneCount / 2; distance >= slotCount; distance /= 2 {
		upper.shiftLanes(total, distance)
		total.add(&upper)
	}
}

// step is one vector addition, followed by keyDigitBits doublings if endsDigit is set.
type step struct {
	rows      rowPointers
	negate    uint8
	endsDigit bool
}

func runSteps(total *pointVector, steps []step) {
	var addends addendVector
	prefetched := 0
	for index := range steps {
		for ; prefetched < min(len(steps), index+prefetchSteps); prefetched++ {
			prefetchRows(&steps[prefetched].rows)
		}
		gatherRows(&addends.coordinates, &steps[index].rows)
		addPoints(total, &addends, steps[index].negate)
		if steps[index].endsDigit {
			doublePoints(total, keyDigitBits)
		}
	}
}

// appendSteps appends the additions that cover the digit at digitIndex in every part of every product.
func appendSteps(steps []step, products []tableProduct, digitIndex, digitsPerPart int) []step {
	for partOffset := range products {
		steps = append(steps, step{})
		next := &steps[len(steps)-1]
		for lane := range laneCount {
			slot := lane & (len(products) - 1)
			part, product := lane-slot+partOffset, &products[slot]
			next.rows[lane] = &identityAddend
			if product.table != nil {
				magnitude, negative := product.digits.getDigit(part*digitsPerPart + digitIndex)
				next.rows[lane] = product.table.getRow(part, magnitude)
				next.negate |= negative << lane
			}
		}
	}
	return steps
}

package simd

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"
)

const (
	windowBits = 8
	// windowVectorCount is the number of vectors that hold one lane for each window of a scalar.
	windowVectorCount = 256 / windowBits / laneCount
	maxWindowDigit    = 1 << (windowBits - 1)
	// prefetchPoints is how many points ahead buckets are prefetched. In a node, other work evicts them between calls.
	prefetchPoints = 2
)

// Sum is an incremental multi-scalar multiplication by Pippenger's method. Each lane handles one window
// of the same scalar, so two lanes never update the same bucket, and the buckets persist until Finish.
type Sum struct {
	// buckets[v][m][lane] is the sum of the points whose digit in window 8v+lane is m, minus those where it is -m.
	// The buckets of digit 0 are never read by Finish; they spare Add a branch.
	buckets [windowVectorCount][maxWindowDigit + 1][laneCount]row

	// The working vectors are here because a large allocation is aligned to cache lines and the stack is not.
	decoded  [2]pointVector
	addends  addendVector
	selected [windowVectorCount]pointVector
}

// bucketSelection is the buckets to which one point is added, and the lanes in which it is negated.
type bucketSelection struct {
	rows        [windowVectorCount]rowPointers
	negate      [windowVectorCount]uint8
	vectorCount int
}

var sumPool = sync.Pool{New: func() any { return new(Sum) }}

// NewSum returns an empty Sum.
func NewSum() *Sum {
	sum := sumPool.Get().(*Sum)
	for vectorIndex := range sum.buckets {
		for magnitude := range sum.buckets[vectorIndex] {
			for lane := range laneCount {
				sum.buckets[vectorIndex][magnitude][lane] = identityPoint
			}
		}
	}
	return sum
}

// Add adds [scalars[i]]encodings[i] for each i. A scalar below 2^127 takes half as many additions.
// If an encoding is not a point, Add returns false and the sum is unspecified.
func (sum *Sum) Add(encodings, scalars [][32]byte) bool {
	var selections [GroupSize]bucketSelection
	for group := range slices.Chunk(encodings, GroupSize) {
		for index := range group {
			sum.selectBuckets(&selections[index], &scalars[index])
			if index < prefetchPoints {
				selections[index].prefetchBuckets()
			}
		}
		if decodePoints(&sum.decoded, group) != 0 {
			return false
		}
		for index := range group {
			if index%laneCount == 0 {
				sum.addends.setPoints(&sum.decoded[index/laneCount])
			}
			if index+prefetchPoints < len(group) {
				selections[index+prefetchPoints].prefetchBuckets()
			}
			sum.addToBuckets(&sum.addends.coordinates[0][0][index%laneCount], &selections[index])
		}
		scalars = scalars[len(group):]
	}
	return true
}

func (sum *Sum) selectBuckets(selection *bucketSelection, scalar *[32]byte) {
	selection.vectorCount = windowVectorCount
	if scalar[15] < 0x80 && [16]byte(scalar[16:]) == [16]byte{} {
		selection.vectorCount /= 2
	}
	// Each byte of biased is a signed digit plus 127, as in signedDigits. One word holds those of one vector.
	const ones, gatherLowBits = 0x0101010101010101, 0x0102040810204080
	var biased, carry uint64
	for vectorIndex := range selection.vectorCount {
		biased, carry = bits.Add64(binary.LittleEndian.Uint64(scalar[laneCount*vectorIndex:]), 127*ones, carry)
		isPositive := biased >> 7 & ones
		isNegated := isPositive ^ ones
		magnitudes := (biased&(127*ones) ^ 127*isNegated) + isPositive
		selection.negate[vectorIndex] = uint8(isNegated * gatherLowBits >> 56)
		rows, buckets := &selection.rows[vectorIndex], &sum.buckets[vectorIndex]
		for lane := range laneCount {
			rows[lane] = &buckets[uint8(magnitudes)][lane]
			magnitudes >>= windowBits
		}
	}
}

func (selection *bucketSelection) prefetchBuckets() {
	for vectorIndex := range selection.vectorCount {
		prefetchRows(&selection.rows[vectorIndex])
	}
}

// addToBuckets runs each phase for all vectors before the next, so that the processor overlaps independent work.
func (sum *Sum) addToBuckets(addend *uint64, selection *bucketSelection) {
	for vectorIndex := range selection.vectorCount {
		gatherRows(&sum.selected[vectorIndex].coordinates, &selection.rows[vectorIndex])
	}
	for vectorIndex := range selection.vectorCount {
		addBroadcastPoint(&sum.selected[vectorIndex], addend, selection.negate[vectorIndex])
	}
	for vectorIndex := range selection.vectorCount {
		scatterRows(&selection.rows[vectorIndex], &sum.selected[vectorIndex].coordinates)
	}
}

// Finish reports whether the sum has small order. The Sum must not be used afterwards.
func (sum *Sum) Finish() bool {
	defer sumPool.Put(sum)
	total := identityVector
	for vectorIndex := windowVectorCount - 1; vectorIndex >= 0; vectorIndex-- {
		sum.addWeightedBuckets(&total, vectorIndex)
		if vectorIndex > 0 {
			doublePoints(&total, laneCount*windowBits)
		}
	}
	// Lane i has weight 2^(i*windowBits). Each step folds the upper half of the remaining lanes into the lower.
	upper := identityVector
	for distance := laneCount / 2; distance > 0; distance /= 2 {
		upper.shiftLanes(&total, distance)
		doublePoints(&upper, distance*windowBits)
		total.add(&upper)
	}
	return total.clearCofactor()&1 != 0
}

// addWeightedBuckets adds [m]buckets[vectorIndex][m] to total for each m, as a sum of suffix sums.
func (sum *Sum) addWeightedBuckets(total *pointVector, vectorIndex int) {
	suffixSum := identityVector
	var selected pointVector
	for magnitude := maxWindowDigit; magnitude > 0; magnitude-- {
		var rows rowPointers
		for lane := range rows {
			rows[lane] = &sum.buckets[vectorIndex][magnitude][lane]
		}
		gatherRows(&selected.coordinates, &rows)
		suffixSum.add(&selected)
		total.add(&suffixSum)
	}
}

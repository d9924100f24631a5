package avx512

import (
	"slices"
	"sync"
)

const (
	windowBits = 8
	// windowVectorCount is the number of vectors that hold one lane for each window of a scalar.
	windowVectorCount = 256 / windowBits / laneCount
	maxWindowDigit    = 1 << (windowBits - 1)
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
	for group := range slices.Chunk(encodings, GroupSize) {
		if decodePoints(&sum.decoded, group) != 0 {
			return false
		}
		for index := range group {
			if index%laneCount == 0 {
				sum.addends.setPoints(&sum.decoded[index/laneCount])
			}
			sum.addToBuckets(&sum.addends.coordinates[0][0][index%laneCount], &scalars[index])
		}
		scalars = scalars[len(group):]
	}
	return true
}

func (sum *Sum) addToBuckets(addend *uint64, scalar *[32]byte) {
	vectorCount := windowVectorCount
	if scalar[15] < 0x80 && [16]byte(scalar[16:]) == [16]byte{} {
		vectorCount /= 2
	}
	var digits signedDigits
	digits.setScalar(scalar, windowBits)
	var rows [windowVectorCount]rowPointers
	var negate [windowVectorCount]uint8
	// Each phase runs for all vectors before the next, so that the processor overlaps independent work.
	for vectorIndex := range vectorCount {
		var mask uint8
		for lane := range laneCount {
			magnitude, negative := digits.getDigit(vectorIndex*laneCount + lane)
			rows[vectorIndex][lane] = &sum.buckets[vectorIndex][magnitude][lane]
			mask |= negative << lane
		}
		negate[vectorIndex] = mask
		gatherRows(&sum.selected[vectorIndex].coordinates, &rows[vectorIndex])
	}
	for vectorIndex := range vectorCount {
		addBroadcastPoint(&sum.selected[vectorIndex], addend, negate[vectorIndex])
	}
	for vectorIndex := range vectorCount {
		scatterRows(&rows[vectorIndex], &sum.selected[vectorIndex].coordinates)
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

//go:build !purego

package batchsha

import (
	"math"
	"math/big"

	"golang.org/x/sys/cpu"
)

var hasKernel = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW

// The constants of FIPS 180-4, sections 4.2.2 and 5.3.3, which the kernel reads.
var (
	roundConstants [64]uint32
	initialState   [8]uint32
	laneIndexes    [LaneCount]uint32
	// byteSwap is the VPSHUFB operand that reverses the bytes of each word.
	byteSwap [4 * LaneCount]byte
)

func init() {
	fillRootFractions(roundConstants[:], math.Cbrt)
	fillRootFractions(initialState[:], math.Sqrt)
	for index := range byteSwap {
		byteSwap[index], laneIndexes[index/4] = byte(index%16^3), uint32(index/4)
	}
}

// fillRootFractions writes the first 32 fractional bits of the roots of the first primes.
func fillRootFractions(words []uint32, computeRoot func(float64) float64) {
	for candidate := int64(2); len(words) > 0; candidate++ {
		if big.NewInt(candidate).ProbablyPrime(0) {
			words[0], words = uint32(uint64(computeRoot(float64(candidate))*(1<<32))), words[1:]
		}
	}
}

// hashLanes hashes, in each lane, the padded blocks of buffer from the byte offset
// firstBlocks to the byte offset lastBlocks. It overwrites firstBlocks.
//
//go:noescape
func hashLanes(digests *[LaneCount][32]byte, buffer *byte, firstBlocks, lastBlocks *[LaneCount]uint32)

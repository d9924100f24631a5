//go:build !purego

package simd

import "golang.org/x/sys/cpu"

// Supported reports whether the processor can run this package. GODEBUG=cpu.avx2=off clears it.
var Supported = cpu.X86.HasAVX2

// UsesIFMA selects the kernels' AVX-512 instructions instead of their AVX2 instructions.
// GODEBUG=cpu.avx512ifma=off clears it. Only tests assign to it.
var UsesIFMA = Supported && cpu.X86.HasAVX512F && cpu.X86.HasAVX512IFMA && cpu.X86.HasAVX512DQ &&
	cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VL

// The result of a field kernel may alias its operands.

//go:noescape
func addPair(result, a, b *elementPair)

//go:noescape
func subtractPair(result, a, b *elementPair)

//go:noescape
func multiplyPair(result, a, b *elementPair)

// squarePair sets result to a^(2^count), for count >= 1.
//
//go:noescape
func squarePair(result, a *elementPair, count int)

// copyLanes copies the lanes whose bit is set in lanes.
//
//go:noescape
func copyLanes(destination, source *elementVector, lanes uint8)

// classifyLanes returns the masks of the lanes whose canonical value is zero and odd.
//
//go:noescape
func classifyLanes(a *elementVector) (zero, odd uint8)

// addPoints adds addend to sum, or subtracts it in the lanes whose bit is set in negate.
//
//go:noescape
func addPoints(sum *pointVector, addend *addendVector, negate uint8)

// addBroadcastPoint is addPoints with the same addend in every lane.
// addend points to the first limb of a lane of an addendVector, and that lane has Z = 1.
//
//go:noescape
func addBroadcastPoint(sum *pointVector, addend *uint64, negate uint8)

// doublePoints multiplies points by 2^count, for count >= 1.
//
//go:noescape
func doublePoints(points *pointVector, count int)

//go:noescape
func convertToAddends(addends *addendVector, points *pointVector, twoD *elementVector)

//go:noescape
func gatherRows(vector *coordinateVector, rows *rowPointers)

//go:noescape
func prefetchRows(rows *rowPointers)

//go:noescape
func scatterRows(rows *rowPointers, vector *coordinateVector)

// compressBlocks applies the SHA-512 compression function to the lanes of state whose bit is set in lanes.
// It reads the blocks of all lanes.
//
//go:noescape
func compressBlocks(state *hashState, blocks *[laneCount]*hashBlock, lanes uint8)

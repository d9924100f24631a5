// Package simd implements the arithmetic of Ed25519 verification on eight 64-bit lanes, with AVX-512 IFMA or AVX2.
// It runs in variable time and must not be used with private keys. Its functions require Supported.
//
// Point encodings follow ZIP-215: the y coordinate need not be reduced, and x = 0 may have either sign.
// Scalars are little-endian and less than 2^253.
package simd

//go:generate go run -C generator . -out ../kernels_amd64.s -pkg simd

const (
	laneCount = 8
	limbCount = 5
	limbBits  = 51
	limbMask  = 1<<limbBits - 1

	// GroupSize is the number of points that are decoded together, in the same time as one.
	GroupSize = 2 * laneCount
)

// element is a field element modulo p = 2^255 - 19 in radix 2^51. Every limb is less than 2^52.
type element [limbCount]uint64

// elementVector is one element in each lane.
type elementVector [limbCount][laneCount]uint64

// elementPair is two independent vectors, which hide each other's latency in a chain of squarings.
type elementPair [2]elementVector

// coordinateVector is the four coordinates of one point in each lane.
type coordinateVector [4]elementVector

// row is one lane of a coordinateVector in contiguous memory.
type row [4]element

// rowPointers selects one row for each lane.
type rowPointers [laneCount]*row

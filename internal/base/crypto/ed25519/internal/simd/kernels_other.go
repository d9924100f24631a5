//go:build !amd64 || purego

package simd

// Supported reports whether the processor can run this package.
var Supported = false

// UsesIFMA reports whether the kernels use AVX-512 instead of AVX2.
var UsesIFMA = false

const unsupported = "simd: kernel called although Supported is false"

func addPair(result, a, b *elementPair) { panic(unsupported) }

func subtractPair(result, a, b *elementPair) { panic(unsupported) }

func multiplyPair(result, a, b *elementPair) { panic(unsupported) }

func squarePair(result, a *elementPair, count int) { panic(unsupported) }

func copyLanes(destination, source *elementVector, lanes uint8) { panic(unsupported) }

func classifyLanes(a *elementVector) (zero, odd uint8) { panic(unsupported) }

func addPoints(sum *pointVector, addend *addendVector, negate uint8) { panic(unsupported) }

func addBroadcastPoint(sum *pointVector, addend *uint64, negate uint8) { panic(unsupported) }

func doublePoints(points *pointVector, count int) { panic(unsupported) }

func convertToAddends(addends *addendVector, points *pointVector, twoD *elementVector) {
	panic(unsupported)
}

func gatherRows(vector *coordinateVector, rows *rowPointers) { panic(unsupported) }

func prefetchRows(rows *rowPointers) { panic(unsupported) }

func scatterRows(rows *rowPointers, vector *coordinateVector) { panic(unsupported) }

func compressBlocks(state *hashState, blocks *[laneCount]*hashBlock, lanes uint8) { panic(unsupported) }

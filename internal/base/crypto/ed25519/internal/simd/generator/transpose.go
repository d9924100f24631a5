package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
)

// Immediates of VSHUFI64X2 that select two 128-bit blocks from each source.
const (
	evenBlocks = U8(0x88)
	oddBlocks  = U8(0xdd)
	lowBlocks  = U8(0x44)
	highBlocks = U8(0xee)
	// swapMiddleBlocks applies to two equal sources.
	swapMiddleBlocks = U8(0xd8)
)

const (
	pointWords     = 4 * limbCount
	cacheLineBytes = 64
)

// loadRowPointers loads a parameter that points to one pointer for each lane.
func loadRowPointers(parameter string) (rows [laneCount]Mem) {
	array := loadPointer(parameter)
	for lane := range rows {
		rows[lane].Base = GP64()
		MOVQ(array.Offset(8*lane), rows[lane].Base)
	}
	return rows
}

// gatherWords returns the four words from firstWord on of each row, with row i in lane i.
func gatherWords(rows [laneCount]Mem, firstWord int) (words [4]Op) {
	var pairs [4]Op
	for index, lane := range []int{0, 1, 4, 5} {
		first := emit(VBROADCASTI64X4, rows[lane].Offset(8*firstWord))
		pairs[index] = emit(VINSERTI64X4, U8(1), rows[lane+2].Offset(8*firstWord), first)
	}
	for index, unpack := range []func(...Op){VPUNPCKLQDQ, VPUNPCKHQDQ} {
		low, high := emit(unpack, pairs[1], pairs[0]), emit(unpack, pairs[3], pairs[2])
		words[index], words[index+2] = emit(VSHUFI64X2, evenBlocks, high, low), emit(VSHUFI64X2, oddBlocks, high, low)
	}
	return words
}

// scatterWords is the inverse of gatherWords.
func scatterWords(rows [laneCount]Mem, firstWord int, words [4]Op) {
	for parity, unpack := range []func(...Op){VPUNPCKLQDQ, VPUNPCKHQDQ} {
		low, high := emit(unpack, words[1], words[0]), emit(unpack, words[3], words[2])
		for half, blocks := range []Op{lowBlocks, highBlocks} {
			pair := ZMM()
			VSHUFI64X2(blocks, high, low, pair)
			VSHUFI64X2(swapMiddleBlocks, pair, pair, pair)
			VMOVDQU64(pair.AsY(), rows[4*half+parity].Offset(8*firstWord))
			VEXTRACTI64X4(U8(1), pair, rows[4*half+parity+2].Offset(8*firstWord))
		}
	}
}

func generateTransposeKernels() {
	generateKernel("gatherRows", "(vector, rows *byte)", func() {
		vector, rows := loadPointer("vector"), loadRowPointers("rows")
		for firstWord := 0; firstWord < pointWords; firstWord += 4 {
			for index, word := range gatherWords(rows, firstWord) {
				VMOVDQU64(word, vector.Offset((firstWord+index)*vectorBytes))
			}
		}
	})

	generateKernel("prefetchRows", "(rows *byte)", func() {
		for _, row := range loadRowPointers("rows") {
			for offset := 0; offset < 8*pointWords; offset += cacheLineBytes {
				PREFETCHT0(row.Offset(offset))
			}
		}
	})

	generateKernel("scatterRows", "(rows, vector *byte)", func() {
		vector, rows := loadPointer("vector"), loadRowPointers("rows")
		for firstWord := 0; firstWord < pointWords; firstWord += 4 {
			var words [4]Op
			for index := range words {
				words[index] = loadVector(vector.Offset((firstWord + index) * vectorBytes))
			}
			scatterWords(rows, firstWord, words)
		}
	})
}

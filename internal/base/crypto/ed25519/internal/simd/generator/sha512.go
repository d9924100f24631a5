package main

import (
	"math/big"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
)

// The algorithm and the names a to h are those of FIPS 180-4, section 6.4.
const (
	roundCount = 80
	blockWords = 16
)

// Truth tables for VPTERNLOGQ.
const (
	parityTable   = U8(0x96)
	choiceTable   = U8(0xca)
	majorityTable = U8(0xe8)
)

// defineRoundConstants emits the first 64 fractional bits of the cube roots of the first 80 primes.
func defineRoundConstants() Mem {
	table := GLOBL("sha512RoundConstants", RODATA|NOPTR)
	for round, candidate := 0, int64(2); round < roundCount; candidate++ {
		radicand := big.NewInt(candidate)
		if !radicand.ProbablyPrime(0) {
			continue
		}
		radicand.Lsh(radicand, 3*64)
		var root, cube big.Int
		for bit := 64 + 3; bit >= 0; bit-- {
			if cube.Exp(root.SetBit(&root, bit, 1), big.NewInt(3), nil).Cmp(radicand) > 0 {
				root.SetBit(&root, bit, 0)
			}
		}
		DATA(8*round, U64(root.And(&root, new(big.Int).SetUint64(1<<64-1)).Uint64()))
		round++
	}
	return table
}

// defineByteSwap emits the VPSHUFB operand that reverses the bytes of each word.
func defineByteSwap() Mem {
	table := GLOBL("byteSwap", RODATA|NOPTR)
	for offset := 0; offset < vectorBytes; offset += 16 {
		DATA(offset, U64(0x0001020304050607))
		DATA(offset+8, U64(0x08090a0b0c0d0e0f))
	}
	return table
}

// emitSigma returns the exclusive or of two rotations of x and of lastInstruction, a rotation or a shift.
func emitSigma(x Op, firstBits, secondBits U8, lastInstruction func(...Op), lastBits U8) Op {
	result := emit(VPRORQ, firstBits, x)
	VPTERNLOGQ(parityTable, emit(VPRORQ, secondBits, x), emit(lastInstruction, lastBits, x), result)
	return result
}

func emitLogic(table U8, x, y, z Op) Op {
	result := emit(VMOVDQA64, x)
	VPTERNLOGQ(table, z, y, result)
	return result
}

func addWords(sum Op, terms ...Op) Op {
	for _, term := range terms {
		sum = emit(VPADDQ, term, sum)
	}
	return sum
}

// emitRound emits one round and replaces the round's schedule word by the one that is due 16 rounds later.
// The roles rotate through the registers of state.
func emitRound(state [8]Op, schedule [blockWords]Op, round int, constant Mem) {
	getState := func(role int) Op { return state[(role-round)&7] }
	getWord := func(offset int) Op { return schedule[(round+offset)%blockWords] }
	a, b, c, d := getState(0), getState(1), getState(2), getState(3)
	e, f, g, h := getState(4), getState(5), getState(6), getState(7)
	t1 := addWords(emit(VPADDQ_BCST, constant, getWord(0)), h, emitLogic(choiceTable, e, f, g), emitSigma(e, 14, 18, VPRORQ, 41))
	VPADDQ(t1, d, d)
	VPADDQ(t1, addWords(emitLogic(majorityTable, a, b, c), emitSigma(a, 28, 34, VPRORQ, 39)), h)
	increment := addWords(getWord(9), emitSigma(getWord(1), 1, 8, VPSRLQ, 7), emitSigma(getWord(14), 19, 61, VPSRLQ, 6))
	VPADDQ(increment, getWord(0), getWord(0))
}

func generateSHA512Kernel() {
	roundConstants, byteSwap := defineRoundConstants(), defineByteSwap()
	narrowKernels["compressBlocks"] = func(stack *narrowStack) { emitNarrowCompression(stack, roundConstants, byteSwap) }
	generateKernel("compressBlocks", "(state, blocks *byte, lanes uint8)", func() {
		rows := loadRowPointers("blocks")
		var schedule [blockWords]Op
		for firstWord := 0; firstWord < blockWords; firstWord += 4 {
			for index, word := range gatherWords(rows, firstWord) {
				schedule[firstWord+index] = emit(VPSHUFB, byteSwap, word)
			}
		}
		stateMemory := loadPointer("state")
		var state [8]Op
		for index := range state {
			state[index] = loadVector(stateMemory.Offset(index * vectorBytes))
		}

		constant, count := GP64(), GP64()
		LEAQ(roundConstants, constant)
		MOVQ(U32(roundCount/blockWords), count)
		emitLoop(count, func() {
			for round := range blockWords {
				emitRound(state, schedule, round, Mem{Base: constant, Disp: 8 * round})
			}
			ADDQ(U32(8*blockWords), constant)
		})

		lanes := loadMask("lanes")
		for index, word := range state {
			previous := stateMemory.Offset(index * vectorBytes)
			VMOVDQU64(addWords(word, previous), lanes, previous)
		}
	})
}

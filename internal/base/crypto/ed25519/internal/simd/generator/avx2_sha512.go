package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
)

// emitNarrowRotations returns the exclusive or of the right rotations of x by each of bitCounts.
func emitNarrowRotations(x Op, bitCounts ...U8) (result Op) {
	for _, bitCount := range bitCounts {
		rotated := emitOr(emitNarrow(VPSRLQ, bitCount, x), emitNarrow(VPSLLQ, 64-bitCount, x))
		if result != nil {
			rotated = emitXor(rotated, result)
		}
		result = rotated
	}
	return result
}

func emitNarrowScheduleSigma(word Op, firstBits, secondBits, shiftBits U8) Op {
	word = loadNarrow(word)
	return emitXor(emitNarrowRotations(word, firstBits, secondBits), emitNarrow(VPSRLQ, shiftBits, word))
}

// emitNarrowRound follows emitRound. The schedule is on the stack.
func emitNarrowRound(state [8]Op, word Op, round int, constant Mem) {
	getState := func(role int) Op { return state[(role-round)&7] }
	a, b, c, d, e, f, g, h := getState(0), getState(1), getState(2), getState(3), getState(4), getState(5), getState(6), getState(7)
	roundConstant := YMM()
	VPBROADCASTQ(constant, roundConstant)
	VPADDQ(emitNarrow(VPADDQ, word, roundConstant), h, h)
	VPADDQ(emitXor(g, emitAnd(e, emitXor(f, g))), h, h)
	VPADDQ(emitNarrowRotations(e, 14, 18, 41), h, h)
	VPADDQ(h, d, d)
	VPADDQ(emitXor(b, emitAnd(emitXor(a, b), emitXor(b, c))), h, h)
	VPADDQ(emitNarrowRotations(a, 28, 34, 39), h, h)
}

// emitNarrowSchedule replaces schedule by the words of the next 16 rounds.
func emitNarrowSchedule(schedule [blockWords]Op) {
	for index, word := range schedule {
		sum := emitNarrow(VPADDQ, schedule[(index+9)%blockWords], word)
		VPADDQ(emitNarrowScheduleSigma(schedule[(index+1)%blockWords], 1, 8, 7), sum, sum)
		VPADDQ(emitNarrowScheduleSigma(schedule[(index+14)%blockWords], 19, 61, 6), sum, sum)
		VMOVDQU(sum, word)
	}
}

func emitNarrowCompression(stack *narrowStack, roundConstants, byteSwap Mem) {
	stateMemory, blocks, emitMask := loadPointer("state"), loadPointer("blocks"), loadNarrowMask("lanes", stack)
	emitForHalves(func() {
		var rows [halfLaneCount]Mem
		for lane := range rows {
			rows[lane].Base = GP64()
			MOVQ(blocks.Offset(8*lane), rows[lane].Base)
		}
		var schedule [blockWords]Op
		for firstWord := 0; firstWord < blockWords; firstWord += 2 {
			for index, word := range gatherWordPair(rows[:], firstWord) {
				schedule[firstWord+index] = stack.spillVector(emitNarrow(VPSHUFB, byteSwap, word))
			}
		}
		var state [8]Op
		for index := range state {
			state[index] = loadNarrow(stateMemory.Offset(index * vectorBytes))
		}

		constant, count := GP64(), GP64()
		LEAQ(roundConstants, constant)
		MOVQ(U32(roundCount/blockWords), count)
		JMP(LabelRef("rounds"))
		emitLoop(count, func() {
			emitNarrowSchedule(schedule)
			Label("rounds")
			for round, word := range schedule {
				emitNarrowRound(state, word, round, Mem{Base: constant, Disp: 8 * round})
			}
			ADDQ(U32(8*blockWords), constant)
		})

		lanes := emitMask()
		for index, word := range state {
			previous := stateMemory.Offset(index * vectorBytes)
			VMOVDQU(emitBlend(lanes, emitNarrow(VPADDQ, previous, word), previous), previous)
		}
	}, stateMemory, blocks)
}

//go:build !purego

#include "textflag.h"

// SHA-256 (FIPS 180-4, section 6.2) in sixteen 32-bit lanes. Z0 to Z7 hold the working
// variables a to h, Z16 to Z31 the message schedule, and Z8 to Z15 temporaries.

// Truth tables for VPTERNLOGD.
#define PARITY $0x96
#define CHOICE $0xca
#define MAJORITY $0xe8

// A transposition exchanges each bit of the register index with that bit of the lane index.
// SELECT_BIT chooses the bit, and SWAP handles two registers whose indexes differ in it.
#define SELECT_BIT(bit, lanesWithBit) \
	MOVL $bit, AX; VPBROADCASTD AX, Z9; VPXORD ·laneIndexes(SB), Z9, Z9; \
	MOVL $lanesWithBit, AX; KMOVW AX, K2; KNOTW K2, K3

#define SWAP(low, high) \
	VMOVDQA32 low, Z8; VPERMD high, Z9, K2, low; VPERMD Z8, Z9, K3, high

#define LOAD_BLOCK(lane, block) \
	MOVL (4*lane)(BX), AX; VMOVDQU32 (SI)(AX*1), block; VPSHUFB Z15, block, block

// ADD_SIGMA adds to sum the exclusive or of two rotations of x and a third rotation or a shift.
#define ADD_SIGMA(x, firstBits, secondBits, THIRD, thirdBits, sum) \
	VPRORD $firstBits, x, Z8; VPRORD $secondBits, x, Z9; THIRD $thirdBits, x, Z10; \
	VPTERNLOGD PARITY, Z10, Z9, Z8; VPADDD Z8, sum, sum

#define ADD_LOGIC(table, x, y, z, sum) \
	VMOVDQA32 x, Z8; VPTERNLOGD table, z, y, Z8; VPADDD Z8, sum, sum

#define ROUND(index, word, a, b, c, d, e, f, g, h) \
	VPADDD.BCST (4*index)(R8), word, Z8; VPADDD Z8, h, h; \
	ADD_LOGIC(CHOICE, e, f, g, h); ADD_SIGMA(e, 6, 11, VPRORD, 25, h); VPADDD h, d, d; \
	ADD_LOGIC(MAJORITY, a, b, c, h); ADD_SIGMA(a, 2, 13, VPRORD, 22, h)

// SCHEDULE replaces word 0 of the schedule by word 16.
#define SCHEDULE(word0, word1, word9, word14) \
	VPADDD word9, word0, word0; ADD_SIGMA(word1, 7, 18, VPSRLD, 3, word0); ADD_SIGMA(word14, 17, 19, VPSRLD, 10, word0)

// The digests array holds the intermediate hash value, one word of all lanes per 64 bytes.
#define INITIALIZE(index, variable) \
	VPBROADCASTD ·initialState+(4*index)(SB), variable; VMOVDQU32 variable, (64*index)(DI)

// ACCUMULATE changes only the lanes in K1, whose messages had another block.
#define ACCUMULATE(index, variable) \
	VMOVDQU32 (64*index)(DI), Z8; VPADDD variable, Z8, K1, Z8; VMOVDQA32 Z8, variable; VMOVDQU32 Z8, (64*index)(DI)

#define STORE_DIGESTS(lane, pair) \
	VPSHUFB Z15, pair, Z8; VMOVDQU Y8, (32*lane)(DI); VEXTRACTI64X4 $1, Z8, (32*lane+256)(DI)

// func hashLanes(digests *[16][32]byte, buffer *byte, firstBlocks, lastBlocks *[16]uint32)
TEXT ·hashLanes(SB), NOSPLIT, $0-32
	MOVQ digests+0(FP), DI
	MOVQ buffer+8(FP), SI
	MOVQ firstBlocks+16(FP), BX
	MOVQ lastBlocks+24(FP), DX
	VMOVDQU32 ·byteSwap(SB), Z15
	KXNORW K1, K1, K1
	INITIALIZE(0, Z0); INITIALIZE(1, Z1); INITIALIZE(2, Z2); INITIALIZE(3, Z3)
	INITIALIZE(4, Z4); INITIALIZE(5, Z5); INITIALIZE(6, Z6); INITIALIZE(7, Z7)

nextBlock:
	LOAD_BLOCK(0, Z16); LOAD_BLOCK(1, Z17); LOAD_BLOCK(2, Z18); LOAD_BLOCK(3, Z19)
	LOAD_BLOCK(4, Z20); LOAD_BLOCK(5, Z21); LOAD_BLOCK(6, Z22); LOAD_BLOCK(7, Z23)
	LOAD_BLOCK(8, Z24); LOAD_BLOCK(9, Z25); LOAD_BLOCK(10, Z26); LOAD_BLOCK(11, Z27)
	LOAD_BLOCK(12, Z28); LOAD_BLOCK(13, Z29); LOAD_BLOCK(14, Z30); LOAD_BLOCK(15, Z31)
	SELECT_BIT(1, 0xaaaa)
	SWAP(Z16, Z17); SWAP(Z18, Z19); SWAP(Z20, Z21); SWAP(Z22, Z23)
	SWAP(Z24, Z25); SWAP(Z26, Z27); SWAP(Z28, Z29); SWAP(Z30, Z31)
	SELECT_BIT(2, 0xcccc)
	SWAP(Z16, Z18); SWAP(Z17, Z19); SWAP(Z20, Z22); SWAP(Z21, Z23)
	SWAP(Z24, Z26); SWAP(Z25, Z27); SWAP(Z28, Z30); SWAP(Z29, Z31)
	SELECT_BIT(4, 0xf0f0)
	SWAP(Z16, Z20); SWAP(Z17, Z21); SWAP(Z18, Z22); SWAP(Z19, Z23)
	SWAP(Z24, Z28); SWAP(Z25, Z29); SWAP(Z26, Z30); SWAP(Z27, Z31)
	SELECT_BIT(8, 0xff00)
	SWAP(Z16, Z24); SWAP(Z17, Z25); SWAP(Z18, Z26); SWAP(Z19, Z27)
	SWAP(Z20, Z28); SWAP(Z21, Z29); SWAP(Z22, Z30); SWAP(Z23, Z31)
	LEAQ ·roundConstants(SB), R8
	MOVQ $3, CX

nextRounds:
	ROUND(0, Z16, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7); SCHEDULE(Z16, Z17, Z25, Z30)
	ROUND(1, Z17, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6); SCHEDULE(Z17, Z18, Z26, Z31)
	ROUND(2, Z18, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5); SCHEDULE(Z18, Z19, Z27, Z16)
	ROUND(3, Z19, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4); SCHEDULE(Z19, Z20, Z28, Z17)
	ROUND(4, Z20, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3); SCHEDULE(Z20, Z21, Z29, Z18)
	ROUND(5, Z21, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2); SCHEDULE(Z21, Z22, Z30, Z19)
	ROUND(6, Z22, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1); SCHEDULE(Z22, Z23, Z31, Z20)
	ROUND(7, Z23, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0); SCHEDULE(Z23, Z24, Z16, Z21)
	ROUND(8, Z24, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7); SCHEDULE(Z24, Z25, Z17, Z22)
	ROUND(9, Z25, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6); SCHEDULE(Z25, Z26, Z18, Z23)
	ROUND(10, Z26, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5); SCHEDULE(Z26, Z27, Z19, Z24)
	ROUND(11, Z27, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4); SCHEDULE(Z27, Z28, Z20, Z25)
	ROUND(12, Z28, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3); SCHEDULE(Z28, Z29, Z21, Z26)
	ROUND(13, Z29, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2); SCHEDULE(Z29, Z30, Z22, Z27)
	ROUND(14, Z30, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1); SCHEDULE(Z30, Z31, Z23, Z28)
	ROUND(15, Z31, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0); SCHEDULE(Z31, Z16, Z24, Z29)
	ADDQ $64, R8
	DECQ CX
	JNZ  nextRounds

	// The last sixteen rounds need no further schedule words.
	ROUND(0, Z16, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7)
	ROUND(1, Z17, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6)
	ROUND(2, Z18, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5)
	ROUND(3, Z19, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4)
	ROUND(4, Z20, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3)
	ROUND(5, Z21, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2)
	ROUND(6, Z22, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1)
	ROUND(7, Z23, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0)
	ROUND(8, Z24, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7)
	ROUND(9, Z25, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6)
	ROUND(10, Z26, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5)
	ROUND(11, Z27, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4)
	ROUND(12, Z28, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3)
	ROUND(13, Z29, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2)
	ROUND(14, Z30, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1)
	ROUND(15, Z31, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0)
	ACCUMULATE(0, Z0); ACCUMULATE(1, Z1); ACCUMULATE(2, Z2); ACCUMULATE(3, Z3)
	ACCUMULATE(4, Z4); ACCUMULATE(5, Z5); ACCUMULATE(6, Z6); ACCUMULATE(7, Z7)

	// Advance the lanes that are before their last block.
	VMOVDQU32 (BX), Z8
	VPCMPUD $1, (DX), Z8, K1
	MOVL $64, AX
	VPBROADCASTD AX, Z9
	VPADDD Z9, Z8, K1, Z8
	VMOVDQU32 Z8, (BX)
	KORTESTW K1, K1
	JNZ nextBlock

	SELECT_BIT(1, 0xaaaa)
	SWAP(Z0, Z1); SWAP(Z2, Z3); SWAP(Z4, Z5); SWAP(Z6, Z7)
	SELECT_BIT(2, 0xcccc)
	SWAP(Z0, Z2); SWAP(Z1, Z3); SWAP(Z4, Z6); SWAP(Z5, Z7)
	SELECT_BIT(4, 0xf0f0)
	SWAP(Z0, Z4); SWAP(Z1, Z5); SWAP(Z2, Z6); SWAP(Z3, Z7)
	STORE_DIGESTS(0, Z0); STORE_DIGESTS(1, Z1); STORE_DIGESTS(2, Z2); STORE_DIGESTS(3, Z3)
	STORE_DIGESTS(4, Z4); STORE_DIGESTS(5, Z5); STORE_DIGESTS(6, Z6); STORE_DIGESTS(7, Z7)
	VZEROUPPER
	RET

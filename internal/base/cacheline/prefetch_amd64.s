//go:build !purego

#include "textflag.h"

// func prefetchAddresses(addresses []uintptr)
TEXT ·prefetchAddresses(SB), NOSPLIT, $0-24
	MOVQ addresses_base+0(FP), AX
	MOVQ addresses_len+8(FP), CX
	JMP  next

prefetch:
	MOVQ       (AX)(CX*8), DX
	PREFETCHT0 (DX)

next:
	DECQ CX
	JGE  prefetch
	RET

//go:build !purego

#include "textflag.h"

// func prefetchAddresses(addresses []uintptr)
TEXT ·prefetchAddresses(SB), NOSPLIT, $0-24
	MOVD addresses_base+0(FP), R0
	MOVD addresses_len+8(FP), R1
	B    next

prefetch:
	MOVD.P 8(R0), R2
	PRFM   (R2), PLDL1KEEP
	SUB    $1, R1

next:
	CBNZ R1, prefetch
	RET

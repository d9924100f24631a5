//go:build !purego

#include "textflag.h"

// func prefetchMemory(address unsafe.Pointer)
TEXT ·prefetchMemory(SB), NOSPLIT, $0-8
	MOVQ address+0(FP), AX
	PREFETCHT0 (AX)
	RET

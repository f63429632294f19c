#include "go_asm.h"
#include "textflag.h"

TEXT ·loadCacheLines(SB), NOSPLIT, $0-16
	MOVQ start+0(FP), AX
	MOVQ end+8(FP), BX

loop:
	PREFETCHT0 (AX)
	ADDQ $const_cacheLineSize, AX
	CMPQ AX, BX
	JB loop
	RET

#include "go_asm.h"
#include "textflag.h"

TEXT ·loadCacheLines(SB), NOSPLIT, $0-16
	MOVD start+0(FP), R0
	MOVD end+8(FP), R1

loop:
	PRFM (R0), PLDL1KEEP
	ADD $const_cacheLineSize, R0
	CMP R1, R0
	BLO loop
	RET

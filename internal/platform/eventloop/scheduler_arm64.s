//go:build !go1.27 && !nolinkname

#include "textflag.h"

// func getScheduler() *scheduler
TEXT ·getScheduler(SB), NOSPLIT, $0-8
	MOVD $runtime·sched(SB), R0
	MOVD R0, ret+0(FP)
	RET

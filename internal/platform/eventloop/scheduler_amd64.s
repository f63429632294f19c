//go:build !go1.27 && !nolinkname

#include "textflag.h"

// func getScheduler() *scheduler
TEXT ·getScheduler(SB), NOSPLIT, $0-8
	LEAQ runtime·sched(SB), AX
	MOVQ AX, ret+0(FP)
	RET

//go:build !purego

#include "textflag.h"

// NEXT turns the round key in X0 into round n's, and stores it. Each word is the
// XOR of the old words up to it, and of the last one rotated and substituted.
#define NEXT(n, rcon) \
	AESKEYGENASSIST $rcon, X0, X1; \
	PSHUFD $0xff, X1, X1; \
	MOVO   X0, X2; \
	PSLLO  $4, X2; \
	PXOR   X2, X0; \
	MOVO   X0, X2; \
	PSLLO  $8, X2; \
	PXOR   X2, X0; \
	PXOR   X1, X0; \
	MOVOU  X0, (16*n)(AX)

// func expand(roundKeys *[11]Block, key *Block)
TEXT ·expand(SB), NOSPLIT, $0-16
	MOVQ  roundKeys+0(FP), AX
	MOVQ  key+8(FP), BX
	MOVOU (BX), X0
	MOVOU X0, (AX)
	NEXT(1, 0x01)
	NEXT(2, 0x02)
	NEXT(3, 0x04)
	NEXT(4, 0x08)
	NEXT(5, 0x10)
	NEXT(6, 0x20)
	NEXT(7, 0x40)
	NEXT(8, 0x80)
	NEXT(9, 0x1b)
	NEXT(10, 0x36)
	RET

#define ROUND(op, n) MOVOU (16*n)(AX), X1; op X1, X0

// func encrypt(roundKeys *[11]Block, b *Block)
TEXT ·encrypt(SB), NOSPLIT, $0-16
	MOVQ  roundKeys+0(FP), AX
	MOVQ  b+8(FP), BX
	MOVOU (BX), X0
	ROUND(PXOR, 0)
	ROUND(AESENC, 1)
	ROUND(AESENC, 2)
	ROUND(AESENC, 3)
	ROUND(AESENC, 4)
	ROUND(AESENC, 5)
	ROUND(AESENC, 6)
	ROUND(AESENC, 7)
	ROUND(AESENC, 8)
	ROUND(AESENC, 9)
	ROUND(AESENCLAST, 10)
	MOVOU X0, (BX)
	RET

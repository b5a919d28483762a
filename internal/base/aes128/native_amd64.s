//go:build !purego

#include "textflag.h"

// NEXT turns the round key in X0 into round n's, and stores it. Each word is the XOR of the old
// words up to it, and of the last one rotated, substituted and with the round's constant added.
// X3 puts that word, rotated, in every column. Shifting the rows then changes nothing, so
// AESENCLAST only substitutes and adds.
#define NEXT(n, constant) \
	MOVL       $constant, CX; \
	MOVQ       CX, X4; \
	PSHUFD     $0, X4, X4; \
	MOVO       X0, X1; \
	PSHUFB     X3, X1; \
	AESENCLAST X4, X1; \
	MOVO       X0, X2; \
	PSLLO      $4, X2; \
	PXOR       X2, X0; \
	MOVO       X0, X2; \
	PSLLO      $8, X2; \
	PXOR       X2, X0; \
	PXOR       X1, X0; \
	MOVOU      X0, (16*n)(AX)

// func expand(keys *roundKeys, key *Block)
TEXT ·expand(SB), NOSPLIT, $0-16
	MOVQ   keys+0(FP), AX
	MOVQ   key+8(FP), BX
	MOVL   $0x0c0f0e0d, CX
	MOVQ   CX, X3
	PSHUFD $0, X3, X3
	MOVOU  (BX), X0
	MOVOU  X0, (AX)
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

// func chain(keys *roundKeys, state *Block, data []byte)
TEXT ·chain(SB), NOSPLIT, $0-40
	MOVQ  keys+0(FP), AX
	MOVQ  state+8(FP), BX
	MOVQ  data_base+16(FP), SI
	MOVQ  data_len+24(FP), CX
	MOVOU (BX), X0

block:
	SUBQ  $16, CX
	JLT   done
	MOVOU (SI), X1
	ADDQ  $16, SI
	PXOR  X1, X0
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
	JMP   block

done:
	MOVOU X0, (BX)
	RET

#define ROUND4(op, n) MOVOU (16*n)(AX), X4; op X4, X0; op X4, X1; op X4, X2; op X4, X3

// func count(keys *roundKeys, lo, hi uint64, out *Stream)
TEXT ·count(SB), NOSPLIT, $0-32
	MOVQ       keys+0(FP), AX
	MOVQ       lo+8(FP), X0
	MOVQ       hi+16(FP), X4
	MOVQ       out+24(FP), BX
	PUNPCKLQDQ X4, X0
	MOVL       $1, CX
	MOVQ       CX, X5
	PSLLO      $15, X5
	MOVO       X0, X1
	PADDB      X5, X1
	MOVO       X1, X2
	PADDB      X5, X2
	MOVO       X2, X3
	PADDB      X5, X3
	ROUND4(PXOR, 0)
	ROUND4(AESENC, 1)
	ROUND4(AESENC, 2)
	ROUND4(AESENC, 3)
	ROUND4(AESENC, 4)
	ROUND4(AESENC, 5)
	ROUND4(AESENC, 6)
	ROUND4(AESENC, 7)
	ROUND4(AESENC, 8)
	ROUND4(AESENC, 9)
	ROUND4(AESENCLAST, 10)
	MOVOU      X0, (BX)
	MOVOU      X1, 16(BX)
	MOVOU      X2, 32(BX)
	MOVOU      X3, 48(BX)
	RET

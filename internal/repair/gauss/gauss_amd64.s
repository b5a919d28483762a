//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// REDUCE is reducePortably around two inner loops, which add the rest of column CX to the block at DX.
//
//	SI columns, DI pivots, R13 n, R12 wide, R8:R9 settled
//	BX:R11 the pivot's bit, AX:R10 the rest of its column
#define REDUCE(lanes, SPREAD, NARROW, WIDE) \
	XORL CX, CX; \
	XORL R8, R8; \
	XORL R9, R9; \
	JMP  test; \
column: \
	MOVQ  (SI)(CX*8), AX; \
	XORL  R11, R11; \
	ANDNQ AX, R8, BX; \
	JZ    high; \
	TZCNTQ BX, DX; \
	BLSIQ BX, BX; \
	ORQ   BX, R8; \
	XORQ  BX, AX; \
found: \
	MOVB DX, (DI)(CX*1); \
	MOVQ CX, DX; \
	ANDQ $-lanes, DX; \
	TESTQ R12, R12; \
	JNZ  both; \
	SPREAD(BX, X0, Y0, Z0); \
	SPREAD(AX, X1, Y1, Z1); \
narrow: \
	NARROW; \
	ADDQ $lanes, DX; \
	CMPQ DX, R13; \
	JLE  narrow; \
	JMP  next; \
both: \
	MOVQ Columns_Hi(SI)(CX*8), R10; \
	XORQ R11, R10; \
	SPREAD(BX, X0, Y0, Z0); \
	SPREAD(AX, X1, Y1, Z1); \
	SPREAD(R11, X2, Y2, Z2); \
	SPREAD(R10, X3, Y3, Z3); \
twoWords: \
	WIDE; \
	ADDQ $lanes, DX; \
	CMPQ DX, R13; \
	JLE  twoWords; \
	JMP  next; \
high: \
	MOVB  $const_NoPivot, (DI)(CX*1); \
	TESTQ R12, R12; \
	JZ    next; \
	ANDNQ Columns_Hi(SI)(CX*8), R9, R11; \
	JZ    next; \
	TZCNTQ R11, DX; \
	ADDQ  $64, DX; \
	BLSIQ R11, R11; \
	ORQ   R11, R9; \
	JMP   found; \
next: \
	INCQ CX; \
test: \
	CMPQ CX, R13; \
	JLT  column; \
	VZEROUPPER

#define SPREAD256(word, x, y, z) VMOVQ word, x; VPBROADCASTQ x, y

#define NARROW256 \
	VMOVDQU  (SI)(DX*8), Y4; \
	VPAND    Y0, Y4, Y6; \
	VPCMPEQQ Y0, Y6, Y6; \
	VPAND    Y1, Y6, Y6; \
	VPXOR    Y6, Y4, Y4; \
	VMOVDQU  Y4, (SI)(DX*8)

// Y8 is zero.
#define WIDE256 \
	VMOVDQU  (SI)(DX*8), Y4; \
	VMOVDQU  Columns_Hi(SI)(DX*8), Y5; \
	VPAND    Y0, Y4, Y6; \
	VPAND    Y2, Y5, Y7; \
	VPOR     Y7, Y6, Y6; \
	VPCMPEQQ Y8, Y6, Y6; \
	VPANDN   Y3, Y6, Y7; \
	VPANDN   Y1, Y6, Y6; \
	VPXOR    Y6, Y4, Y4; \
	VPXOR    Y7, Y5, Y5; \
	VMOVDQU  Y4, (SI)(DX*8); \
	VMOVDQU  Y5, Columns_Hi(SI)(DX*8)

#define SPREAD512(word, x, y, z) VPBROADCASTQ word, z

#define NARROW512 \
	VMOVDQU64 (SI)(DX*8), Z4; \
	VPTESTMQ  Z0, Z4, K1; \
	VPXORQ    Z1, Z4, K1, Z4; \
	VMOVDQU64 Z4, (SI)(DX*8)

#define WIDE512 \
	VMOVDQU64 (SI)(DX*8), Z4; \
	VMOVDQU64 Columns_Hi(SI)(DX*8), Z5; \
	VPTESTMQ  Z0, Z4, K1; \
	VPTESTMQ  Z2, Z5, K2; \
	KORW      K2, K1, K1; \
	VPXORQ    Z1, Z4, K1, Z4; \
	VPXORQ    Z3, Z5, K1, Z5; \
	VMOVDQU64 Z4, (SI)(DX*8); \
	VMOVDQU64 Z5, Columns_Hi(SI)(DX*8)

// func reduce256(c *Columns, pivots *Pivots, n int, wide bool) (lo, hi uint64)
TEXT ·reduce256(SB), NOSPLIT, $0-48
	MOVQ    c+0(FP), SI
	MOVQ    pivots+8(FP), DI
	MOVQ    n+16(FP), R13
	MOVBQZX wide+24(FP), R12
	VPXOR   Y8, Y8, Y8
	REDUCE(4, SPREAD256, NARROW256, WIDE256)
	MOVQ    R8, lo+32(FP)
	MOVQ    R9, hi+40(FP)
	RET

// func reduce512(c *Columns, pivots *Pivots, n int, wide bool) (lo, hi uint64)
TEXT ·reduce512(SB), NOSPLIT, $0-48
	MOVQ    c+0(FP), SI
	MOVQ    pivots+8(FP), DI
	MOVQ    n+16(FP), R13
	MOVBQZX wide+24(FP), R12
	REDUCE(8, SPREAD512, NARROW512, WIDE512)
	MOVQ    R8, lo+32(FP)
	MOVQ    R9, hi+40(FP)
	RET

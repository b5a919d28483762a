//go:build !purego

#include "go_asm.h"
#include "textflag.h"

#define CONSTANT(value, x, register) MOVL $value, AX; VMOVD AX, x; VPBROADCASTD x, register

// BLOCKS runs a step on each block of CX items, from DX. The last block may overlap the one before.
#define BLOCKS(lanes, STEP) \
	SUBQ $lanes, CX; \
	XORL DX, DX; \
block: \
	STEP; \
	CMPQ DX, CX; \
	JEQ  done; \
	ADDQ $lanes, DX; \
	CMPQ DX, CX; \
	CMOVQGT CX, DX; \
	JMP  block; \
done: \
	VZEROUPPER

// The shuffles part the doubts' places from their chances, and the last one puts the moves back in order.
#define WEIGH256 \
	VMOVUPS    (SI)(DX*8), Y0; \
	VSHUFPS    $0xdd, 32(SI)(DX*8), Y0, Y1; \
	VSHUFPS    $0x88, 32(SI)(DX*8), Y0, Y0; \
	VPSRLD     $16, Y0, Y2; \
	VPCMPEQD   Y3, Y3, Y3; \
	VPXOR      Y4, Y4, Y4; \
	VGATHERDPS Y3, (BX)(Y2*4), Y4; \
	VMULPS     Y4, Y1, Y1; \
	VSUBPS     Y1, Y8, Y2; \
	VPMAXUD    Y1, Y2, Y3; \
	VPMINUD    Y1, Y2, Y4; \
	VDIVPS     Y4, Y3, Y3; \
	VPSUBD     Y8, Y3, Y3; \
	VPSRLD     $const_stepShift, Y3, Y3; \
	VPMINUD    Y9, Y3, Y3; \
	VPSLLD     $(8*move_cost), Y3, Y3; \
	VCMPPS     $1, Y1, Y2, Y4; \
	VPAND      Y11, Y4, Y4; \
	VPAND      Y10, Y0, Y0; \
	VPOR       Y3, Y0, Y0; \
	VPOR       Y4, Y0, Y0; \
	VPERMQ     $0xd8, Y0, Y0; \
	VMOVDQU    Y0, (DI)(DX*4)

#define WEIGH512 \
	VMOVUPS    (SI)(DX*8), Z0; \
	VSHUFPS    $0xdd, 64(SI)(DX*8), Z0, Z1; \
	VSHUFPS    $0x88, 64(SI)(DX*8), Z0, Z0; \
	VPSRLD     $16, Z0, Z2; \
	KXNORW     K0, K0, K1; \
	VPXOR      Y4, Y4, Y4; \
	VGATHERDPS (BX)(Z2*4), K1, Z4; \
	VMULPS     Z4, Z1, Z1; \
	VSUBPS     Z1, Z8, Z2; \
	VPMAXUD    Z1, Z2, Z3; \
	VPMINUD    Z1, Z2, Z4; \
	VDIVPS     Z4, Z3, Z3; \
	VPSUBD     Z8, Z3, Z3; \
	VPSRLD     $const_stepShift, Z3, Z3; \
	VPMINUD    Z9, Z3, Z3; \
	VPSLLD     $(8*move_cost), Z3, Z3; \
	VCMPPS     $1, Z1, Z2, K2; \
	VPANDD     Z10, Z0, Z0; \
	VPORD      Z3, Z0, Z0; \
	VPORD      Z11, Z0, K2, Z0; \
	VPERMQ     Z0, Z12, Z0; \
	VMOVDQU32  Z0, (DI)(DX*4)

// func weigh256(moves *move, doubts *doubt, n int, erased *float32)
TEXT ·weigh256(SB), NOSPLIT, $0-32
	MOVQ moves+0(FP), DI
	MOVQ doubts+8(FP), SI
	MOVQ n+16(FP), CX
	MOVQ erased+24(FP), BX
	CONSTANT(const_oneBits, X8, Y8)
	CONSTANT(const_costLimit, X9, Y9)
	CONSTANT(0xffff, X10, Y10)
	CONSTANT((1<<(8*move_likely)), X11, Y11)
	BLOCKS(8, WEIGH256)
	RET

// func weigh512(moves *move, doubts *doubt, n int, erased *float32)
TEXT ·weigh512(SB), NOSPLIT, $0-32
	MOVQ moves+0(FP), DI
	MOVQ doubts+8(FP), SI
	MOVQ n+16(FP), CX
	MOVQ erased+24(FP), BX
	CONSTANT(const_oneBits, X8, Z8)
	CONSTANT(const_costLimit, X9, Z9)
	CONSTANT(0xffff, X10, Z10)
	CONSTANT((1<<(8*move_likely)), X11, Z11)
	MOVQ      $0x0705030106040200, AX
	VMOVQ     AX, X12
	VPMOVZXBQ X12, Z12
	BLOCKS(16, WEIGH512)
	RET

// func above256(set *bitset, values *float32, n int, limit float32)
TEXT ·above256(SB), NOSPLIT, $0-28
	MOVQ         set+0(FP), DI
	MOVQ         values+8(FP), SI
	MOVQ         n+16(FP), CX
	VBROADCASTSS limit+24(FP), Y0

block:
	VCMPPS    $1, (SI), Y0, Y1
	VMOVMSKPS Y1, AX
	MOVB      AX, (DI)
	INCQ      DI
	ADDQ      $32, SI
	SUBQ      $8, CX
	JGT       block
	VZEROUPPER
	RET

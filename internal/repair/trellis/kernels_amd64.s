//go:build !purego

#include "go_asm.h"
#include "textflag.h"

DATA lanes<>+0(SB)/8, $0x0706050403020100
GLOBL lanes<>(SB), RODATA|NOPTR, $8

// SIGHT loads the chances of sight i by value, into two halves. The top bit of what
// it has heard swaps the halves of its row, and the other three shuffle each. Y7 has the lanes' numbers.
#define SIGHT(i, low, high) \
	MOVQ         (i*sight__size+sight_chance)(DX), BX; \
	MOVBLZX      (i*sight__size+sight_heard)(DX), AX; \
	VMOVD        AX, X6; \
	VPBROADCASTD X6, Y6; \
	VPXOR        Y7, Y6, Y6; \
	ANDL         $8, AX; \
	VPERMPS      (BX)(AX*4), Y6, low; \
	XORL         $8, AX; \
	VPERMPS      (BX)(AX*4), Y6, high

// func weigh256(weights, chances *row, sights *[mostCopies]sight, needed float32) uint16
TEXT ·weigh256(SB), NOSPLIT, $0-34
	MOVQ         weights+0(FP), DI
	MOVQ         chances+8(FP), SI
	MOVQ         sights+16(FP), DX
	VPMOVZXBD    lanes<>(SB), Y7
	SIGHT(0, Y0, Y1)
	SIGHT(1, Y2, Y3)
	SIGHT(2, Y4, Y5)
	VMULPS       (SI), Y0, Y0
	VMULPS       32(SI), Y1, Y1
	VMULPS       Y4, Y2, Y2
	VMULPS       Y5, Y3, Y3
	VMULPS       Y2, Y0, Y0
	VMULPS       Y3, Y1, Y1
	VMOVUPS      Y0, (DI)
	VMOVUPS      Y1, 32(DI)
	VBROADCASTSS needed+24(FP), Y2
	VCMPPS       $1, Y0, Y2, Y0
	VCMPPS       $1, Y1, Y2, Y1
	VMOVMSKPS    Y0, AX
	VMOVMSKPS    Y1, BX
	SHLL         $8, BX
	ORL          BX, AX
	MOVW         AX, ret+32(FP)
	VZEROUPPER
	RET

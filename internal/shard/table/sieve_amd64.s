//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// func siftNative(words []sieveWord, slot, row *byte) (odd uint64)
TEXT ·siftNative(SB), NOSPLIT, $0-48
	MOVQ words_base+0(FP), BX
	MOVQ words_len+8(FP), R8
	MOVQ slot+24(FP), DI
	MOVQ row+32(FP), SI
	XORQ R9, R9

next:
	MOVQ  (SI), AX
	MOVQ  sieveWord_varying(BX), R10
	ANDNQ AX, R10, DX
	XORQ  sieveWord_usual(BX), DX
	ORQ   DX, R9
	PEXTQ R10, AX, AX
	MOVQ  sieveWord_at(BX), R11
	MOVQ  sieveWord_shift(BX), CX
	XORQ  DX, DX
	SHLQ  CX, AX, DX
	SHLQ  CX, AX
	ORQ   AX, (DI)(R11*1)
	MOVQ  DX, 8(DI)(R11*1)
	ADDQ  $8, SI
	ADDQ  $sieveWord__size, BX
	DECQ  R8
	JNZ   next
	MOVQ  R9, odd+40(FP)
	RET

// func restoreNative(words []sieveWord, row, slot *byte)
TEXT ·restoreNative(SB), NOSPLIT, $0-40
	MOVQ words_base+0(FP), BX
	MOVQ words_len+8(FP), R8
	MOVQ row+24(FP), DI
	MOVQ slot+32(FP), SI

next:
	MOVQ  sieveWord_at(BX), R11
	MOVQ  sieveWord_shift(BX), CX
	MOVQ  (SI)(R11*1), AX
	MOVQ  8(SI)(R11*1), DX
	SHRQ  CX, DX, AX
	PDEPQ sieveWord_varying(BX), AX, AX
	ORQ   sieveWord_usual(BX), AX
	MOVQ  AX, (DI)
	ADDQ  $8, DI
	ADDQ  $sieveWord__size, BX
	DECQ  R8
	JNZ   next
	RET

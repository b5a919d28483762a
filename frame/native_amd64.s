//go:build !purego

#include "textflag.h"

// The standard library has this too, but makes its argument escape to the heap.
//
// func crc32c(register uint32, data []byte) uint32
TEXT ·crc32c(SB), NOSPLIT, $0-36
	MOVL register+0(FP), AX
	MOVQ data_base+8(FP), SI
	MOVQ data_len+16(FP), CX

words:
	CMPQ   CX, $8
	JLT    bytes
	CRC32Q (SI), AX
	ADDQ   $8, SI
	SUBQ   $8, CX
	JMP    words

bytes:
	DECQ   CX
	JLT    done
	CRC32B (SI), AX
	INCQ   SI
	JMP    bytes

done:
	MOVL AX, ret+32(FP)
	RET

// Each byte of the frame is the mask for its eight columns.
//
// func sumColumns(columns [][8]uint64, frame []byte) uint64
TEXT ·sumColumns(SB), NOSPLIT, $0-56
	MOVQ  columns_base+0(FP), DI
	MOVQ  frame_base+24(FP), SI
	MOVQ  frame_len+32(FP), CX
	VPXOR Y0, Y0, Y0
	JMP   test

next:
	KMOVB  (SI), K1
	VPXORQ (DI), Z0, K1, Z0
	INCQ   SI
	ADDQ   $64, DI

test:
	DECQ CX
	JGE  next

	VEXTRACTI64X4 $1, Z0, Y1
	VPXOR         Y1, Y0, Y0
	VEXTRACTI128  $1, Y0, X1
	VPXOR         X1, X0, X0
	VPSRLDQ       $8, X0, X1
	VPXOR         X1, X0, X0
	VMOVQ         X0, AX
	MOVQ          AX, ret+48(FP)
	VZEROUPPER
	RET

//go:build !purego

#include "textflag.h"
#include "go_asm.h"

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

// PIECE leaves in DX the bits of the piece at DI, of the frame at SI. It spoils BX and CX.
#define PIECE \
	MOVQ  piece_frameByte(DI), BX; \
	MOVQ  piece_shift(DI), CX; \
	SHRXQ CX, (SI)(BX*1), DX; \
	PEXTQ piece_mask(DI), DX, DX

// func extractNumber(s selection, frame *byte) uint64
TEXT ·extractNumber(SB), NOSPLIT, $0-40
	MOVQ s_base+0(FP), DI
	MOVQ s_len+8(FP), R8
	MOVQ frame+24(FP), SI
	XORL AX, AX

next:
	PIECE
	MOVQ  piece_fieldAt(DI), CX
	SHLXQ CX, DX, DX
	ORQ   DX, AX
	ADDQ  $piece__size, DI
	DECQ  R8
	JGT   next
	MOVQ  AX, ret+32(FP)
	RET

// func extractBytes(s selection, frame, dst *byte)
TEXT ·extractBytes(SB), NOSPLIT, $0-40
	MOVQ s_base+0(FP), DI
	MOVQ s_len+8(FP), R8
	MOVQ frame+24(FP), SI
	MOVQ dst+32(FP), R9
	XORL AX, AX         // the word that is being filled
	XORL R10, R10       // how many bits it has

next:
	PIECE
	SHLXQ R10, DX, BX
	ORQ   BX, AX
	MOVQ  piece_width(DI), CX
	ADDQ  CX, R10
	CMPQ  R10, $64
	JLT   step
	MOVQ  AX, (R9)
	ADDQ  $8, R9
	SUBQ  $64, R10
	SUBQ  R10, CX
	SHRXQ CX, DX, AX

step:
	ADDQ $piece__size, DI
	DECQ R8
	JGT  next

tail:
	TESTQ R10, R10
	JLE   done
	MOVB  AX, (R9)
	INCQ  R9
	SHRQ  $8, AX
	SUBQ  $8, R10
	JMP   tail

done:
	RET

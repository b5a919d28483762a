//go:build !purego

#include "textflag.h"
#include "go_asm.h"

// Each lane's number times four, which is where its nibble lies.
DATA  lanes<>+0(SB)/8, $0x0000000400000000
DATA  lanes<>+8(SB)/8, $0x0000000c00000008
DATA  lanes<>+16(SB)/8, $0x0000001400000010
DATA  lanes<>+24(SB)/8, $0x0000001c00000018
GLOBL lanes<>(SB), RODATA|NOPTR, $32

// LOAD leaves the words of the bucket at DI in Y0 and Y1, their nibbles in Y2 and Y3, and the lanes in Y8.
#define LOAD \
	VMOVDQU      (DI), Y0; \
	VMOVDQU      32(DI), Y1; \
	VMOVDQU      lanes<>(SB), Y8; \
	VPCMPEQD     Y9, Y9, Y9; \
	VPSRLD       $28, Y9, Y4; \
	VPBROADCASTD 56(DI), Y2; \
	VPBROADCASTD 60(DI), Y3; \
	VPSRLVD      Y8, Y2, Y2; \
	VPSRLVD      Y8, Y3, Y3; \
	VPAND        Y4, Y2, Y2; \
	VPAND        Y4, Y3, Y3

// SEEK leaves the word of the entry in AX in each lane of Y4, and its nibble in DX and Y5.
#define SEEK \
	MOVQ         AX, DX; \
	SHRQ         $32, DX; \
	VMOVD        AX, X4; \
	VMOVD        DX, X5; \
	VPBROADCASTD X4, Y4; \
	VPBROADCASTD X5, Y5

// FIND leaves in BX a bit for each slot with that word and nibble, and sets the zero flag if there is none.
#define FIND(word, nibble) \
	VPCMPEQD  word, Y0, Y6; \
	VPCMPEQD  nibble, Y2, Y7; \
	VPAND     Y6, Y7, Y6; \
	VMOVMSKPS Y6, BX; \
	VPCMPEQD  word, Y1, Y6; \
	VPCMPEQD  nibble, Y3, Y7; \
	VPAND     Y6, Y7, Y6; \
	VMOVMSKPS Y6, CX; \
	SHLL      $8, CX; \
	ORL       CX, BX; \
	ANDL      $0x3fff, BX

// func roomNative(b *bucket, e uint64) int
TEXT ·roomNative(SB), NOSPLIT, $0-24
	MOVQ    b+0(FP), DI
	MOVQ    e+8(FP), AX
	MOVQ    $const_present, SI
	LOAD
	SEEK
	FIND(Y4, Y5)
	JNZ     done
	VPXOR   Y5, Y5, Y5
	FIND(Y5, Y5)
	POPCNTL BX, SI

done:
	MOVQ SI, ret+16(FP)
	VZEROUPPER
	RET

// func insertNative(b *bucket, e uint64) (ousted uint64)
TEXT ·insertNative(SB), NOSPLIT, $0-24
	MOVQ b+0(FP), DI
	MOVQ e+8(FP), AX
	XORL SI, SI
	LOAD
	SEEK
	FIND(Y4, Y5)
	JNZ  done

	// The hole is the first empty slot, or else the last. What it has is ousted.
	VPXOR Y5, Y5, Y5
	FIND(Y5, Y5)
	ORL   $0x2000, BX
	BSFL  BX, CX
	SHLL  $2, CX
	MOVL  (DI)(CX*1), SI
	MOVQ  56(DI), R8
	MOVQ  R8, R9
	SHRQ  CX, R9
	ANDL  $15, R9
	SHLQ  $32, R9
	ORQ   R9, SI

	// The words up to the hole each take the one before, and the first takes the new one.
	ADDL         $4, CX
	VMOVD        CX, X5
	VPBROADCASTD X5, Y5
	VPSRLD       $2, Y8, Y6
	VPADDD       Y9, Y6, Y6
	VPERMD       Y0, Y6, Y6
	VPBLENDD     $1, Y4, Y6, Y6
	VPCMPGTD     Y8, Y5, Y7
	VPBLENDVB    Y7, Y6, Y0, Y0
	VPSLLD       $5, Y9, Y6            // less 32, for the second half
	VPADDD       Y6, Y5, Y5
	VPCMPGTD     Y8, Y5, Y7
	VPBLENDVB    Y7, 28(DI), Y1, Y1
	VMOVDQU      Y0, (DI)
	VMOVDQU      Y1, 32(DI)

	// So do the nibbles.
	MOVQ $-1, R9
	SHLQ CX, R9
	MOVQ R8, R10
	SHLQ $4, R10
	ANDQ R9, R8
	NOTQ R9
	ANDQ R9, R10
	ORQ  R10, R8
	ORQ  DX, R8
	MOVQ R8, 56(DI)

done:
	MOVQ SI, ousted+16(FP)
	VZEROUPPER
	RET

// func removeNative(b *bucket, e uint64) (found bool)
TEXT ·removeNative(SB), NOSPLIT, $0-17
	MOVQ  b+0(FP), DI
	MOVQ  e+8(FP), AX
	LOAD
	SEEK
	FIND(Y4, Y5)
	SETNE found+16(FP)
	JZ    done
	BSFL  BX, CX
	SHLL  $2, CX
	MOVL  $0, (DI)(CX*1)
	MOVL  $15, AX
	SHLQ  CX, AX
	NOTQ  AX
	ANDQ  AX, 56(DI)

done:
	VZEROUPPER
	RET

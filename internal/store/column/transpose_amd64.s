//go:build !purego

#include "textflag.h"

// Both take 32 values at a time, and count is a multiple of that. Each half of the registers has 16 of them,
// whose 128 bytes are numbered by seven bits. SHUFFLE turns those bits by one place, so four turns
// take value and plane to plane and value, and three take them back.
#define SHUFFLE(a, b, c, d, e, f, g, h, s, t, u, v, w, x, y, z) \
	VPUNPCKLBW e, a, s; VPUNPCKHBW e, a, t; \
	VPUNPCKLBW f, b, u; VPUNPCKHBW f, b, v; \
	VPUNPCKLBW g, c, w; VPUNPCKHBW g, c, x; \
	VPUNPCKLBW h, d, y; VPUNPCKHBW h, d, z

#define THERE SHUFFLE(Y0, Y1, Y2, Y3, Y4, Y5, Y6, Y7, Y8, Y9, Y10, Y11, Y12, Y13, Y14, Y15)
#define BACK SHUFFLE(Y8, Y9, Y10, Y11, Y12, Y13, Y14, Y15, Y0, Y1, Y2, Y3, Y4, Y5, Y6, Y7)

#define LOAD(at, x, y) VMOVDQU at(SI), x; VINSERTI128 $1, (at+128)(SI), y, y
#define STORE(at, x, y) VMOVDQU x, at(SI); VEXTRACTI128 $1, y, (at+128)(SI)
#define PUT(y) VMOVDQU y, (AX); ADDQ DX, AX
#define GET(y) VMOVDQU (AX), y; ADDQ DX, AX

// func splitNative(planes *byte, values *uint64, count, stride int)
TEXT ·splitNative(SB), NOSPLIT, $0-32
	MOVQ planes+0(FP), DI
	MOVQ values+8(FP), SI
	MOVQ count+16(FP), CX
	MOVQ stride+24(FP), DX

more:
	LOAD(0, X0, Y0); LOAD(16, X1, Y1); LOAD(32, X2, Y2); LOAD(48, X3, Y3)
	LOAD(64, X4, Y4); LOAD(80, X5, Y5); LOAD(96, X6, Y6); LOAD(112, X7, Y7)
	THERE; BACK; THERE; BACK
	MOVQ DI, AX
	PUT(Y0); PUT(Y1); PUT(Y2); PUT(Y3); PUT(Y4); PUT(Y5); PUT(Y6); PUT(Y7)
	ADDQ $256, SI
	ADDQ $32, DI
	SUBQ $32, CX
	JG   more
	VZEROUPPER
	RET

// func joinNative(values *uint64, planes *byte, count, stride int)
TEXT ·joinNative(SB), NOSPLIT, $0-32
	MOVQ values+0(FP), SI
	MOVQ planes+8(FP), DI
	MOVQ count+16(FP), CX
	MOVQ stride+24(FP), DX

more:
	MOVQ DI, AX
	GET(Y0); GET(Y1); GET(Y2); GET(Y3); GET(Y4); GET(Y5); GET(Y6); GET(Y7)
	THERE; BACK; THERE
	STORE(0, X8, Y8); STORE(16, X9, Y9); STORE(32, X10, Y10); STORE(48, X11, Y11)
	STORE(64, X12, Y12); STORE(80, X13, Y13); STORE(96, X14, Y14); STORE(112, X15, Y15)
	ADDQ $256, SI
	ADDQ $32, DI
	SUBQ $32, CX
	JG   more
	VZEROUPPER
	RET

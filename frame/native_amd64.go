//go:build !purego

package frame

import "golang.org/x/sys/cpu"

// These say which of the functions below the processor can run. Each gives the same bits as the portable code.
var nativeCRC, nativeSum = cpu.X86.HasSSE42, cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ

//go:noescape
func crc32c(register uint32, data []byte) uint32

// sumColumns adds up those of a frame's set bits.
//
//go:noescape
func sumColumns(columns [][8]uint64, frame []byte) uint64

// AMD's processors before Zen 3 take hundreds of cycles for a PEXT. None of those has AVX-512.
var nativeExtract = cpu.X86.HasBMI2 && cpu.X86.HasAVX512F

// extractNumber is selection.number, and extractBytes is selection.gather into just enough room. Neither takes an empty selection.
//
//go:noescape
func extractNumber(s selection, frame *byte) uint64

//go:noescape
func extractBytes(s selection, frame, dst *byte)

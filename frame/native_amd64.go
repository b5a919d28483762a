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

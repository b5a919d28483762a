//go:build !purego

package table

import "golang.org/x/sys/cpu"

// AMD's processors before Zen 3 take hundreds of cycles to gather or scatter bits. They are those with BMI2 that lack ERMS.
var native = cpu.X86.HasBMI1 && cpu.X86.HasBMI2 && cpu.X86.HasERMS

//go:noescape
func siftNative(words []sieveWord, slot, row *byte) (odd uint64)

//go:noescape
func restoreNative(words []sieveWord, row, slot *byte)

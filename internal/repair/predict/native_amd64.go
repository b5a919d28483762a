//go:build !purego

package predict

import "golang.org/x/sys/cpu"

// native says that the processor can run the functions below. Each leaves a bucket as the portable code does,
// which needs an atomic store for each entry that moves, and waits at each for all that its core has written.
var native = cpu.X86.HasAVX2 && cpu.X86.HasPOPCNT

//go:noescape
func roomNative(b *bucket, e uint64) int

//go:noescape
func insertNative(b *bucket, e uint64) (ousted uint64)

//go:noescape
func removeNative(b *bucket, e uint64) (found bool)

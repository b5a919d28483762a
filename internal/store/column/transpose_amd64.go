//go:build !purego

package column

import "golang.org/x/sys/cpu"

var native = cpu.X86.HasAVX2

//go:noescape
func splitNative(planes *byte, values *uint64, count, stride int)

//go:noescape
func joinNative(values *uint64, planes *byte, count, stride int)

//go:build !amd64 || purego

package column

const native = false

func splitNative(*byte, *uint64, int, int) { panic("unreachable") }
func joinNative(*uint64, *byte, int, int)  { panic("unreachable") }

//go:build !amd64 || purego

package frame

const nativeCRC, nativeSum = false, false

func crc32c(uint32, []byte) uint32 { panic("unreachable") }

func sumColumns([][8]uint64, []byte) uint64 { panic("unreachable") }

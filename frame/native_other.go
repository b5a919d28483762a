//go:build !amd64 || purego

package frame

const nativeCRC, nativeSum, nativeExtract = false, false, false

func crc32c(uint32, []byte) uint32 { panic("unreachable") }

func sumColumns([][8]uint64, []byte) uint64 { panic("unreachable") }

func extractNumber(selection, *byte) uint64 { panic("unreachable") }

func extractBytes(_ selection, _, _ *byte) { panic("unreachable") }

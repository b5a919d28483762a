package vfs

import (
	"unsafe"
)

// Align divides the address, length and file offset of every Direct read and write.
const Align = 4096

// Buffer returns an aligned buffer of the given size.
func Buffer(size int) []byte {
	// Go aligns the sizes that matter here already.
	if buf := make([]byte, size); misalignment(buf) == 0 {
		return buf
	}
	buf := make([]byte, size+Align)
	skip := (Align - misalignment(buf)) % Align
	return buf[skip : skip+size : skip+size]
}

func misalignment(buf []byte) int {
	return int(uintptr(unsafe.Pointer(unsafe.SliceData(buf))) % Align)
}

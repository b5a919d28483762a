// Package direct writes files past the page cache.
//
// Data that is written once and seldom read gains nothing from the cache, and
// pays for a fresh page, a copy and a later write-back: a quarter of a busy
// node's CPU on virtual machines. A direct write still needs a sync to be durable.
package direct

import (
	"errors"
	"os"
	"syscall"
	"unsafe"
)

// Align divides the address, length and file offset of every write.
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

// OpenFile is os.OpenFile for aligned writes. They go through the cache where
// the system or file system has no other way.
func OpenFile(path string, flag int, perm os.FileMode) (*os.File, error) {
	file, err := os.OpenFile(path, flag|uncached, perm)
	if errors.Is(err, syscall.EINVAL) {
		return os.OpenFile(path, flag&^os.O_EXCL, perm)
	}
	return file, err
}

// Package hugepage allocates large arrays that are read at random.
//
// With 4 KiB pages nearly every such read also misses the TLB, and in a virtual
// machine that page walk costs more than the read itself.
package hugepage

import (
	"runtime/debug"
	"unsafe"
)

const pageBytes = 2 << 20

// Make is make([]T, n), backed by huge pages where the system offers them.
func Make[T byte | uint32 | uint64](n int) []T {
	s := make([]T, n)
	if size := n * int(unsafe.Sizeof(T(0))); size >= pageBytes {
		advise(unsafe.Slice((*byte)(unsafe.Pointer(&s[0])), size))
	}
	return s
}

// Reclaim gives the system back an array of some size that has just been dropped, so that a
// machine need not hold both it and its successor. A small one is left to the collector.
func Reclaim(bytes int) {
	const large = 64 << 20
	if bytes >= large {
		debug.FreeOSMemory()
	}
}

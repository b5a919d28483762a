package hugepage

import (
	"runtime"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// collapses reports whether the kernel knows the call that CollapseHeap needs, as 6.1 does.
var collapses = sync.OnceValue(func() bool {
	_, _, errno := unix.Syscall(unix.SYS_MADVISE, 0, 0, unix.MADV_COLLAPSE)
	return errno == 0
})

// advise gives huge pages to the parts of a new array that have never been touched, and leaves
// the rest to CollapseHeap. Only an older kernel gets lasting advice, because that outlasts
// the array: the kernel fills again what the runtime has given back, at 50 MB a minute.
func advise(memory []byte) {
	if !collapses() {
		_ = unix.Madvise(memory, unix.MADV_HUGEPAGE) // Go aligns a large allocation to a page, as this needs
		return
	}
	start := uintptr(unsafe.Pointer(&memory[0]))
	end := start + uintptr(len(memory))
	for page := start - start%pageBytes; page < end && onRequest(); page += pageBytes {
		if page < start || page+pageBytes > end || eighthsInUse(page) > 0 {
			owed.add(page)
		} else {
			// A collapse would wait for every processor of the machine, which a first touch does not.
			whileAdvised(page, func() { memory[page-start] = 0 })
		}
	}
}

// Prefer has about so many bytes of the heap's future growth come in huge pages, gaps and all.
// It is for a program that cares more for its speed than for its size.
func Prefer(bytes int) {
	if bytes >= pageBytes {
		_ = unix.Madvise(make([]byte, bytes), unix.MADV_HUGEPAGE) // the advice outlasts the array
		runtime.GC()
	}
}

package hugepage

import (
	"sync"

	"golang.org/x/sys/unix"
)

// collapses reports whether the kernel knows the call that CollapseHeap needs, as 6.1 does.
var collapses = sync.OnceValue(func() bool {
	_, _, errno := unix.Syscall(unix.SYS_MADVISE, 0, 0, unix.MADV_COLLAPSE)
	return errno == 0
})

// advise is for older kernels alone, because the advice outlasts the array: the
// kernel fills again what the runtime has given back, at 50 MB a minute. It is
// only a hint. Go aligns a large allocation to a page, as the call needs.
func advise(memory []byte) {
	if !collapses() {
		_ = unix.Madvise(memory, unix.MADV_HUGEPAGE)
	}
}

package hugepage

import (
	"bytes"
	"context"
	"iter"
	"os"
	"sync"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"fernmoor.example/reweave/internal/base/loop"
)

const (
	collapseEvery = 2 * time.Second
	// The runtime breaks a huge page up when it returns part of it, so all are looked at again after so many passes.
	rememberFor = 300
	// A collapse is followed by a rest this many times as long. One can take 7 ms in a
	// virtual machine, whose host must first find the memory.
	restFor = 50
	// shortRest is for work that ends soon.
	shortRest = 2
)

// onRequest reports whether the system gives huge pages to those who ask, and to no others.
var onRequest = sync.OnceValue(func() bool {
	setting, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	return bytes.Contains(setting, []byte("[madvise]"))
})

// CollapseHeap moves the full parts of the process's memory to huge pages until ctx
// ends. Advising the heap instead would fill its gaps, and make whoever touches a
// new page wait while the kernel finds a huge one. It takes no rests while hurry reports true.
// A node that has become idle finishes the work with short rests, since nothing waits for it then, and looks no more until it is busy.
func CollapseHeap(ctx context.Context, hurry, idle func() bool) {
	if !onRequest() || !collapses() {
		return
	}
	var arrays sync.WaitGroup
	defer arrays.Wait()
	arrays.Go(func() { owed.collapseAll(ctx) })
	asked, passes, finished := askedPages{}, 0, false
	loop.Every(ctx, loop.System, collapseEvery, func() {
		passes++
		if passes%rememberFor == 0 {
			clear(asked)
		}
		resting := idle() && !hurry()
		if resting && finished {
			return
		}
		finished = resting
		for page := range heapPages {
			switch hurried := hurry(); {
			case ctx.Err() != nil:
				return
			case !asked.take(page, hurried):
			case hurried:
				collapse(page)
			case idle():
				collapseAndRest(ctx, page, shortRest)
			default:
				collapseAndRest(ctx, page, restFor)
			}
		}
	})
}

// askedPages tells which have been collapsed, as far as is known.
type askedPages map[uintptr]bool

// take reports whether to collapse a page now. Only a full one is, so that the process does not grow.
// A hurry comes with much allocation, which breaks pages up, and so it looks at all of them again.
func (asked askedPages) take(page uintptr, hurried bool) bool {
	was := asked[page]
	if was && !hurried {
		return false
	}
	asked[page] = eighthsInUse(page) == 8
	return asked[page] && !was
}

func collapse(page uintptr) { whileAdvised(page, func() { hint(page, unix.MADV_COLLAPSE) }) }

// collapseAndRest rests so many times as long as it has worked.
func collapseAndRest(ctx context.Context, page uintptr, times int) {
	began := time.Now()
	collapse(page)
	loop.Sleep(ctx, loop.System, time.Duration(times)*time.Since(began))
}

// whileAdvised asks for a huge page only during a step. One that the step gets stays.
func whileAdvised(page uintptr, step func()) {
	hint(page, unix.MADV_HUGEPAGE)
	step()
	hint(page, unix.MADV_NOHUGEPAGE)
}

func hint(page, advice uintptr) { _, _, _ = unix.Syscall(unix.SYS_MADVISE, page, pageBytes, advice) }

func heapPages(yield func(page uintptr) bool) {
	self, err := procfs.Self()
	if err != nil {
		return
	}
	mappings, _ := self.ProcMaps()
	for _, m := range mappings {
		for page := range pagesIn(m.StartAddr, m.EndAddr) {
			if m.Inode == 0 && m.Perms.Write && !yield(page) {
				return
			}
		}
	}
}

// pagesIn yields the places for huge pages between two addresses.
func pagesIn(start, end uintptr) iter.Seq[uintptr] {
	return func(yield func(uintptr) bool) {
		for page := start + -start%pageBytes; page+pageBytes <= end; page += pageBytes {
			if !yield(page) {
				return
			}
		}
	}
}

func eighthsInUse(page uintptr) int {
	var space [pageBytes >> 12]byte
	resident := space[:pageBytes/os.Getpagesize()]
	_, _, _ = unix.Syscall(unix.SYS_MINCORE, page, pageBytes, uintptr(unsafe.Pointer(&resident[0]))) // or none counts
	return 8 * (len(resident) - bytes.Count(resident, []byte{0})) / len(resident)
}

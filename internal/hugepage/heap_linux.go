package hugepage

import (
	"bytes"
	"context"
	"os"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"fernmoor.example/reweave/internal/loop"
)

const (
	collapseEvery = 2 * time.Second
	// The runtime breaks a huge page up when it returns part of it, so all are looked at again after so many passes.
	rememberFor = 30
)

// CollapseHeap moves the well-filled parts of the process's memory to huge pages until ctx
// ends, on a system that gives them only to those who ask. Advising the heap instead would
// fill its gaps, and make whoever touches a new page wait while the kernel finds a huge one.
func CollapseHeap(ctx context.Context) {
	setting, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	if !bytes.Contains(setting, []byte("[madvise]")) {
		return
	}
	asked, passes := map[uintptr]bool{}, 0
	loop.Every(ctx, loop.System, collapseEvery, func() {
		passes++
		if passes%rememberFor == 0 {
			clear(asked)
		}
		eachFilled(func(page uintptr) {
			if !asked[page] && ctx.Err() == nil {
				asked[page] = true
				_, _, _ = unix.Syscall(unix.SYS_MADVISE, page, pageBytes, unix.MADV_COLLAPSE) // only a hint
			}
		})
	})
}

// eachFilled visits the places for huge pages of which seven eighths are in use.
func eachFilled(visit func(page uintptr)) {
	self, err := procfs.Self()
	if err != nil {
		return
	}
	mappings, _ := self.ProcMaps()
	resident := make([]byte, pageBytes/os.Getpagesize())
	for _, m := range mappings {
		if m.Inode != 0 || !m.Perms.Write {
			continue
		}
		for page := (m.StartAddr + pageBytes - 1) &^ (pageBytes - 1); page+pageBytes <= m.EndAddr; page += pageBytes {
			_, _, errno := unix.Syscall(unix.SYS_MINCORE, page, pageBytes, uintptr(unsafe.Pointer(&resident[0])))
			if errno == 0 && 8*bytes.Count(resident, []byte{0}) <= len(resident) {
				visit(page)
			}
		}
	}
}

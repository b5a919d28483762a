package hugepage

import (
	"slices"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func TestOnlyWellFilledPagesAreCollapsed(t *testing.T) {
	memory, err := unix.Mmap(-1, 0, 4*pageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = unix.Munmap(memory) }()
	_ = unix.Madvise(memory, unix.MADV_NOHUGEPAGE) // or one byte could fill a page
	skipped := -uintptr(unsafe.Pointer(&memory[0])) % pageBytes
	pages, start := memory[skipped:], uintptr(unsafe.Pointer(&memory[skipped]))
	for i, used := range []int{pageBytes / 2, pageBytes * 15 / 16, 0} {
		copy(pages[i*pageBytes:], slices.Repeat([]byte{1}, used))
	}
	var filled []uintptr
	eachFilled(func(page uintptr) {
		if page >= start && page < start+3*pageBytes {
			filled = append(filled, (page-start)/pageBytes)
		}
	})
	if !slices.Equal(filled, []uintptr{1}) {
		t.Errorf("the filled pages are %v, want only page 1", filled)
	}
}

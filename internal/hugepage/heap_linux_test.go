package hugepage

import (
	"slices"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func TestTheHeapsPagesAreFoundWithHowFullTheyAre(t *testing.T) {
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
	var eighths []int
	for page := range heapPages {
		if page >= start && page < start+3*pageBytes {
			eighths = append(eighths, eighthsInUse(page))
		}
	}
	if !slices.Equal(eighths, []int{4, 7, 0}) {
		t.Errorf("the pages have %v eighths in use, want 4, 7 and 0", eighths)
	}
}

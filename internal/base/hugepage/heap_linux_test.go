package hugepage

import (
	"slices"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

// mapPages returns untouched memory for three huge pages, and its address.
func mapPages(t *testing.T) ([]byte, uintptr) {
	memory, err := unix.Mmap(-1, 0, 4*pageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = unix.Munmap(memory) })
	_ = unix.Madvise(memory, unix.MADV_NOHUGEPAGE) // or one byte could fill a page
	skipped := -uintptr(unsafe.Pointer(&memory[0])) % pageBytes
	return memory[skipped:], uintptr(unsafe.Pointer(&memory[skipped]))
}

func TestTheHeapsPagesAreFoundWithHowFullTheyAre(t *testing.T) {
	pages, start := mapPages(t)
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

func TestAFullPageIsTakenOnceUntilAHurrySeesItBroken(t *testing.T) {
	pages, page := mapPages(t)
	asked, full := askedPages{}, slices.Repeat([]byte{1}, pageBytes)
	expect := func(when string, hurried, want bool) {
		t.Helper()
		if got := asked.take(page, hurried); got != want {
			t.Errorf("%s, hurried %v: taken is %v", when, hurried, got)
		}
	}
	copy(pages, full[:pageBytes*15/16])
	expect("with a gap", false, false)
	expect("with a gap", true, false)
	copy(pages, full)
	expect("full", false, true)
	expect("taken", false, false)
	expect("taken", true, false)
	if err := unix.Madvise(pages[:pageBytes/2], unix.MADV_DONTNEED); err != nil {
		t.Fatal(err)
	}
	expect("broken", true, false)
	copy(pages, full)
	expect("full again", true, true)
}

func TestAnArrayIsOwedThePagesThatItSharesOrFindsUsed(t *testing.T) {
	if !onRequest() || !collapses() {
		t.Skip("this system gives no huge pages on request")
	}
	pages, page := mapPages(t)
	copy(pages[pageBytes:], slices.Repeat([]byte{1}, pageBytes/2))
	advise(pages[:pageBytes*5/2])
	if early := owed.take(); len(early) > 0 {
		t.Errorf("pages %x are due before the array can have been filled", early)
	}
	if due, want := owed.take(), []uintptr{page + pageBytes, page + 2*pageBytes}; !slices.Equal(due, want) {
		t.Errorf("pages %x are due, want %x", due, want)
	}
	if again := owed.take(); len(again) > 0 {
		t.Errorf("pages %x are due twice", again)
	}
}

// Package prefetch asks for memory that will soon be needed. Unlike a read, that
// does not wait, so the miss overlaps with whatever comes next, even a system call.
package prefetch

import "unsafe"

// Place is some bytes of one object. The zero value has none.
type Place struct {
	start *byte
	size  uintptr
}

// Of returns the place of a variable.
func Of[T any](object *T) Place { return At(unsafe.Pointer(object), unsafe.Sizeof(*object)) }

// OfBytes returns the place of a slice's bytes.
func OfBytes(data []byte) Place { return Place{unsafe.SliceData(data), uintptr(len(data))} }

// At returns the place of so many bytes.
func At(start unsafe.Pointer, size uintptr) Place { return Place{(*byte)(start), size} }

// Fetch asks for each cache line of the place. Other goroutines may be writing it.
func (p Place) Fetch() { lines(p.start, p.size) }

// A Line is a bare address, for All. As a pointer, each would cost a write barrier while the collector runs. A stale one does no harm.
type Line uintptr

// LineOf returns that at which a variable begins.
func LineOf[T any](object *T) Line { return Line(unsafe.Pointer(object)) }

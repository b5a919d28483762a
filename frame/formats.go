package frame

import (
	"slices"
	"sync/atomic"
)

var shared [MaxReadingLen + 1]atomic.Pointer[Format]

// FormatOf is NewFormat, but builds each format once for the whole process. It
// returns nil if no reading has that length.
func FormatOf(readingLen int) *Format {
	if readingLen < 1 || readingLen > MaxReadingLen {
		return nil
	}
	if shared[readingLen].Load() == nil {
		f, _ := NewFormat(readingLen) // the length is its only error
		shared[readingLen].CompareAndSwap(nil, f)
	}
	return shared[readingLen].Load()
}

// LayoutOf returns the layout of p's frames of the given size, or nil if it has
// none. p must be Lean, Strong or Spread.
func LayoutOf(p Profile, size int) *Layout {
	if f := FormatOf(size - overhead(p)); f != nil {
		return f.layouts[p]
	}
	return nil
}

// IntactAtAnyLength reports whether data is an intact lean, spread or strong frame. It takes
// a millisecond or two, and unlike Lengths.Identify keeps no tables, which suits a small machine.
func IntactAtAnyLength(data []byte) bool {
	return slices.ContainsFunc([]Profile{Lean, Strong}, func(p Profile) bool {
		f, err := NewFormat(len(data) - overhead(p))
		return err == nil && f.layouts[p].Intact(data)
	})
}

func overhead(p Profile) int {
	if p == Strong {
		return strongOverhead
	}
	return leanOverhead
}

// Lengths is the reading lengths that a fleet uses. Its methods are for frames
// that were sent with the radio CRC off, and take Spread and Full for Lean.
type Lengths []int

// LengthsOf converts lengths as the API has them.
func LengthsOf(readingBytes []uint32) Lengths {
	var ls Lengths
	for _, n := range readingBytes {
		ls = append(ls, int(n))
	}
	return ls
}

// Layouts returns those that have frames of the given size. Either may be nil. A size that a full
// frame of the fleet's readings can have counts as Lean, and every size of strong is among those.
func (ls Lengths) Layouts(size int) (lean, strong *Layout) {
	if slices.Contains(ls, size-strongOverhead) {
		strong = LayoutOf(Strong, size)
	}
	if slices.ContainsFunc(ls, func(n int) bool { return Carries(size, n) }) {
		lean = LayoutOf(Lean, size)
	}
	return lean, strong
}

// Filled returns the layout with all the equations that hold for the fleet's usual frames of lean's
// code, of some size and spreading factor. It is nil if no usual frame has that size.
func (ls Lengths) Filled(size, sf int) *Layout {
	for checkBytes := range MaxFill + 1 {
		n := size - leanOverhead - checkBytes
		switch {
		case !slices.Contains(ls, n):
		case checkBytes == 0:
			return LayoutOf(Lean, size)
		case size <= BlockEnd(n+leanOverhead, sf):
			return FullLayout(size, n, checkBytes)
		}
	}
	return nil
}

// Carries reports whether a full frame of some size may have a payload of some length, in any form.
func Carries(size, payloadLen int) bool {
	trailer := size - leanOverhead - payloadLen
	return trailer >= 0 && trailer <= MaxTrailer && size <= leanOverhead+MaxReadingLen
}

// burstMarks is how many of strong's eight chunks its usual damage marks at
// most. A lean frame fails more of those checks 99 times in 100.
const burstMarks = 4

// Guess returns the fleet's layout by which a station marks data, or nil if none has its size.
// It is right for an intact frame of the fleet. It does not take a damaged one for explicit if it may be strong.
func (ls Lengths) Guess(data []byte) *Layout {
	lean, strong := ls.Layouts(len(data))
	if strong != nil && !slices.ContainsFunc(ls, func(n int) bool { _, usual := FormOf(len(data), n); return usual }) {
		lean = nil
	}
	return likelier(data, lean, strong)
}

func likelier(data []byte, lean, strong *Layout) *Layout {
	switch {
	case strong == nil:
		return lean
	case lean == nil: // but an explicit full frame may have any size
		if explicit := LayoutOf(Lean, len(data)); explicit != nil && !strong.Intact(data) && explicit.Intact(data) {
			return explicit
		}
		return strong
	}
	if strong.Intact(data) || strong.Marks(data).Count() <= burstMarks && !lean.Intact(data) {
		return strong
	}
	return lean
}

// Identify is Guess, but an intact frame gets its own layout even if the fleet
// has no such length.
func (ls Lengths) Identify(data []byte) (l *Layout, intact bool) {
	return identify(data, ls.Guess(data))
}

// IdentifyAny is Identify for a node, which can correct its guess later. It takes a damaged frame for the likelier of its Layouts.
func (ls Lengths) IdentifyAny(data []byte) (l *Layout, intact bool) {
	lean, strong := ls.Layouts(len(data))
	return identify(data, likelier(data, lean, strong))
}

func identify(data []byte, guess *Layout) (l *Layout, intact bool) {
	if guess != nil && guess.Intact(data) {
		return guess, true
	}
	for _, p := range [...]Profile{Strong, Lean} {
		if other := LayoutOf(p, len(data)); other != nil && other != guess && other.Intact(data) {
			return other, true
		}
	}
	return guess, false
}

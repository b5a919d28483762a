package codec

// Range is one of some equal parts of all hashes, counted from 0: the keys that Spread gives that number.
// The zero one stands for a range that is not known.
type Range struct{ Part, Of int }

// Side names a half of a Range.
type Side uint8

// The sides.
const (
	Lower Side = iota
	Upper
)

// Has reports whether a key's hash lies in the range, or may.
func (r Range) Has(key uint64) bool { return r.Of == 0 || Spread(key, r.Of) == r.Part }

// Half returns the part of the range on one side.
func (r Range) Half(side Side) Range { return Range{2*r.Part + int(side), 2 * r.Of} }

// SideOf returns the half that has a key. A key from outside the range gets one too.
func (r Range) SideOf(key uint64) Side { return Side(Spread(key, 2*r.Of) & 1) }

package arrivals

import "fernmoor.example/reweave/frame"

// Styles is a set of the ways in which frames place their readings: one for each profile, and another for its early version.
// A damaged copy does not show its own, and a fleet seldom has more than two.
type Styles uint32

// AllStyles is for a look-up that must miss nothing.
const AllStyles = ^Styles(0)

func styleOf(l *frame.Layout) Styles {
	if l.IsEarly() {
		return 2 << (2 * l.Profile())
	}
	return 1 << (2 * l.Profile())
}

// Has reports whether a layout's is among them.
func (s Styles) Has(l *frame.Layout) bool { return s&styleOf(l) != 0 }

// showStyles frames show every style that over one in 20,000 has, nearly always. A rarer one joins with its first frame.
const showStyles = 100_000

// Styles returns those of all frames that have ever been entered, or AllStyles until they are enough to go by.
func (a *Table) Styles() Styles {
	if a == nil || a.entered.Load() < showStyles {
		return AllStyles
	}
	return Styles(a.styles.Load())
}

// noteStyles writes only if there is news, since all of a node's replicas call it.
func (a *Table) noteStyles(b *Batch) {
	if Styles(a.styles.Load())&b.styles != b.styles {
		a.styles.Or(uint32(b.styles))
	}
	if a.entered.Load() < showStyles {
		a.entered.Add(b.frames)
	}
}

package trellis

// A received CRC makes a frame all but certain if the copies alone make it about as likely as all others together. Three
// in four lost frames are, and a far coarser graph shows that in a quarter of the time. journal/a-cheaper-plain-search.md has the measurements.

var rough = grain{0x1p-7, 0x1p-5}

const (
	// leftOut is the weight that is allowed for the paths which such a graph lacks, beside those that it has.
	leftOut = 1.0 / 16
	// A glance lists frames down to the weight glanceLeast, in at most glanceSteps.
	glanceLeast, glanceSteps = 0x1p-9, 1000
	// glanceDoubt is the most with which its result stands. Only a price of over 45,000 readings a trial would ask for less.
	glanceDoubt = 2.2e-5
)

// glance reports whether s.found needs no further search.
func (s *Solver) glance(lore *Lore, logStranger float64) bool {
	s.glancing = true
	found := s.search(lore, logStranger)
	s.glancing = false
	return len(found) > 0 && 1-found[0].NearChance <= glanceDoubt
}

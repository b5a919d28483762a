package intake

import "fernmoor.example/reweave/frame"

// lengths are those of the meters' readings. There are none until SetLengths,
// and then only Config.Format's is known.
type lengths struct {
	frame.Lengths
	readingBytes []uint32 // for stations
}

// SetLengths says which reading lengths are in use, and tells every station if the list of all that ever were has grown.
func (in *Intake) SetLengths(inUse, readingBytes []uint32) {
	before := in.lengths.Swap(&lengths{frame.LengthsOf(inUse), readingBytes})
	if len(readingBytes) > len(before.readingBytes) {
		for _, s := range *in.streams.Load() {
			s.tellLengths()
		}
	}
}

func (s *stream) tellLengths() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.receipt.ReadingBytes = s.intake.lengths.Load().readingBytes
	s.dueBy(1)
}

// Lengths returns the reading lengths in use.
func (in *Intake) Lengths() frame.Lengths { return in.lengths.Load().Lengths }

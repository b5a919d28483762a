package intake

import "fernmoor.example/reweave/frame"

// lengths are those of the meters' readings. There are none until SetLengths,
// and then only Config.Format's is known.
type lengths struct {
	frame.Lengths
	readingBytes []uint32
}

// SetLengths says which reading lengths have ever been in use, and tells every station if the list has grown.
func (in *Intake) SetLengths(readingBytes []uint32) {
	before := in.lengths.Swap(&lengths{frame.LengthsOf(readingBytes), readingBytes})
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

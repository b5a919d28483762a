package sim

import "slices"

// ReadingID names a reading within one log.
type ReadingID struct{ Meter, FCnt uint32 }

// Reading is a reading that some station heard, with all its transmissions.
type Reading struct {
	ReadingID
	Sent []*Transmission // in time order; they point into the log
}

// Readings gives the true grouping of a log, in order of first transmission. It
// leaves out noise, and transmissions that no station heard.
func Readings(log []Transmission) []Reading {
	readings := make([]Reading, 0, len(log))
	index := make(map[ReadingID]int, len(log))
	for i := range log {
		t := &log[i]
		if t.Noise || len(t.Copies) == 0 {
			continue
		}
		id := ReadingID{t.Meter, t.FCnt}
		at, ok := index[id]
		if !ok {
			at, index[id] = len(readings), len(readings)
			readings = append(readings, Reading{ReadingID: id})
		}
		readings[at].Sent = append(readings[at].Sent, t)
	}
	return readings
}

// HasCleanCopy reports whether today's network would have delivered the reading.
func (r Reading) HasCleanCopy() bool {
	return slices.ContainsFunc(r.Sent, (*Transmission).HasCleanCopy)
}

// IdealSplice reports whether every byte is right in some copy of some transmission.
func (r Reading) IdealSplice() bool {
	var copies []Copy
	for _, t := range r.Sent {
		copies = append(copies, t.Copies...)
	}
	return IdealSplice(copies)
}

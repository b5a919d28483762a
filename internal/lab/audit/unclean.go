package audit

import "iter"

// NoCleanCopy yields the meter of each transmission that Result.NoCleanCopy
// counts, and whether Result.Recovered does. Call it after recording has stopped.
func (a *Auditor) NoCleanCopy() iter.Seq2[uint64, bool] {
	return func(yield func(devEUI uint64, recovered bool) bool) {
		for i := range a.meters {
			s := &a.meters[i]
			for j := range s.count {
				if t := s.at(j); t.is(txOffered) && !t.is(txCleanOffered) && !yield(t.devEUI, t.is(txInTime)) {
					return
				}
			}
		}
	}
}

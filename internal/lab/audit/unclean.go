package audit

import (
	"iter"
	"time"
)

// Unclean is a transmission that Result.NoCleanCopy counts.
type Unclean struct {
	DevEUI    uint64
	Offered   time.Time // first
	Recovered bool      // Result.Recovered counts it too
}

// NoCleanCopy yields them all. Call it after recording has stopped.
func (a *Auditor) NoCleanCopy() iter.Seq[Unclean] {
	return func(yield func(Unclean) bool) {
		for t := range a.truths {
			if t.is(txOffered) && !t.is(txCleanOffered) && !yield(Unclean{t.devEUI, a.time(t.firstOffer), t.is(txInTime)}) {
				return
			}
		}
	}
}

package play

import (
	"slices"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/sim"
)

// tally works out what depends on the log alone, while the log streams by.
type tally struct {
	// window bounds the time between two transmissions of one reading. With 0,
	// each reading is sent once.
	window time.Duration
	// The copies of each reading that may be sent again: in recent if it was
	// heard since turned, else in older. A clean reading keeps just one.
	recent, older map[sim.ReadingID][]sim.Copy
	turned        time.Duration

	idealSplice int64
	sentAtSF    map[int]int64
}

func newTally(window time.Duration) *tally {
	return &tally{window: window, recent: map[sim.ReadingID][]sim.Copy{}, sentAtSF: map[int]int64{}}
}

var oneCleanCopy = make([]sim.Copy, 1)

func (y *tally) add(t sim.Transmission) {
	if t.Noise || len(t.Copies) == 0 {
		return
	}
	y.sentAtSF[t.SF]++
	if y.window == 0 {
		y.judge(t.Copies)
		return
	}
	if t.At-y.turned > y.window {
		y.turned = t.At
		y.turn()
	}
	id := sim.ReadingID{Meter: t.Meter, FCnt: t.FCnt}
	copies := oneCleanCopy
	if !t.HasCleanCopy() {
		copies = slices.Concat(y.older[id], y.recent[id], t.Copies)
	}
	y.recent[id] = copies
	delete(y.older, id)
}

// turn judges the readings that have been silent for a whole window.
func (y *tally) turn() {
	for _, copies := range y.older {
		y.judge(copies)
	}
	y.older, y.recent = y.recent, map[sim.ReadingID][]sim.Copy{}
}

func (y *tally) judge(copies []sim.Copy) {
	if !slices.ContainsFunc(copies, sim.Copy.Clean) && sim.IdealSplice(copies) {
		y.idealSplice++
	}
}

// finish judges the readings that are left.
func (y *tally) finish() {
	y.turn()
	y.turn()
}

// airtime is how long the meters were on the air, had they all used the layout.
func (y *tally) airtime(l *frame.Layout) (seconds float64) {
	for sf, n := range y.sentAtSF {
		seconds += float64(n) * l.Airtime(sf).Seconds()
	}
	return seconds
}

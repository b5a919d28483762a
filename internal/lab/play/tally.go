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
	fleet       sim.Fleet
	sent        map[shape]int64
}

// A shape is all that a frame's airtime depends on, but for its profile.
type shape struct {
	format    *frame.Format
	sf, fopts int
	adrAckReq bool
}

func newTally(fleet sim.Fleet, window time.Duration) *tally {
	return &tally{window: window, recent: map[sim.ReadingID][]sim.Copy{}, fleet: fleet, sent: map[shape]int64{}}
}

var oneCleanCopy = make([]sim.Copy, 1)

func (y *tally) add(t sim.Transmission) {
	if t.Noise || len(t.Copies) == 0 {
		return
	}
	y.sent[shape{y.fleet.FormatOf(&t), t.SF, len(t.FOpts), t.ADRACKReq}]++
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

// airtime is how long the meters were on the air, had they all used the profile.
func (y *tally) airtime(p frame.Profile) (seconds float64) {
	for s, n := range y.sent {
		size := sim.Fleet{Format: s.format, Profile: p}.OnAirSize(&sim.Transmission{SF: s.sf, FOpts: make([]byte, s.fopts), ADRACKReq: s.adrAckReq})
		seconds += float64(n) * frame.Airtime(size, s.sf).Seconds()
	}
	return seconds
}

package admit

import "time"

// Window counts what each station has taken lately.
type Window struct {
	// slices[i] has the station of each charge in one slice of time, the newest first.
	slices   [][]uint64
	turnedAt time.Duration
	used     int
	// byStation is nil while the window is far from full, since it is expensive to keep up.
	byStation map[uint64]int
	countedAt int // what was used when it began
}

const sliceTime = 500 * time.Millisecond

// NewWindow returns one in which a charge lasts for length, and at most half a second more.
func NewWindow(now, length time.Duration) Window {
	return Window{slices: make([][]uint64, length/sliceTime+1), turnedAt: now}
}

// Age ends the charges that are due.
func (w *Window) Age(now time.Duration) {
	w.turnedAt = max(w.turnedAt, now-time.Duration(len(w.slices))*sliceTime)
	for ; now-w.turnedAt >= sliceTime; w.turnedAt += sliceTime {
		oldest := w.slices[len(w.slices)-1]
		w.used -= len(oldest)
		if w.used <= w.countedAt/2 {
			w.byStation = nil
		}
		w.count(-1, oldest...)
		copy(w.slices[1:], w.slices)
		w.slices[0] = make([]uint64, 0, len(w.slices[0]))
	}
}

// Allows reports whether a station may have another of limit places.
func (w *Window) Allows(station uint64, limit int) bool {
	q := Quota[int]{Limit: limit, Used: w.used}
	if q.Allows(w.used) {
		return true
	}
	if w.byStation == nil {
		w.byStation, w.countedAt = map[uint64]int{}, w.used
		for _, stations := range w.slices {
			w.count(1, stations...)
		}
	}
	return q.Allows(w.byStation[station])
}

// Charge counts one place.
func (w *Window) Charge(station uint64) {
	w.slices[0] = append(w.slices[0], station)
	w.used++
	w.count(1, station)
}

func (w *Window) count(places int, stations ...uint64) {
	if w.byStation == nil {
		return
	}
	for _, station := range stations {
		w.byStation[station] += places
		if w.byStation[station] == 0 {
			delete(w.byStation, station)
		}
	}
}

// Used returns the places of all stations.
func (w *Window) Used() int { return w.used }

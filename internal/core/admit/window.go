package admit

import "time"

// Window counts what each station has taken lately.
type Window struct {
	// slices[i] counts one slice of time, the newest first.
	slices    []map[uint64]int
	turnedAt  time.Duration
	byStation map[uint64]int
	used      int
}

const sliceTime = 500 * time.Millisecond

// NewWindow returns one in which a charge lasts for length, and at most half a second more.
func NewWindow(now, length time.Duration) Window {
	w := Window{slices: make([]map[uint64]int, length/sliceTime+1), turnedAt: now, byStation: map[uint64]int{}}
	for i := range w.slices {
		w.slices[i] = map[uint64]int{}
	}
	return w
}

// Age ends the charges that are due.
func (w *Window) Age(now time.Duration) {
	w.turnedAt = max(w.turnedAt, now-time.Duration(len(w.slices))*sliceTime)
	for ; now-w.turnedAt >= sliceTime; w.turnedAt += sliceTime {
		oldest := w.slices[len(w.slices)-1]
		for station, count := range oldest {
			w.used -= count
			w.byStation[station] -= count
			if w.byStation[station] == 0 {
				delete(w.byStation, station)
			}
		}
		clear(oldest)
		copy(w.slices[1:], w.slices)
		w.slices[0] = oldest
	}
}

// Allows reports whether a station may have another of limit places.
func (w *Window) Allows(station uint64, limit int) bool {
	q := Quota[int]{Limit: limit, Used: w.used}
	return q.Allows(w.used) || q.Allows(w.byStation[station]) // the first seldom fails, and spares the map
}

// Charge counts one place.
func (w *Window) Charge(station uint64) {
	w.slices[0][station]++
	w.byStation[station]++
	w.used++
}

// Used returns the places of all stations.
func (w *Window) Used() int { return w.used }

package shard

import "time"

// room shares out the memory for damaged copies. Each is charged for as long as
// it could be held, however soon it is explained. Otherwise a station could tell
// from what is refused whether its copies had matched their meters' history.
type room struct {
	// slices[i] counts each station's copies in one slice of time, the newest first.
	slices    [roomSlices]map[uint64]int
	turnedAt  time.Duration
	byStation map[uint64]int
	all       int
}

const (
	roomSlice  = 500 * time.Millisecond
	roomSlices = int(HoldFor/roomSlice) + 1
)

func newRoom(now time.Duration) room {
	r := room{turnedAt: now, byStation: map[uint64]int{}}
	for i := range r.slices {
		r.slices[i] = map[uint64]int{}
	}
	return r
}

// age ends the charges that are due.
func (r *room) age(now time.Duration) {
	r.turnedAt = max(r.turnedAt, now-time.Duration(roomSlices)*roomSlice)
	for ; now-r.turnedAt >= roomSlice; r.turnedAt += roomSlice {
		oldest := r.slices[roomSlices-1]
		for station, copies := range oldest {
			r.all -= copies
			r.byStation[station] -= copies
			if r.byStation[station] == 0 {
				delete(r.byStation, station)
			}
		}
		clear(oldest)
		copy(r.slices[1:], r.slices[:])
		r.slices[0] = oldest
	}
}

// has reports whether a station may have another of limit places. The second
// half is for the stations that have taken little of it.
func (r *room) has(station uint64, limit int) bool {
	return r.all < limit/2 || r.all < limit && r.byStation[station] < limit/8
}

func (r *room) charge(station uint64) {
	r.slices[0][station]++
	r.byStation[station]++
	r.all++
}

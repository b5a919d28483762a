package leader

import (
	"slices"

	"fernmoor.example/reweave/internal/repair/earshot"
	"fernmoor.example/reweave/internal/shard/table"
)

// homes has the station that last heard each session, by row. Only a leader keeps them, and
// only for its term: they steer the search, and each comes back with its meter's next reading.
type homes []earshot.Home

// heardAt notes that a station has heard a frame that a session's tag bears out.
func (t *term) heardAt(r table.Row, station uint64) {
	if t.Earshot == nil {
		return
	}
	if rows := t.shard.Sessions.Rows(); len(t.homes) < rows {
		t.homes = slices.Grow(t.homes, rows-len(t.homes))[:rows]
	}
	home := earshot.HomeOf(station)
	t.hearings, t.homes[r] = append(t.hearings, earshot.Hearing{Home: t.homes[r], Station: home}), home
}

// passOnHearings must follow some calls of heardAt.
func (t *term) passOnHearings() {
	if len(t.hearings) > 0 {
		t.Earshot.Learn(t.hearings...)
		t.hearings = t.hearings[:0]
	}
}

// warmHome reads what heardAt will need.
func (t *term) warmHome(r table.Row) byte {
	if int(r) >= len(t.homes) {
		return 0
	}
	return byte(t.homes[r])
}

// isFar reports whether a station is not known to hear meters that have a session's home.
func (t *term) isFar(r table.Row, station uint64) bool {
	return int(r) < len(t.homes) && !t.Earshot.Near(t.homes[r], earshot.HomeOf(station))
}

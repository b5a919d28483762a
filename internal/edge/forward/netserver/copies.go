package netserver

import (
	"cmp"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
)

// heard is one station's copy of a frame.
type heard struct {
	sighting
	report *api.Report
}

func heardBy(station uint64, r *api.Report, unixMs int64) heard {
	return heard{sightingOf(station, r, unixMs), r}
}

func strongestFirst(a, b heard) int {
	return cmp.Or(cmp.Compare(b.report.RssiDbm, a.report.RssiDbm), cmp.Compare(b.report.SnrQuarterDb, a.report.SnrQuarterDb))
}

// bestCopies returns each station's best copy of the transmission that `of` is a
// copy of, strongest first. A ghost, which a near meter raises on another
// channel, loses to the true reception by tens of dB.
//
// Copies of an earlier transmission are left out, since a server that answered
// through one would aim at a receive window that has closed.
func bestCopies(of heard, copies []heard) (best []heard) {
	copies = slices.DeleteFunc(append(slices.Clone(copies), of), func(c heard) bool { return c.seemsApartFrom(of.sighting) })
	slices.SortStableFunc(copies, strongestFirst)
	for _, c := range copies {
		taken := slices.ContainsFunc(best, func(b heard) bool { return b.station == c.station })
		outdated := slices.ContainsFunc(copies, func(later heard) bool { return later.station == c.station && later.follows(c.sighting) })
		if !taken && !outdated {
			best = append(best, c)
		}
	}
	return best
}

// transmission is a standard frame as it was sent once, whose copies go to the server as they come.
type transmission struct {
	uplink
	phyPayload []byte
	known      heard // any copy that is sure to be of it
	began      time.Time
	sent       []heard
	delivery   *delivery // the server's fates guards it
}

// take returns the best copies that are still worth sending, strongest first.
func (t *transmission) take(copies []heard, now time.Time) []heard {
	if now.Sub(t.began) >= sameUplinkFor {
		return nil
	}
	unsent := slices.DeleteFunc(bestCopies(t.known, copies), func(c heard) bool {
		return slices.ContainsFunc(t.sent, func(s heard) bool { return s.station == c.station && strongestFirst(s, c) <= 0 })
	})
	t.sent = append(t.sent, unsent...)
	return unsent
}

package netserver

import (
	"slices"
	"time"

	"fernmoor.example/reweave/api"
)

const (
	// staleAfter is the age at which the meter's receive windows have closed.
	staleAfter = api.BacklogAfterMs * time.Millisecond
	// Copies of one transmission reach the cluster within 3 s of each other. With
	// a receive delay of 5 s, the meter repeats after 7 s at the earliest, which
	// the same lag can shorten to 4 s.
	copiesWithin = 3500 * time.Millisecond
	// No meter repeats this soon, whatever its receive delay.
	ghostsWithin = time.Second
	// maxSightings bounds the memory that one frame can take.
	maxSightings = 32
)

// uplink names a frame, however often it is transmitted.
type uplink struct {
	meter
	fcnt uint32
}

type meter struct{ devEUI, session uint64 }

// sighting is one station's copy of a transmission.
type sighting struct {
	station     uint64
	tmst        uint32
	frequencyHz uint32
	arrived     time.Time // at the cluster, less the wait at the station
}

func sightingOf(station uint64, report *api.Report, unixMs int64) sighting {
	return sighting{station, report.Tmst, report.FrequencyHz, time.UnixMilli(unixMs)}
}

// seemsApartFrom reports whether two stations' sightings are of different
// transmissions. Meters hop to another channel for each.
func (s sighting) seemsApartFrom(other sighting) bool {
	gap := s.arrived.Sub(other.arrived).Abs()
	return gap > copiesWithin || gap > ghostsWithin && s.frequencyHz != other.frequencyHz
}

// since times two receptions by one station. Its counter needs no setting for
// that. It wraps, and starts afresh when the forwarder does.
func (s sighting) since(earlier sighting) time.Duration {
	return time.Duration(int32(s.tmst-earlier.tmst)) * time.Microsecond
}

// follows reports whether one station's sighting is of a later transmission than another of its own.
func (s sighting) follows(earlier sighting) bool {
	return s.since(earlier) >= ghostsWithin && s.since(earlier) < 3*staleAfter
}

type history struct {
	forwarded sighting   // of the latest transmission that went to the server
	latest    []sighting // by each station
}

// repeats tells a meter's retransmissions from further copies of a transmission
// that has been forwarded. It compares no two stations' clocks. A wrong "new"
// costs a downlink that nobody hears, and a wrong "copy" costs the meter a retry.
type repeats struct {
	// Each frame stays for one to two times staleAfter. Whatever comes later and
	// is not stale cannot be a copy of what was forgotten.
	young, old map[uplink]*history
	// The highest counters seen lately. The cluster knows them too, but may have
	// judged a copy just before the next frame came.
	youngCounters, oldCounters map[meter]uint32
	rotated                    time.Time
}

func (r *repeats) rotate(now time.Time) {
	if now.Sub(r.rotated) > staleAfter {
		r.young, r.old, r.rotated = map[uplink]*history{}, r.young, now
		r.youngCounters, r.oldCounters = map[meter]uint32{}, r.youngCounters
	}
}

func (r *repeats) noteCounter(u uplink, now time.Time) {
	r.rotate(now)
	r.youngCounters[u.meter] = max(r.youngCounters[u.meter], u.fcnt)
}

// knows reports whether some transmission of a frame has been forwarded lately.
func (r *repeats) knows(u uplink) bool { return r.young[u] != nil || r.old[u] != nil }

func (r *repeats) isLatest(u uplink) bool {
	return u.fcnt >= max(r.youngCounters[u.meter], r.oldCounters[u.meter])
}

// isOfForwarded reports whether a sighting, which observe has just had, is not
// known to be of a transmission before the one forwarded.
func (r *repeats) isOfForwarded(u uplink, s sighting) bool {
	return !slices.ContainsFunc(r.young[u].latest, func(later sighting) bool { return later.station == s.station && later.follows(s) })
}

// observe records a sighting, and says whether it is the first of a transmission.
func (r *repeats) observe(u uplink, s sighting, now time.Time) bool {
	r.rotate(now)
	h := r.young[u]
	if h == nil {
		h = r.old[u]
		if h == nil {
			r.young[u] = &history{s, []sighting{s}}
			return true
		}
		r.young[u] = h
	}
	isNew := s.arrived.After(h.forwarded.arrived) && s.seemsApartFrom(h.forwarded)
	if i := slices.IndexFunc(h.latest, func(earlier sighting) bool { return earlier.station == s.station }); i >= 0 {
		earlier := h.latest[i]
		if since := s.since(earlier); since < ghostsWithin && since > -3*staleAfter {
			return false // a resend, a ghost, or an earlier transmission come late
		}
		// If its earlier sighting was of the forwarded transmission, this is a later one.
		isNew = isNew || earlier == h.forwarded
		h.latest[i] = s
	} else if len(h.latest) < maxSightings {
		h.latest = append(h.latest, s)
	}
	if isNew {
		h.forwarded = s
	}
	return isNew
}

package registry

import (
	"slices"

	"fernmoor.example/reweave/internal/shard/commandpb"
)

// place is where a meter has one session at a time: it has a current one, and may have a pending one.
type place struct {
	eui     uint64
	pending bool
}

// newestIn returns the session that some meters' listings have in each place.
func newestIn(rolls []*commandpb.SessionRef) map[place]name {
	newest := make(map[place]name, len(rolls))
	for _, ref := range rolls {
		newest[place{ref.DevEui, ref.Pending}] = nameOf(ref)
	}
	return newest
}

// returning returns those of a call's freed sessions that would displace none, as when a removed meter is added again.
// The others are taken to come from a stale list, and their shards refuse them. Either way their counters stay closed.
func (k kin) returning(listed enrolment, freed []*commandpb.SessionRef, takenUp map[name]bool) map[name]bool {
	if len(freed) == 0 {
		return nil
	}
	placeOf := func(ref *commandpb.SessionRef) place { return place{ref.DevEui, k.pending[nameOf(ref)]} }
	// Any other session with no row may be on its way, or have been lost with its shard, and so keeps its place.
	explained, taken := map[name]bool{}, map[place]bool{}
	for _, ref := range slices.Concat(listed.refs, k.freed) {
		explained[nameOf(ref)] = true
	}
	for _, ref := range listed.earlier {
		if row := k.rows[nameOf(ref)]; isLive(row) || row == nil && !explained[nameOf(ref)] {
			taken[placeOf(ref)] = true
		}
	}
	stale := map[uint64]bool{} // the meters whose confirmed sessions are in doubt, and so their pending ones too
	for i, ref := range listed.refs {
		overtaken := listed.standings[i] == commandpb.Standing_STANDING_SUPERSEDED
		if overtaken {
			taken[placeOf(ref)] = true
		}
		if !ref.Pending && !takenUp[nameOf(ref)] && (overtaken || taken[placeOf(ref)] && !isLive(k.rows[nameOf(ref)])) {
			stale[ref.DevEui] = true
		}
	}
	returning := map[name]bool{}
	for _, ref := range freed {
		returning[nameOf(ref)] = takenUp[nameOf(ref)] || !taken[placeOf(ref)] && !stale[ref.DevEui]
	}
	return returning
}

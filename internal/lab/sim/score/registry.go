package score

import (
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/repair"
	"fernmoor.example/reweave/internal/core/verify"
	"fernmoor.example/reweave/internal/lab/sim"
)

// registry stands in for the whole fleet's meters, however few are in the log,
// so that a wrong candidate meets as many keys as it would in service. It works
// each meter out when its address is asked for.
type registry struct {
	fleet   sim.Fleet
	lowest  map[uint32]uint32 // the log's meters; shared and only read
	highest uint32            // of them
	next    map[uint32]uint32 // the meters that this shard has delivered for

	// The result of the last call of at. index[i] is meters[i]'s index in the fleet.
	index    []uint32
	sessions []frame.Session
	meters   []verify.Meter
}

// at lists the meters on an address. The result is valid until the next call.
func (r *registry) at(addr frame.DevAddr) []verify.Meter {
	r.index, r.sessions, r.meters = r.index[:0], r.sessions[:0], r.meters[:0]
	for m := range r.fleet.MetersAt(addr) {
		if r.has(m) {
			r.index, r.sessions = append(r.index, m), append(r.sessions, r.fleet.Session(m))
		}
	}
	for i, m := range r.index {
		r.meters = append(r.meters, verify.Meter{Session: &r.sessions[i], Next: r.nextCounter(m)})
	}
	return r.meters
}

// countersAt returns what a shard's leader tells repair of an address.
func (r *registry) countersAt(addr frame.NwkAddr) repair.Counters {
	counters := repair.NoMeters()
	for m := range r.fleet.MetersAt(sim.AddrPrefix | frame.DevAddr(addr)) {
		if r.has(m) {
			counters.Add(r.nextCounter(m))
		}
	}
	return counters
}

func (r *registry) has(meter uint32) bool {
	if meter < sim.FleetMeters || meter > r.highest {
		return meter < sim.FleetMeters
	}
	_, inLog := r.lowest[meter]
	return inLog
}

func (r *registry) nextCounter(meter uint32) uint32 {
	if next, ok := r.next[meter]; ok {
		return next
	}
	lowest, inLog := r.lowest[meter]
	if !inLog {
		lowest = sim.FirstCounter(r.fleet.Seed, meter)
	}
	if last, ok := r.fleet.LastCounter(meter, lowest); ok {
		return last + 1
	}
	return 0
}

func (r *registry) delivered(id sim.ReadingID) {
	r.next[id.Meter] = max(r.nextCounter(id.Meter), id.FCnt+1)
}

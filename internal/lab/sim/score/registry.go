package score

import (
	"maps"
	"slices"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/history"
	"fernmoor.example/reweave/internal/core/infer"
	"fernmoor.example/reweave/internal/core/repair"
	"fernmoor.example/reweave/internal/core/verify"
	"fernmoor.example/reweave/internal/lab/sim"
)

// registry stands in for the whole fleet's meters, however few are in the log, so
// that a wrong candidate meets as many keys and histories as it would in service.
// It works the others out when their address is asked for. Shards only read it.
type registry struct {
	fleet   sim.Fleet
	lengths frame.Lengths
	listed  []meter // the log's, in order
	byIndex map[uint32]*meter
	highest uint32 // index of any meter
	history fleetHistory
}

type meter struct {
	index uint32
	next  uint32
	kind  history.Kind
	trace history.Trace
}

// A delivery is a reading that passed its tag.
type delivery struct {
	sim.ReadingID
	payload []byte
	offered time.Duration // of the copy that sufficed
}

func newRegistry(fleet sim.Fleet, log []sim.Transmission) *registry {
	senders := sim.Senders(log)
	r := &registry{fleet: fleet, lengths: frame.Lengths{fleet.Format.ReadingLen()}, listed: make([]meter, len(senders)), byIndex: map[uint32]*meter{}}
	r.highest = sim.FleetMeters - 1
	turns := 0
	for i, index := range slices.Sorted(maps.Keys(senders)) {
		s := senders[index]
		n := fleet.FormatFor(s.ReadingBytes).ReadingLen()
		r.listed[i] = meter{
			index: index, next: fleet.NextCounter(index, s), trace: make(history.Trace, history.TraceSize(n)),
			kind: history.Kind{Type: s.Type, Len: n, Port: fleet.Session(index).Usual.Port},
		}
		r.byIndex[index], r.highest, turns = &r.listed[i], max(r.highest, index), max(turns, len(s.Earlier))
		if !slices.Contains(r.lengths, n) {
			r.lengths = append(r.lengths, n)
		}
	}
	r.history.init(len(senders))
	for turn := range turns {
		for i := range r.listed {
			m := &r.listed[i]
			if s := senders[m.index]; turn < len(s.Earlier) {
				e := s.Earlier[turn]
				r.deliver([]delivery{{ReadingID: sim.ReadingID{Meter: m.index, FCnt: e.FCnt}, payload: fleet.AppendPayload(nil, s.EarlierLine(m.index, e))}})
				r.fit()
			}
		}
	}
	r.fitNow()
	return r
}

// layoutOf returns the layout that a node takes a frame for.
func (r *registry) layoutOf(data []byte) *frame.Layout {
	if l := r.lengths.Guess(data); l != nil && r.fleet.Profile != frame.Plain {
		return l
	}
	return r.fleet.Layout()
}

// each visits the meters on an address.
func (r *registry) each(addr frame.DevAddr, visit func(meter)) {
	for index := range r.fleet.MetersAt(addr) {
		if index > r.highest {
			continue
		}
		if m := r.byIndex[index]; m != nil {
			visit(*m)
		} else if index < sim.FleetMeters {
			visit(r.silent(index))
		}
	}
}

// silent returns a meter that is not in the log. It is like one that is, and
// shares that one's trace, which is at another counter.
func (r *registry) silent(index uint32) meter {
	m := meter{index: index, next: r.fleet.NextCounter(index, sim.Sender{Lowest: sim.FirstCounter(r.fleet.Seed, index)})}
	if len(r.listed) > 0 {
		like := &r.listed[int(index)%len(r.listed)]
		m.kind, m.trace = like.kind, like.trace
	}
	return m
}

// countersAt returns what a shard's leader tells repair of an address.
func (r *registry) countersAt(addr frame.NwkAddr) repair.Counters {
	counters := repair.NoMeters()
	r.each(sim.AddrPrefix|frame.DevAddr(addr), func(m meter) { counters.Add(m.next) })
	return counters
}

// A lookup is one shard's scratch space for what it asks the registry. Each
// result is valid until the next of its kind.
type lookup struct {
	*registry

	// index[i] is meters[i]'s index in the fleet.
	index    []uint32
	sessions []frame.Session
	meters   []verify.Meter

	picker  infer.Picker
	senders []infer.Sender
	cipher  []byte
	addrs   []frame.NwkAddr
}

// at lists the meters on an address.
func (l *lookup) at(addr frame.DevAddr) []verify.Meter {
	l.index, l.sessions, l.meters = l.index[:0], l.sessions[:0], l.meters[:0]
	l.each(addr, func(m meter) {
		l.index, l.sessions = append(l.index, m.index), append(l.sessions, l.fleet.Session(m.index))
		l.meters = append(l.meters, verify.Meter{Next: m.next})
	})
	for i := range l.meters {
		l.meters[i].Session = &l.sessions[i]
	}
	return l.meters
}

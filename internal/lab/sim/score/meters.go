package score

import (
	"maps"
	"slices"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/sim"
)

// meters is the whole fleet, however few are in the log, so that a wrong candidate meets
// as many keys and histories as it would in service. Those that are not in the log are
// silent, and are registered when their address first comes up.
type meters struct {
	fleet   sim.Fleet
	lengths frame.Lengths
	listed  []meter // the log's, in order
	byIndex map[uint32]*meter
	visited map[frame.NwkAddr]bool
	// fitOnce has the models fitted after all earlier readings, and not also along the way as a node
	// would. That saves a fifth of the time, and moves a score by a few tenths of a point.
	fitOnce bool
}

type meter struct {
	sim.Sender // with Earlier kept up to date, as far as a silent meter borrows it
	index      uint32
	home       *uint32 // the station of its last earlier reading
	next       uint32  // the counter to register it with
}

// borrowed readings fill a trace.
const borrowed = 2

func newMeters(fleet sim.Fleet, log []sim.Transmission) *meters {
	senders := sim.Senders(log)
	ms := &meters{
		fleet: fleet, lengths: frame.Lengths{fleet.Format.ReadingLen()}, listed: make([]meter, len(senders)),
		byIndex: make(map[uint32]*meter, len(senders)), visited: map[frame.NwkAddr]bool{},
	}
	for i, index := range slices.Sorted(maps.Keys(senders)) {
		s := senders[index]
		ms.listed[i] = meter{Sender: s, index: index, next: fleet.NextCounter(index, s)}
		ms.byIndex[index] = &ms.listed[i]
		if n := len(s.Earlier); n > 0 {
			ms.listed[i].home = s.Earlier[n-1].Station
		}
		if n := fleet.FormatFor(s.ReadingBytes).ReadingLen(); !slices.Contains(ms.lengths, n) {
			ms.lengths = append(ms.lengths, n)
		}
	}
	return ms
}

// layoutOf returns the layout that a station takes a frame for.
func (ms *meters) layoutOf(data []byte) *frame.Layout {
	if l := ms.lengths.Guess(data); l != nil && !ms.fleet.Profile.IsStandard() {
		return l
	}
	if l := frame.LayoutOf(frame.Lean, len(data)); l != nil && !ms.fleet.Profile.IsStandard() {
		return l
	}
	return ms.fleet.Layout()
}

// note remembers a delivered reading.
func (ms *meters) note(id sim.ReadingID, payload []byte) {
	if m := ms.byIndex[id.Meter]; m != nil {
		older := m.Earlier[max(0, len(m.Earlier)-borrowed+1):]
		m.Earlier = append(slices.Clip(older), sim.Sent{FCnt: id.FCnt, Payload: slices.Clone(payload)})
	}
}

// visit returns the silent meters at an address, the first time that it is asked.
func (ms *meters) visit(addr frame.NwkAddr, withHistory bool) (silent []meter) {
	if ms.visited[addr] {
		return nil
	}
	ms.visited[addr] = true
	for index := range ms.fleet.MetersAt(sim.AddrPrefix | frame.DevAddr(addr)) {
		if int(index) < ms.fleet.Size() && ms.byIndex[index] == nil {
			silent = append(silent, ms.silent(index, withHistory))
		}
	}
	return silent
}

// silent returns a meter that is like one in the log, and has sent that one's last readings at other counters.
func (ms *meters) silent(index uint32, withHistory bool) meter {
	m := meter{index: index, next: ms.fleet.NextCounter(index, sim.Sender{Lowest: sim.FirstCounter(ms.fleet.Seed, index)})}
	if len(ms.listed) == 0 {
		return m
	}
	like := &ms.listed[int(index)%len(ms.listed)]
	m.Type, m.ReadingBytes = like.Type, like.ReadingBytes
	readings := like.Earlier[max(0, len(like.Earlier)-borrowed):]
	if !withHistory {
		readings = readings[max(0, len(readings)-1):]
	}
	m.next -= min(m.next, uint32(len(readings)))
	for i, e := range readings {
		m.Earlier = append(m.Earlier, sim.Sent{FCnt: m.next + uint32(i), Payload: e.Payload})
	}
	if len(readings) > 0 { // only the last, so that it has a home and teaches nothing of the stations
		m.Earlier[len(readings)-1].Station = like.home
	}
	return m
}

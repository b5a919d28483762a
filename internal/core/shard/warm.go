package shard

import (
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/control"
)

// Most of a shard's time would go in waiting for memory: a session's row, a
// recent frame and a held copy each lie at random in megabytes. So before a run
// of work, the places that it will need are read in tight loops, where the
// misses overlap. Nothing here decides anything.

// warmBatch is how many reports or operations are warmed at once.
const warmBatch = 64

// places gathers what is to be read. With nothing else between the reads, far more of them overlap.
type places[T byte | uint64] struct {
	at    [2 * warmBatch]*T
	count uint
	sum   T
}

func (p *places[T]) add(place *T) {
	if p.count >= uint(len(p.at)) {
		p.read()
	}
	p.at[p.count] = place
	p.count++
}

func (p *places[T]) read() byte {
	sum := p.sum
	for _, place := range p.at[:p.count] {
		sum += *place
	}
	p.count, p.sum = 0, sum
	return byte(sum)
}

type placesAhead struct {
	bytes places[byte]
	words places[uint64]
}

func (p *placesAhead) addEnds(data []byte) {
	p.bytes.add(&data[0])
	p.bytes.add(&data[len(data)-1])
}

// addRow adds a row, if there is one, and its bits among the changes.
func (p *placesAhead) addRow(t *table, r row) {
	if int64(r) < int64(t.rows) {
		p.addEnds(t.at(r))
	}
	if int(r/32) < len(t.changes) {
		p.words.add(&t.changes[r/32])
	}
}

// warmOps takes the next few operations off an entry, and returns them. At
// one that it cannot measure it returns the rest, for applyOp to judge.
func (s *State) warmOps(c *cursor) (ops []byte) {
	var (
		ahead     placesAhead
		hashSpace [2 * warmBatch]uint64
		heldSpace [warmBatch]*Held
		keySpace  [warmBatch]uint64
	)
	held, stations, arrivals := heldSpace[:0], keySpace[:0], hashSpace[:0]
	ops = c.data
	for n := 0; n < warmBatch && len(c.data) > 0; n++ {
		switch c.u8() {
		case opClean:
			s.warmSession(&ahead, c.proof().session)
			r := c.report()
			stations = append(stations, keyOfAccount(r.Station(), dayOf(r.unixMs())))
			arrivals = appendArrivalHashes(arrivals, r.Frame())
		case opInferred:
			c.small()
			fallthrough
		case opRecovered:
			s.warmSession(&ahead, c.proof().session)
			arrivals = appendArrivalHashes(arrivals, c.small())
			c.large()
		case opJudged:
			c.report()
			finding := c.take(1 + identityBytes)
			c.small()
			c.small()
			word, _ := s.accounts.rebuilt.of(le.Uint64(finding[9:]), le.Uint32(finding[17:]))
			ahead.words.add(word)
		case opHold:
			c.reason()
			c.report()
		case opResolve:
			if h := s.heldCopy(c.u64()); h != nil {
				held = append(held, h)
			}
			c.finding()
		case opCleanHeld:
			s.warmSession(&ahead, c.proof().session)
			c.u64()
		case opGiveUp:
			c.u64()
		case opCommand, opKept:
			c.large()
		default:
			c.data = nil
		}
	}
	for _, h := range held {
		ahead.addEnds(h.Report)
	}
	s.warmed += ahead.bytes.read() + ahead.words.read() + s.arrivals.warm(arrivals) + s.accounts.stations.warm(stations)
	return ops[:len(ops)-len(c.data)]
}

func (s *State) warmSession(ahead *placesAhead, r row) {
	ahead.addRow(s.sessions, r)
	ahead.addRow(s.digests.table, r)
	if len(s.traces.tables) > 0 {
		ahead.addRow(s.traces.tables[0], r)
	}
}

// warmAhead is for a loop that looks items up in a table, and has come to the i-th.
func warmAhead[Item any](t *table, items []Item, i int, key func(Item) uint64) byte {
	if i%warmBatch != 0 {
		return 0
	}
	keys := make([]uint64, 0, warmBatch)
	for _, item := range items[i:min(i+warmBatch, len(items))] {
		keys = append(keys, key(item))
	}
	return t.warm(keys)
}

// warmEvents takes at most warmBatch.
func (l *Leader) warmEvents(events []event) {
	var space [warmBatch]frame.NwkAddr
	addrs := space[:0]
	for i := range events {
		switch e := &events[i]; e.kind {
		case eventVerified:
			addrs = append(addrs, e.addr)
		case eventHeld:
			addrs = l.appendAddr(addrs, e.held.Report)
		}
	}
	var sum byte
	for _, addr := range addrs {
		sum += byte(l.recent.bucket(addr)[0])
		if *l.suspects.chain(addr) != nil {
			sum++
		}
	}
	for _, addr := range addrs {
		if first := *l.suspects.chain(addr); first != nil {
			sum += byte(first.addr)
		}
	}
	l.state.warmed += sum
}

// appendAddr appends the address that a report shows, if it has one.
func (l *Leader) appendAddr(addrs []frame.NwkAddr, r Report) []frame.NwkAddr {
	if layout := r.Layout(l.state.format); layout != nil {
		return append(addrs, layout.NwkAddr(r.Frame()))
	}
	return addrs
}

func (l *Leader) warmReports(reports []byte) {
	var space [warmBatch]frame.NwkAddr
	for c := (cursor{data: reports}); len(c.data) > 0; {
		addrs := space[:0]
		for len(c.data) > 0 && len(addrs) < warmBatch {
			addrs = l.appendAddr(addrs, c.report())
		}
		l.state.warmed += l.recent.warm(addrs)
	}
}

// warmCandidates appends the address of each to l.addrs.
func (l *Leader) warmCandidates(layout *frame.Layout, candidates []*control.Candidate) {
	from := len(l.addrs)
	for _, c := range candidates {
		l.addrs = append(l.addrs, uint64(layout.Addr(c.Frame)))
	}
	l.state.warmed += l.state.sessions.warm(l.addrs[from:])
}

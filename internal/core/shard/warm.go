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

// warmOps takes the next few operations off an entry, and returns them. At
// one that it cannot measure it returns the rest, for applyOp to judge.
func (s *State) warmOps(c *cursor) (ops []byte) {
	var (
		rowSpace  [warmBatch]row
		heldSpace [warmBatch]*Held
		keySpace  [warmBatch]uint64
		hashSpace [2 * warmBatch]uint64
		hintSpace [warmBatch]*uint64
	)
	rows, held, stations, arrivals, hints := rowSpace[:0], heldSpace[:0], keySpace[:0], hashSpace[:0], hintSpace[:0]
	ops = c.data
	for n := 0; n < warmBatch && len(c.data) > 0; n++ {
		switch c.u8() {
		case opClean:
			rows = append(rows, c.proof().session)
			r := c.report()
			stations = append(stations, keyOfAccount(r.Station(), dayOf(r.unixMs())))
			arrivals = appendArrivalHashes(arrivals, r.Frame())
		case opInferred:
			c.small()
			fallthrough
		case opRecovered:
			rows = append(rows, c.proof().session)
			c.small()
			c.large()
		case opJudged:
			c.report()
			f := c.finding()
			word, _ := s.accounts.rebuilt.of(f.Session, f.FCnt)
			hints = append(hints, word)
		case opHold:
			c.reason()
			c.report()
		case opResolve:
			held = append(held, s.heldCopy(c.u64()))
			c.finding()
		case opCleanHeld:
			rows = append(rows, c.proof().session)
			c.u64()
		case opGiveUp:
			c.u64()
		case opCommand, opKept:
			c.large()
		default:
			c.data = nil
		}
	}
	ops = ops[:len(ops)-len(c.data)]

	sum := s.arrivals.warm(arrivals)
	for _, word := range hints {
		sum += byte(*word)
	}
	for _, r := range rows {
		if int64(r) < int64(s.sessions.rows) {
			data := s.sessions.at(r)
			sum += data[0] + data[sessionBytes-1] + s.sessions.changes.warm(r) + s.digests.warm(r)
		}
	}
	sum += s.traces.warm(rows) + s.accounts.stations.warm(stations)
	for _, h := range held {
		if h != nil {
			sum += h.Report[0] + h.Report[len(h.Report)-1]
		}
	}
	s.warmed += sum
	return ops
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

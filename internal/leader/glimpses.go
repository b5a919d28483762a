package leader

import (
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/repair"
	"fernmoor.example/reweave/internal/repair/infer"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
)

// glimpses rebuilds the frames whose damage is plain to see, in the entry that holds their copies. That takes less
// time than handing them to the search would. The copies are held all the same, so one that it fails on loses nothing.
//
// It waits for the end of the pulse, and then looks once at each address that has had no intact frame.
// So a station cannot learn from the time of its receipt how many of its guesses were like a meter's reading.
//
// While the search is Choosy it waits for a copy's siblings too. A clean one then spares it nearly half of its work, and the log as many rebuilt frames.
type glimpses struct {
	*term
	// try writes a request's frame, and reports whether its tag has held.
	try     func(now time.Duration, request *peerpb.Candidates) bool
	waiting bool // for siblings, as of the last Pace

	damaged []damagedCopy
	reports []byte                  // of those
	newest  map[frame.NwkAddr]int32 // one more than its place in damaged
	intact  []frame.NwkAddr

	glimpser infer.Glimpser
	ahead    table.Prefetch

	// Scratch for one address.
	senders     []infer.Sender
	copies      []repair.Copy
	frames      [][]byte
	candidate   peerpb.Candidate
	request     peerpb.Candidates
	sendersNext uint32
}

type damagedCopy struct {
	report record.Report
	addr   frame.NwkAddr
	noise  bool  // it looks like that
	before int32 // as in glimpses.newest, for the last one at its address
}

func (g *glimpses) noteIntact(addr frame.NwkAddr) { g.intact = append(g.intact, addr) }

// noteDamaged takes a copy that is being held, and its reason.
func (g *glimpses) noteDamaged(u shown, reason api.Reason) {
	if g.waiting || !g.sees(u.layout) || reason == api.Reason_REASON_NOISE && !g.shard.Sessions.AnyAtNwkAddr(u.addr) {
		return
	}
	g.reports = append(g.reports, u.report...)
	g.damaged = append(g.damaged, damagedCopy{g.reports[len(g.reports)-len(u.report):], u.addr, reason == api.Reason_REASON_NOISE, g.newest[u.addr]})
	g.newest[u.addr] = int32(len(g.damaged))
}

func (g *glimpses) sees(layout *frame.Layout) bool {
	return g.Models != nil && g.shard.Traces.Count() > 0 && layout.HasChecks()
}

// run has each frame that it rebuilds tried.
func (g *glimpses) run(now time.Duration) {
	for i := 0; i < len(g.intact) && len(g.newest) > 0; i++ {
		delete(g.newest, g.intact[i])
	}
	var space [table.WarmBatch]damagedCopy
	batch := space[:0]
	for i, c := range g.damaged {
		if g.newest[c.addr] == int32(i+1) {
			delete(g.newest, c.addr)
			batch = append(batch, c)
		}
		if len(batch) < len(space) && i < len(g.damaged)-1 || g.shard.Sealed() {
			continue
		}
		addrs := make([]frame.NwkAddr, 0, len(space))
		for _, newest := range batch {
			addrs = append(addrs, newest.addr)
		}
		g.warm(addrs)
		for _, newest := range batch {
			if request := g.rebuild(newest); request != nil {
				g.try(now, request)
			}
		}
		batch = batch[:0]
	}
	clear(g.senders[:cap(g.senders)]) // they hold keys
	if g.damaged, g.reports, g.intact = g.damaged[:0], g.reports[:0], g.intact[:0]; cap(g.damaged) > mostPassedOn {
		g.damaged, g.reports = nil, nil // a rush is over
	}
}

// warm reads the sessions at some addresses, and their traces.
func (g *glimpses) warm(addrs []frame.NwkAddr) {
	g.warmMeters(len(addrs), func(i int) frame.NwkAddr { return addrs[i] })
	for _, addr := range addrs {
		for r := range g.shard.Sessions.FindNwkAddr(addr) {
			g.ahead.AddBytes(g.shard.Sessions.At(r))
			g.shard.Traces.Prefetch(&g.ahead, r)
		}
	}
	g.ahead.Read()
}

// rebuild is rebuildFrom for the copies at one address.
func (g *glimpses) rebuild(newest damagedCopy) *peerpb.Candidates {
	reports := append(make([]record.Report, 0, repair.MaxCopies), newest.report)
	for at := newest.before; at > 0 && len(reports) < cap(reports); at = g.damaged[at-1].before {
		if r := g.damaged[at-1].report; addsTo(reports, r) {
			reports = append(reports, r)
		}
	}
	slices.Reverse(reports)
	return g.rebuildAt(newest.addr, reports, newest.noise)
}

// addsTo reports whether a copy may be a sibling of some others.
func addsTo(reports []record.Report, r record.Report) bool {
	return len(r.Frame()) == len(reports[0].Frame()) && !slices.ContainsFunc(reports, func(o record.Report) bool { return o.Station() == r.Station() })
}

// mendHeld takes its glimpse at a copy that has waited, and at those that wait with it. It reports whether it has written their frame.
func (g *glimpses) mendHeld(now time.Duration, first *SearchRequest) bool {
	if !g.sees(g.layoutOf(first.Report)) || !g.shard.Sessions.AnyAtNwkAddr(first.addr) || g.Shut != nil && g.Shut() || g.shard.Held.Get(first.Number) == nil {
		return false
	}
	reports := append(make([]record.Report, 0, repair.MaxCopies), first.Report)
	for r := first.next; r != nil && len(reports) < cap(reports); r = r.next {
		if r.addr == first.addr && r.waits() && addsTo(reports, r.Report) {
			reports = append(reports, r.Report)
		}
	}
	request := g.rebuildAt(first.addr, reports, false)
	if clear(g.senders); request == nil {
		return false
	}
	for range reports { // the first is the oldest
		request.Epochs = append(request.Epochs, uint32(g.shard.EpochAt(first.Since)))
	}
	return g.try(now, request)
}

// rebuildAt takes whether the newest report, which is the last, looks like noise.
func (g *glimpses) rebuildAt(addr frame.NwkAddr, reports []record.Report, noise bool) *peerpb.Candidates {
	newest := reports[len(reports)-1]
	g.frames = g.frames[:0]
	for _, r := range reports {
		g.frames = append(g.frames, r.Frame())
	}
	// A copy that looks like a meter's is nearly always that of the only one at its address.
	scope := g.scopeOf(newest, false)
	only, alone := g.onlyMeterAt(addr)
	rows := []table.Row{only}
	if !alone || noise {
		_, rows = g.sieve.sift(addr, scope, g.frames...)
	}
	g.senders = g.senders[:0]
	scope.behind = 0 // a glimpse tries only the likely counters
	for _, r := range rows {
		g.senders = g.appendSender(g.senders, r, len(newest.Frame()), scope, true)
	}
	return g.rebuildFrom(reports, g.senders)
}

// rebuildFrom returns a request with the frame of some reports, or nil. It is valid until the next call.
func (g *glimpses) rebuildFrom(reports []record.Report, senders []infer.Sender) *peerpb.Candidates {
	g.copies = g.copies[:0]
	for _, r := range reports {
		g.copies = append(g.copies, repair.Copy{Frame: r.Frame(), SF: r.SF()})
	}
	m, found := g.glimpser.PickAndGlimpse(g.copies, senders)
	defer g.glimpser.Forget()
	if found.Frame == nil {
		return nil
	}
	q := &g.request
	g.candidate.Frame, g.candidate.Likely, g.sendersNext = found.Frame, found.Likely, m.Next
	q.Candidates, q.Reports, q.Epochs = append(q.Candidates[:0], &g.candidate), q.Reports[:0], q.Epochs[:0]
	q.ExpectedSession, q.ExpectedNext, q.Expected = m.Session, m.FCnt+1, g.glimpser.Expected()
	for _, r := range reports {
		q.Reports = r.AppendAs(q.Reports, g.shard.Format, m.Layout.Code())
	}
	return q
}

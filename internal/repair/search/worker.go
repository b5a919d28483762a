package search

import (
	"slices"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/admit"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/leader"
	"fernmoor.example/reweave/internal/repair"
	"fernmoor.example/reweave/internal/repair/infer"
	"fernmoor.example/reweave/internal/repair/trellis"
)

var effortNames = [...]string{repair.Quick: "quick", repair.Full: "full", repair.Deep: "deep"}

// name is a search's in the metrics.
func (j job) name() string {
	switch j.lane {
	case newRangeLane:
		return "new_range"
	case plainLane:
		return "plain"
	default:
		return effortNames[j.effort]
	}
}

// Worker runs a pool's searches, on one goroutine.
type Worker struct {
	*Pool
	*task    // the one being searched
	hand     hand
	searched time.Duration
	nearAt   time.Duration // see seekNear
	solver   *repair.Solver
	searcher *infer.Searcher
	picker   infer.Picker
	trellis  trellis.Solver

	// Scratch for one search.
	copies      []repair.Copy
	plainCopies []trellis.Copy
	readIn      *frame.Layout // that of the copies' marks
	reports     []byte
	candidates  [repair.MaxCandidates]peerpb.Candidate
	waiting     []*peerpb.Candidate
	owners      []int // of those waiting
	request     peerpb.Candidates
}

// NewWorker returns one of Config.Workers.
func (p *Pool) NewWorker() *Worker {
	solver := repair.NewSolver(p.cfg.Format)
	return &Worker{Pool: p, solver: solver, searcher: infer.NewSearcher(solver)}
}

// Step runs the most pressing search, and reports false if none is due.
func (w *Worker) Step() bool {
	if w.hand.left() == 0 {
		w.mu.Lock()
		w.exchange()
		w.mu.Unlock()
	} else if w.hand.left() < handSize/2 && w.mu.TryLock() {
		w.exchange()
		w.mu.Unlock()
	}
	return w.searchNext()
}

// A search that seems to take longer than this has lost its core meanwhile.
const longestSearch = time.Millisecond

// Searched returns all the time that it has spent in searches. Grouping the copies is left
// out, since that grows with the reports that the node takes, and so is a cost of theirs.
func (w *Worker) Searched() time.Duration { return w.searched }

// Rest must follow a Step that reported true, if no other will soon.
func (w *Worker) Rest() {
	for w.searchNext() {
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.giveBack()
}

func (w *Worker) searchNext() bool {
	if w.hand.left() == 0 {
		return false
	}
	began := w.now()
	w.task = w.hand.next()
	if w.copy.plain {
		w.searchPlain()
	} else {
		before := w.searcher.Worked()
		if w.likely = w.search(w.effort); w.account != nil {
			w.account.add(int64(before - w.searcher.Worked() - setUpWork))
		}
	}
	took := w.now() - began
	if w.searched += min(took, longestSearch); w.copy.again() {
		w.searchedAgain.Add(int64(min(took, 4*longestSearch))) // they are the longest
	}
	if !w.skipped || w.first() { // which has looked for the sender
		w.cfg.Searched(w.name(), took)
	}
	return true
}

// exchange gives back the searches that are done, tends the pool, and takes
// more. w.mu must be held, here and below.
func (w *Worker) exchange() {
	now := w.now()
	w.giveBack()
	w.readInbox(now)
	w.wait.Store(int64(max(w.schedule.lag(quickLane, now), w.hand.lag(now))))
	w.passWait.Store(int64(max(w.schedule.lag(passPlainLane, now), w.schedule.lag(passLane, now))))
	w.sendStrays(now)
	w.partMixed(now)
	w.learn(now)
	w.prices.payIncome(now)
	for w.hand.left() == 0 || w.hand.left() < handSize && w.schedule.lag(quickLane, now) > takeMoreAfter {
		j, ok := w.schedule.next(now, w.review)
		w.searching.Store(ok && j.lane == quickLane)
		if !ok {
			return
		}
		if now-j.due > 5*time.Millisecond {
			w.cfg.Wake() // one worker is not keeping up
		}
		w.prepare(w.hand.add(), j)
	}
}

// giveBack notes what each search gave and queues the next.
func (w *Worker) giveBack() {
	for t := range w.hand.removeDone {
		for _, c := range t.advertised {
			c.advertised, c.advertisedAfter = true, t.advertisedAfter
		}
		g := t.copy.group
		if t.match.Found() {
			g.match = betterMatch(g.match, t.match)
		}
		if g.senderKnown = g.senderKnown || t.senderKnown; t.putOff {
			w.schedule.add(g, blindLane, w.now())
		} else if t.first() && g.worthSearching() {
			if !t.copy.plain {
				w.schedule.after(t.job, t.likely, w.now())
			}
			if !t.likely && w.calm() {
				w.sendEarly(g)
			}
		}
	}
}

// search sends each candidate to the shard that owns its address, and reports
// whether the best is likely to hold.
func (w *Worker) search(effort repair.Effort) (likely bool) {
	layout, unsure := w.layout()
	if w.lane == newRangeLane {
		if !w.blind && !w.match.Found() && w.earlyTags.has(w.copy) { // it has had no Full search, and no sibling has explained it
			w.seekNear(w.voters[0])
		}
		if !w.affordable() {
			return false
		}
		w.searchNewRanges(layout)
		if unsure && otherCode(layout) != nil {
			w.searchNewRanges(otherCode(layout))
		}
		return false
	}
	w.readAs(layout)
	if effort == repair.Quick {
		w.putOff = w.identify()
	}
	if w.putOff || !w.blind && !identified(w.match, w.referred) || !w.affordable() {
		return false
	}
	if w.match.Certain() {
		return w.searchAs(w.match.Layout.Code(), effort)
	}
	if effort != repair.Quick && !w.match.Found() {
		w.seekNear(w.voters[0])
	}
	likely = w.searchAs(layout, effort)
	if unsure && !likely && effort != repair.Quick && otherCode(layout) != nil {
		likely = w.searchAs(otherCode(layout), repair.Quick)
	}
	return likely
}

// affordable reports whether the search is worth its price, and notes the account that is to pay.
func (w *Worker) affordable() bool {
	if a := w.prices.accountOf(w.task); a == nil || a.allows(w.cfg.Level()) {
		w.account = a
		return true
	}
	w.skipped = true
	return false
}

func (w *Worker) readAs(layout *frame.Layout) {
	w.copies, w.readIn = w.copies[:0], layout
	for _, c := range w.voters {
		w.copies = append(w.copies, c.forRepair(layout))
	}
}

// searchAs is search in one layout.
func (w *Worker) searchAs(layout *frame.Layout, effort repair.Effort) (likely bool) {
	if w.readIn != layout {
		w.readAs(layout)
	}
	equations, usual := w.equations(layout, w.copies[0].SF)
	if !usual && !w.unusual.admit(equations, w.match.Found() || slices.ContainsFunc(w.voters, (*Copy).showsMeter), w.now()) {
		return false
	}
	hints := w.hintsWith(w.task.prior)
	// Copies whose sender history would have known, and does not, are most often noise.
	hints.Sparing = !w.calm() || !w.match.Certain() && w.predictionKnowsBetter()
	hints.Hurried, hints.Brief = w.cfg.Level() >= admit.Defer, w.brief
	hints.Glimpsed = w.match.FCnt-w.match.Next < infer.LikelyAhead && !w.copy.again()
	likely = w.propose(layout, w.searcher.Candidates(equations, w.copies, w.match, hints, effort))
	w.searchEarlyTag(effort, likely)
	return likely
}

// searchNewRanges looks for a frame whose prefix no meter has yet, so that it can be kept for its keys.
func (w *Worker) searchNewRanges(layout *frame.Layout) {
	w.readAs(layout)
	equations, usual := w.equations(layout, w.copies[0].SF)
	if !usual && !w.unusual.admit(equations, false, w.now()) {
		return
	}
	fleet := w.hintsWith(w.task.prior)
	for i := range w.copies {
		w.copies[i].Counters = repair.NoMeters()
	}
	found := w.solver.Candidates(equations, w.copies, repair.Hints{DamagePrior: fleet.DamagePrior}, repair.Quick)
	w.propose(layout, slices.DeleteFunc(found, func(c repair.Candidate) bool {
		return !c.Likely || layout.Addr(c.Frame)&fleet.AddrMask == fleet.AddrBits
	}))
}

// propose sends candidates to their shards, and reports whether any is likely to hold.
func (w *Worker) propose(layout *frame.Layout, candidates []repair.Candidate) (likely bool) {
	w.begin(layout)
	for i, c := range candidates {
		sent := &w.candidates[i]
		sent.Frame, sent.Likely, sent.Firm, sent.Sure, likely = c.Frame, c.Likely, c.Firm, c.Sure, likely || c.Likely
		w.add(layout, sent)
	}
	if len(w.waiting) > 0 {
		if w.match.Found() {
			w.request.ExpectedSession, w.request.ExpectedNext, w.request.Expected = w.match.Session, w.match.FCnt+1, w.searcher.Expected()
		}
		w.send(candidates[0].Sure)
	}
	return likely
}

// begin starts a request with the voters' reports, and no candidates.
func (w *Worker) begin(layout *frame.Layout) {
	w.request.Expected, w.request.ExpectedNext, w.request.Early, w.request.Listing, w.reports = nil, 0, false, nil, w.reports[:0]
	now, waits, epochs := w.now(), w.request.WaitedS[:0], w.request.Epochs[:0]
	for _, c := range w.voters {
		w.reports = c.Report.AppendAs(w.reports, w.cfg.Format, layout)
		waits, epochs = append(waits, c.waitedS(now)), append(epochs, uint32(c.Age.Epoch))
	}
	if w.request.WaitedS = waits; !slices.ContainsFunc(waits, leader.OutlastsHold) {
		w.request.WaitedS = waits[:0]
	}
	w.request.Again, w.request.Epochs = slices.ContainsFunc(w.voters, (*Copy).again), epochs
	w.waiting, w.owners = w.waiting[:0], w.owners[:0]
}

func (w *Worker) add(layout *frame.Layout, c *peerpb.Candidate) {
	w.waiting, w.owners = append(w.waiting, c), append(w.owners, w.cfg.Shards().OfAddr(layout.NwkAddr(c.Frame)))
}

// layout returns the one that most voters were taken for, and whether it may be the wrong one of two
// that have their size. A tie goes to strong, for which lean frames are seldom taken.
func (w *Worker) layout() (_ *frame.Layout, unsure bool) {
	var layouts [frame.Strong + 1]*frame.Layout
	var votes [frame.Strong + 1]int
	for _, c := range w.voters {
		l := c.Report.Layout(w.cfg.Format)
		layouts[l.Profile()] = l
		votes[l.Profile()]++
		unsure = unsure || c.Report.Unsure()
	}
	unsure = unsure || votes[frame.Lean] > 0 && votes[frame.Strong] > 0
	if votes[frame.Lean] > votes[frame.Strong] {
		return layouts[frame.Lean], unsure
	}
	return layouts[frame.Strong], unsure
}

// send gives each owner its candidates, in their order. A sure one counts as a find at once, since no tag can bear it out if its keys have yet to come.
func (w *Worker) send(sure bool) {
	sources := make([]serial, len(w.voters))
	for i, c := range w.voters {
		sources[i] = c.serial
	}
	accounts := [...]*account{w.account, nil}
	if w.owesFindToFaint() {
		accounts[1] = &w.prices.faint
	}
	noteFind := func() {
		for _, a := range accounts {
			a.noteFind(w.cfg.Level())
		}
	}
	if sure {
		noteFind()
	}
	found := func(finding []byte) {
		if !sure {
			noteFind()
		}
		w.found(sources, finding)
	}
	for len(w.waiting) > 0 {
		owner, left := w.owners[0], 0
		w.request.Candidates, w.request.Reports = w.request.Candidates[:0], w.reports
		for i, c := range w.waiting {
			if w.owners[i] == owner {
				w.request.Candidates = append(w.request.Candidates, c)
			} else {
				w.waiting[left], w.owners[left], left = c, w.owners[i], left+1
			}
		}
		w.waiting, w.owners = w.waiting[:left], w.owners[:left]
		w.cfg.Try(owner, &w.request, found)
	}
}

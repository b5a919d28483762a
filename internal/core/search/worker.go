package search

import (
	"cmp"
	"slices"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/core/infer"
	"fernmoor.example/reweave/internal/core/repair"
	"fernmoor.example/reweave/internal/core/shard"
)

var effortNames = [...]string{repair.Quick: "quick", repair.Full: "full", repair.Deep: "deep"}

// Worker runs a pool's searches, on one goroutine.
type Worker struct {
	*Pool
	done      job // the last
	steppedAt time.Duration
	solver    *repair.Solver
	searcher  *infer.Searcher
	picker    infer.Picker

	// Scratch for one search.
	hints      repair.Hints
	blind      bool // it is worth a search with no sender
	referred   bool
	match      *infer.Match
	senders    []infer.Sender
	unsought   []*Copy // those not yet looked up in the index of senders
	voters     []*Copy
	copies     []repair.Copy
	reports    []byte
	candidates [repair.MaxCandidates]control.Candidate
	waiting    []*control.Candidate
	owners     []int // of those waiting
	request    control.Candidates
}

// NewWorker returns one of Config.Workers.
func (p *Pool) NewWorker() *Worker {
	solver := repair.NewSolver(p.cfg.Format)
	return &Worker{Pool: p, solver: solver, searcher: infer.NewSearcher(solver)}
}

// Step runs the most pressing search, and reports false if none is due.
func (w *Worker) Step() bool {
	j, ok := w.next(w.done)
	if ok {
		began := w.now()
		j.likely = w.search(j.copy.ticket, j.effort)
		j.match = w.match
		w.cfg.Searched(effortNames[j.effort], w.now()-began)
	}
	w.done = j
	return ok
}

// Rest must follow a Step that reported true, if no other will soon.
func (w *Worker) Rest() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.finish(w.done)
	w.done = job{}
}

// finish notes what a search gave, and queues the next. w.mu must be held.
func (w *Worker) finish(done job) {
	clear(w.voters)
	clear(w.senders)
	clear(w.unsought)
	if done.copy != nil && done.match.Found() {
		done.copy.group.match = betterMatch(done.copy.group.match, done.match)
	}
	if done.copy != nil && done.effort == repair.Quick && done.copy.group.worthSearching() {
		w.schedule.after(done, w.now())
		if !done.likely && !w.Pressed() {
			w.sendEarly(done.copy.group)
		}
	}
}

// next picks a search to follow the one just done, and notes its copies in
// w.voters.
func (w *Worker) next(done job) (job, bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.finish(done)
	now := w.now()
	if done.copy != nil {
		w.load.worked += now - w.steppedAt
	}
	w.steppedAt = now
	w.load.weigh(now, w.cfg.Workers, w.cfg.Busy())
	w.readInbox(now)
	w.load.lag(w.schedule.lag(now))
	w.sendStrays(now)
	w.learn(w.solver, now)
	j, ok := w.schedule.next(now)
	if !ok {
		return job{}, false
	}
	if j.late > 5*time.Millisecond {
		w.cfg.Wake() // one worker is not keeping up
	}
	g := j.copy.group
	if j.effort == repair.Quick || g.habits == nil {
		g.habits = w.habits.Load()
	}
	w.hints = w.hintsWith(g.habits)
	w.match, w.blind, w.referred = cmp.Or(g.match, noMatch), g.worthBlindSearch(), g.referred()
	if j.effort == repair.Quick {
		w.noteSenders(g)
	}
	w.voters = slices.DeleteFunc(append(w.voters[:0], g.copies...), func(c *Copy) bool { return !c.votes })
	if len(w.voters) == 0 { // only echoes are left
		w.voters = append(w.voters, j.copy)
	}
	return j, true
}

// search sends each candidate to the shard that owns its address, and reports
// whether the best is likely to hold.
func (w *Worker) search(t ticket, effort repair.Effort) (likely bool) {
	w.copies, w.reports = w.copies[:0], w.reports[:0]
	layout := w.layout()
	for _, c := range w.voters {
		w.copies = append(w.copies, c.forRepair(layout))
	}
	if effort == repair.Quick {
		w.identify()
	}
	if !w.blind && !identified(w.match, w.referred) {
		return false
	}
	if w.match.Certain() {
		layout = w.match.Layout.Code()
	}
	w.request.Expected = w.request.Expected[:0]
	for _, c := range w.voters {
		w.reports = c.Report.AppendAs(w.reports, layout)
	}
	w.waiting, w.owners = w.waiting[:0], w.owners[:0]
	for i, c := range w.searcher.Candidates(layout, w.copies, w.match, w.hints, effort) {
		sent := &w.candidates[i]
		sent.Frame, sent.Likely, likely = c.Frame, c.Likely, likely || c.Likely
		w.waiting, w.owners = append(w.waiting, sent), append(w.owners, shard.OfAddr(layout.NwkAddr(c.Frame), w.cfg.Shards))
	}
	if len(w.waiting) > 0 {
		if w.match.Found() {
			w.request.ExpectedFrom, w.request.Expected = uint32(w.match.Addr), w.match.AppendExpected(w.request.Expected)
		}
		w.send(func(finding []byte) { w.found(t, finding) })
	}
	return likely
}

// layout returns the one that most voters were taken for. They can differ only
// where lean and strong frames have one size. A tie goes to strong, for which
// lean frames are seldom taken.
func (w *Worker) layout() *frame.Layout {
	var layouts [frame.Strong + 1]*frame.Layout
	var votes [frame.Strong + 1]int
	for _, c := range w.voters {
		l := c.Report.Layout(w.cfg.Format)
		layouts[l.Profile()] = l
		votes[l.Profile()]++
	}
	if votes[frame.Lean] > votes[frame.Strong] {
		return layouts[frame.Lean]
	}
	return layouts[frame.Strong]
}

// send gives each owner its candidates, in their order.
func (w *Worker) send(found func(finding []byte)) {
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

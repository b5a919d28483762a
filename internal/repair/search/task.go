package search

import (
	"cmp"
	"slices"
	"time"

	"fernmoor.example/reweave/internal/repair"
	"fernmoor.example/reweave/internal/repair/infer"
)

// task is a job with all that its search needs of the group, so that it takes no lock.
type task struct {
	job
	prior           *repair.DamagePrior
	blind           bool // it is worth a search with no sender
	referred        bool
	match           *infer.Match // the search may better it
	senders         []infer.Sender
	unsought        []*Copy // those not yet looked up in the index of senders
	advertised      []*Copy // once done: those among them that other nodes were asked about, after so many Reroutes
	advertisedAfter uint32
	voters          []*Copy
	account         *account // that pays for it, if it is priced and made
	skipped         bool     // once done: it was not worth its price
	putOff          bool     // once done: it only looked for the sender
	senderKnown     bool     // once done: see group
	likely          bool     // once done: it gave a candidate that will probably hold
}

// prepare fills an empty task. p.mu must be held.
func (p *Pool) prepare(t *task, j job) {
	g := j.copy.group
	if j.first() || g.prior == nil {
		g.prior = p.prior.Load()
	}
	t.job, t.prior = j, g.prior
	t.match, t.blind, t.referred = cmp.Or(g.match, noMatch), g.worthBlindSearch(), g.referred()
	if j.first() || j.lane == plainLane {
		t.noteSenders(g, !p.calm())
	}
	t.voters = slices.DeleteFunc(append(t.voters, g.copies...), func(c *Copy) bool { return !c.votes })
	if len(t.voters) == 0 { // only echoes are left
		t.voters = append(t.voters, j.copy)
	}
}

// A worker that waits for the pool's lock loses its core, and on a busy node gets it back
// only after milliseconds. So once Quick searches are takeMoreAfter late, it takes a few
// milliseconds of them at a time, and more whenever it finds the lock free.
const (
	takeMoreAfter = 50 * time.Millisecond
	handSize      = 128
)

// hand is a ring of one worker's tasks: those that are done, and then those that are left.
type hand struct {
	tasks             [handSize]task
	first, done, held int
}

func (h *hand) at(n int) *task { return &h.tasks[(h.first+n)%handSize] }

func (h *hand) left() int { return h.held - h.done }

// lag returns how long the next task has waited, if it is of the first lane.
func (h *hand) lag(now time.Duration) time.Duration {
	if t := h.at(h.done); h.left() > 0 && t.lane == quickLane {
		return now - t.due
	}
	return 0
}

func (h *hand) add() *task {
	h.held++
	return h.at(h.held - 1)
}

// next returns the oldest task that is left, and counts it as done.
func (h *hand) next() *task {
	h.done++
	return h.at(h.done - 1)
}

// removeDone yields each task that is done, and then empties it.
func (h *hand) removeDone(yield func(*task) bool) {
	for h.done > 0 && yield(h.at(0)) {
		t := h.at(0)
		clear(t.senders) // they hold keys
		clear(t.unsought)
		clear(t.advertised)
		clear(t.voters)
		*t = task{senders: t.senders[:0], unsought: t.unsought[:0], advertised: t.advertised[:0], voters: t.voters[:0]}
		h.first, h.done, h.held = h.first+1, h.done-1, h.held-1
	}
	if h.held == 0 {
		h.first = 0 // which is in the cache
	}
}

package search

import (
	"slices"
	"time"

	"golang.org/x/time/rate"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/repair"
)

// A lane is a queue of groups that wait for the same kind of search. A lane is
// served only while those before it have nothing due, so under overload the
// last ones grow late and are shed.
type lane int

const (
	quickLane lane = iota
	goodLane       // Full searches that succeed often
	poorLane       // and those on one copy with few checks, or from no known meter
	// eagerLane runs a few of those searches without waiting. Most would prove
	// needless, so they are rationed: a quiet node is prompt, and a busy one
	// wastes little.
	eagerLane
	laneCount
)

var lanes = [laneCount]struct {
	effort repair.Effort
	wait   time.Duration
}{
	quickLane: {repair.Quick, 0},
	goodLane:  {repair.Full, patience},
	poorLane:  {repair.Full, patience},
	eagerLane: {repair.Full, 20 * time.Millisecond},
}

// A search is charged what its effort may cost, since a clock would also charge
// it for waiting for a core.
var costs = [...]time.Duration{repair.Quick: 40 * time.Microsecond, repair.Full: 400 * time.Microsecond}

const (
	// No Full search starts on a group that has taken this much, which keeps
	// any transmission under 2 ms.
	groupBudget = 1500 * time.Microsecond
	// A search this late is shed. Its reading would be near the 10 s deadline.
	maxLate = 7 * time.Second
	// eagerRate is each worker's eager searches a second: about 2% of its time.
	eagerRate = 100
)

// job is one search of a group.
type job struct {
	group  *group
	effort repair.Effort
	late   time.Duration
	likely bool // once done: it gave a candidate that will probably hold
}

// schedule decides which group is searched next, and how hard.
type schedule struct {
	cfg    Config
	queues [laneCount]queue[*group]
	eager  *rate.Limiter
}

func newSchedule(cfg Config) schedule {
	return schedule{cfg: cfg, eager: rate.NewLimiter(rate.Limit(eagerRate*cfg.Workers), eagerRate)}
}

func (s *schedule) add(g *group, l lane, now time.Duration) {
	if g.queued[l] || !g.worthSearching() {
		return
	}
	if g.queued[l] = s.queues[l].push(now+lanes[l].wait, g); !g.queued[l] {
		s.cfg.Dropped()
	}
}

// after queues the Full search that follows a Quick one.
func (s *schedule) after(j job, now time.Duration) {
	g := j.group
	if j.effort != repair.Quick || !g.worthSearching() {
		return
	}
	named := slices.ContainsFunc(g.voters, func(c *Copy) bool { return c.Suspect == nil || !c.Suspect.Counters.Vacant() })
	if named && (len(g.voters) > 1 || g.voters[0].Report.Layout(s.cfg.Format).Profile() == frame.Strong) {
		s.add(g, goodLane, now)
	} else {
		s.add(g, poorLane, now)
	}
	// A group that was eager every time would spend its budget before its last
	// copies came.
	if named && !j.likely && g.spent < 2*costs[repair.Full] && !s.cfg.Busy() && s.eager.Allow() {
		s.add(g, eagerLane, now)
	}
}

// next returns the most pressing search that is due. While the node is busy,
// all Full searches together get only the eager ones' ration.
func (s *schedule) next(now time.Duration) (job, bool) {
	busy := s.cfg.Busy()
	for l := range laneCount {
		effort := lanes[l].effort
		rationed := busy && effort == repair.Full
		for g, late, ok := s.queues[l].peek(now); ok; g, late, ok = s.queues[l].peek(now) {
			// An eager search that is late is in another lane too.
			wanted := g.worthSearching() && (effort == repair.Quick || g.news && g.spent <= groupBudget) &&
				(l != eagerLane || late < patience)
			if wanted && late <= maxLate && rationed && !s.eager.Allow() {
				break
			}
			s.queues[l].drop()
			if g.queued[l] = false; wanted && late > maxLate {
				s.cfg.Dropped()
			} else if wanted {
				g.spent, g.news = g.spent+costs[effort], effort != repair.Full
				return job{group: g, effort: effort, late: late}, true
			}
		}
	}
	return job{}, false
}

// queue holds items in the order of their due times.
type queue[T any] struct{ items []timed[T] }

type timed[T any] struct {
	due  time.Duration
	item T
}

// push reports false if the queue is full.
func (q *queue[T]) push(due time.Duration, item T) bool {
	if len(q.items) >= maxQueued {
		return false
	}
	q.items = append(q.items, timed[T]{due, item})
	return true
}

// peek returns the first item if it is due, and by how much it is late.
func (q *queue[T]) peek(now time.Duration) (item T, late time.Duration, ok bool) {
	if len(q.items) == 0 || q.items[0].due > now {
		return item, 0, false
	}
	return q.items[0].item, now - q.items[0].due, true
}

// drop removes the first item.
func (q *queue[T]) drop() { q.items[0], q.items = timed[T]{}, q.items[1:] }

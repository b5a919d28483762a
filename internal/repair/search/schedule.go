package search

import (
	"slices"
	"time"

	"golang.org/x/time/rate"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/admit"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/leader"
	"fernmoor.example/reweave/internal/repair"
)

// A lane is a queue of groups that wait for the same kind of search. A lane is
// served only while those before it have nothing due, so under overload the
// last ones grow late and are shed.
type lane int

const (
	quickLane lane = iota
	// plainLane has the search of a plain frame whose siblings have had their time.
	plainLane
	// blindLane has the Quick searches that were put off, since history knew no sender or the copy may be explained.
	// A referral makes most of them needless, and the rest seldom succeed.
	blindLane
	goodLane // Full searches that succeed often
	poorLane // those on one copy with few checks
	// These two have a second pass's longer searches. Their cost shows only after their wait, and live ones must not queue behind them.
	passPlainLane
	passLane
	faintLane // Full searches of copies from no known meter, which are mostly noise
	// soonLane runs the start of those with a known sender early, while CPU and tag trials allow, and enough succeed. If many
	// readings have surprises, its finds set the 99th percentile. The rest has most of their time, which a sibling usually saves, so only a meter that listens gets it early.
	soonLane
	// eagerLane runs a few of those searches without waiting. Most would prove
	// needless, so they are rationed: a quiet node is prompt, and a busy one
	// wastes little.
	eagerLane
	// newRangeLane runs the Quick search once more on whatever stays unexplained, likely noise included, and
	// assumes no prefix. The others cannot find a frame whose range has yet to get its first meter.
	newRangeLane
	laneCount
)

var lanes = [laneCount]struct {
	effort        repair.Effort
	wait, maxLate time.Duration
}{
	quickLane:     {repair.Quick, 0, maxQuickLate},
	plainLane:     {repair.Full, plainWait, maxLate},
	blindLane:     {repair.Quick, patience, maxQuickLate},
	goodLane:      {repair.Full, patience, maxLate},
	poorLane:      {repair.Full, patience, maxLate},
	passPlainLane: {repair.Full, plainWait, maxLate},
	passLane:      {repair.Full, patience, maxLate},
	faintLane:     {repair.Full, patience, maxLate},
	soonLane:      {repair.Full, 80 * time.Millisecond, maxLate},
	eagerLane:     {repair.Full, 20 * time.Millisecond, maxLate},
	// A crowded index keeps likely noise for no longer than patience.
	newRangeLane: {repair.Quick, patience * 3 / 4, maxLate},
}

const (
	// maxFulls is how many Full searches a group gets. At about 400 µs each, or at most 1.3 ms,
	// and 40 µs for each voter's Quick one, that keeps any transmission under about 5 ms.
	maxFulls = 3
	// A search this late is shed. Its reading would be near the 10 s deadline.
	maxLate = timing.SearchLate
	// Quick ones are late only in overload, when their reports have waited too.
	maxQuickLate = maxLate - timing.Store
	// eagerRate is each worker's eager searches a second: about 2% of its time.
	eagerRate = 100
	// leanEagerPrice is what one on a lean frame counts for, since it wastes tag
	// trials as well as time.
	leanEagerPrice = 10
	// knownEagerPrice is for one with a prediction, which takes ten times as long and succeeds less often.
	knownEagerPrice = 100
)

// job is one search of a group.
type job struct {
	copy   *Copy // of the group
	lane   lane
	effort repair.Effort
	brief  bool // see repair.Hints
	due    time.Duration
}

// first reports whether it is the search that a group's news gets first, which Full follows.
func (j job) first() bool { return j.effort == repair.Quick && j.lane != newRangeLane }

// schedule decides which group is searched next, and how hard.
type schedule struct {
	cfg    Config
	index  *index
	queues [laneCount]queue
	eager  *rate.Limiter
}

func (s *schedule) init(cfg Config, x *index, places int) {
	s.cfg, s.index, s.eager = cfg, x, rate.NewLimiter(rate.Limit(eagerRate*cfg.Workers), eagerRate)
	for l := range s.queues {
		s.queues[l] = newQueue(places)
	}
}

// laneOf returns the lane in which a group waits for a kind of search.
func laneOf(g *group, l lane) lane {
	switch {
	case l == quickLane || slices.ContainsFunc(g.copies, func(c *Copy) bool { return !c.again() }):
		return l
	case l == plainLane:
		return passPlainLane
	case l == goodLane, l == poorLane:
		return passLane
	}
	return l
}

func (s *schedule) add(g *group, l lane, now time.Duration) {
	l = laneOf(g, l)
	if slices.ContainsFunc(g.copies, func(c *Copy) bool { return c.queued&(1<<l) != 0 }) || !g.worthSearching() {
		return
	}
	if newest := g.copies[len(g.copies)-1]; s.queues[l].push(now+lanes[l].wait, newest) {
		newest.queued |= 1 << l
	} else if l != newRangeLane {
		s.index.dropped(g.copies...)
	}
}

// after queues the Full search that follows a Quick one.
func (s *schedule) after(j job, likely bool, now time.Duration) {
	g := j.copy.group
	named := g.certain() || slices.ContainsFunc(g.copies, (*Copy).showsMeter)
	strong := j.copy.Report.Layout(s.cfg.Format).Profile() == frame.Strong
	switch {
	case !named:
		s.add(g, faintLane, now)
	case strong || g.certain() || slices.ContainsFunc(g.copies[1:], func(c *Copy) bool { return c.fresh }):
		s.add(g, goodLane, now)
	default:
		s.add(g, poorLane, now)
	}
	// A group that was eager every time would spend its budget before its last
	// copies came.
	price := 1
	if g.certain() {
		price = knownEagerPrice
	} else if !strong {
		price = leanEagerPrice
	}
	switch level := s.cfg.Level(); {
	case !named || likely || g.fulls >= maxFulls-1:
	case level == admit.Calm && s.eager.AllowN(instant(now), price):
		s.add(g, eagerLane, now)
	case g.certain() && level < admit.Defer && !j.copy.Report.Late() && slices.ContainsFunc(g.copies, (*Copy).solvent):
		s.add(g, soonLane, now)
	}
}

// lag returns how long a lane's next search has waited.
func (s *schedule) lag(l lane, now time.Duration) time.Duration {
	if _, late, ok := s.queues[l].peek(now); ok {
		return late
	}
	return 0
}

// next returns the most pressing search that is due. review may take a copy out of its group.
func (s *schedule) next(now time.Duration, review func(*Copy, lane)) (job, bool) {
	for l := range newRangeLane {
		effort := lanes[l].effort
		for t, late, ok := s.queues[l].peek(now); ok; t, late, ok = s.queues[l].peek(now) {
			c := s.index.at(t)
			if c == nil {
				s.queues[l].drop(s.index)
				continue
			}
			review(c, l)
			// An early search that is late is in another lane too.
			g := c.group
			wanted := g.worthSearching() && (effort == repair.Quick || g.news && (!g.regrouped || c.plain) && g.fulls < maxFulls) &&
				(l < soonLane || late < patience)
			s.queues[l].drop(s.index)
			c.queued &^= 1 << l
			if wanted && late > lanes[l].maxLate {
				s.index.dropped(g.copies...)
			} else if wanted {
				g.regrouped = false
				brief := l == soonLane && g.certain() && !g.match.Usual.Confirmed
				if effort == repair.Full && !brief {
					g.fulls, g.news = g.fulls+1, false
					if s.cfg.Level() == admit.Calm && slices.ContainsFunc(g.copies, (*Copy).spare) {
						effort = repair.Deep
					}
				}
				if l == passPlainLane {
					l = plainLane
				}
				return job{copy: c, lane: l, effort: effort, brief: brief, due: now - late}, true
			}
		}
	}
	return s.nextForNewRanges(now)
}

// nextForNewRanges counts no search as dropped, since nearly all are of noise, which overload skips.
func (s *schedule) nextForNewRanges(now time.Duration) (job, bool) {
	q := &s.queues[newRangeLane]
	for t, late, ok := q.peek(now); ok; t, late, ok = q.peek(now) {
		q.drop(s.index)
		c := s.index.at(t)
		if c == nil {
			continue
		}
		c.queued &^= 1 << newRangeLane
		if late <= lanes[newRangeLane].maxLate && c.group.forNewRanges < maxFulls && c.group.mayBeOfANewRange() {
			c.group.forNewRanges++
			return job{copy: c, lane: newRangeLane, effort: repair.Quick, due: now - late}, true
		}
	}
	return job{}, false
}

// showsMeter reports whether a copy may have a meter's address. Of a stray, that is not known.
func (c *Copy) showsMeter() bool {
	return c.Request == nil || !c.Request.Foreign && !c.Request.Counters.Vacant()
}

func (c *Copy) spare() bool { return c.Request != nil && c.Request.Funds == leader.Spare }

func (c *Copy) solvent() bool { return c.Request != nil && c.Request.Funds >= leader.Solvent }

// instant is the pool's clock in the form that a rate.Limiter takes.
func instant(now time.Duration) time.Time { return time.Unix(0, int64(now)) }

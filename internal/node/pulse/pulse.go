// Package pulse runs the clean path once a period, in three phases:
//
//  1. Every node reads its stations and passes their reports to the leaders.
//  2. When all have done so, leaders propose what has come. So every shard's
//     entry shares one sync and one write to each peer. After a quarter of the
//     period, nine tenths of the nodes are enough: in a large cluster one is always late.
//  3. When all the leaders have answered, a node sends its receipts.
//
// A report therefore waits for the clock only once, before the first phase. Half way
// through the period the leaders propose again. That takes in a straggler's reports, and
// the frames that the search has rebuilt from this pulse's damaged copies, for which it waits a little.
// That turn costs nearly half of all the syncs, writes to peers and wakings. So while a busy node's search rebuilds
// few readings, they wait for the next pulse, and only clients' requests get the turn. See journal/what-a-pulse-costs.md.
//
// Pulses begin on multiples of the period by one node's clock, which the others follow.
package pulse

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"fernmoor.example/reweave/internal/base/loop"
)

// Config is a node's part in each phase. No function may block.
type Config struct {
	Process loop.Process
	// Period is 0 for one that follows the load.
	Period time.Duration
	// Strained reports whether reports queue for several periods anyway.
	Strained func() bool
	// Wide reports whether the cluster has WideFrom nodes, all of which can follow their pulse.
	Wide func() bool
	// Prompt reports whether meters wait for answers. No promptness is then given up for fewer messages.
	Prompt func() bool
	// BehindAt returns when a leader here last had work left over from its turn.
	BehindAt func() time.Duration
	Self     uint32
	// Living returns the nodes that answer, this one included.
	Living func() []uint32
	// RoundTrip returns how long a message to a node and its answer take, if that is known.
	RoundTrip func(node uint32) (time.Duration, bool)
	// Gather makes the first phase, and returns its number of reports. Tell sends what is queued for the
	// other nodes, and what their Gathered needs, if that is not nil. It is steady if no hurry is called
	// for until the next, a period later. Answered signals when the leaders have answered all of it.
	Gather   func() int
	Tell     func(stamp []byte, period time.Duration, steady bool)
	Answered chan struct{}
	// Searching reports whether damaged copies wait for their first search.
	Searching func() bool
	// Rebuilt counts the frames that the leaders have taken from the search since the last call.
	Rebuilt func() int
	// Rouse has wake called once, when a report has come.
	Rouse func(wake func())
	// Propose makes the second phase, on any goroutine, but one call at a time. Answer makes the third.
	Propose func(Turn)
	Answer  func()
}

// Turn says which leaders propose.
type Turn bool

// It is for those that have any work, or only for those that a client waits for.
const (
	ForAll     Turn = true
	ForClients Turn = false
)

// Pulse is one node's.
type Pulse struct {
	cfg        Config
	roll       rollCall
	step       step
	pace       pace
	rebuilding rebuilding // Run's own
	proposing  sync.Mutex
	quickened  chan struct{}
	roused     atomic.Bool
	reroutedAt atomic.Int64 // a time of the process
	schedule   atomic.Pointer[schedule]
	answered   bool // receipts have fallen due in this pulse; Run's own
}

// New returns a pulse that begins with Run.
func New(cfg Config) *Pulse { return &Pulse{cfg: cfg, quickened: loop.NewBell()} }

// strainedPeriod spares a node with a short fixed period most of its reads, entries and messages, when it needs the CPU most.
const strainedPeriod = 60 * time.Millisecond

// period keeps to multiples of a fixed one, so that nodes stay in step.
func (p *Pulse) period(g gear, strained bool) time.Duration {
	switch {
	case p.cfg.Period == 0 || g == idle:
		return gears[g].period
	case strained:
		return p.cfg.Period * max(1, strainedPeriod/p.cfg.Period)
	}
	return p.cfg.Period
}

// For unsettledFor, leaders get their turns often: requests are being sent again, or work is waiting.
const unsettledFor = 500 * time.Millisecond

func (p *Pulse) steady(g gear) bool { return g > idle && !p.unsettled() }

func (p *Pulse) unsettled() bool {
	return p.rerouting() || p.cfg.Process.Now()-p.cfg.BehindAt() < unsettledFor
}

func (p *Pulse) rerouting() bool {
	return p.cfg.Process.Now()-time.Duration(p.reroutedAt.Load()) < unsettledFor
}

// Rerouted says that some group has lost or changed its leader. It never blocks.
func (p *Pulse) Rerouted() {
	p.reroutedAt.Store(int64(p.cfg.Process.Now()))
	loop.Signal(p.quickened)
}

// proposeEvery returns the time between the leaders' turns, after the first.
func (p *Pulse) proposeEvery(g gear, period time.Duration) time.Duration {
	switch {
	case p.unsettled():
		return min(period/2, gears[low].period/2)
	case g == idle:
		return period
	}
	return period / 2
}

// Run pulses until ctx ends.
func (p *Pulse) Run(ctx context.Context) {
	clock := p.cfg.Process
	for was := idle; ctx.Err() == nil; {
		strained, most := p.cfg.Strained(), top
		if p.cfg.Wide() && !p.cfg.Prompt() {
			most = wide
		}
		wish, g := p.pace.shift(clock.Now(), strained, most)
		period := p.period(g, strained)
		next := p.step.next(clock.Wall(), period, 0)
		p.schedule.Store(&schedule{clock.Now() + next.Sub(clock.Wall()), period})
		if g == idle {
			p.cfg.Rouse(p.rouse)
		} else if g > was {
			loop.Signal(p.quickened)
		}
		was = g
		reports := p.cfg.Gather()
		p.pace.count(clock.Now(), reports)
		p.rebuilding.count(clock.Now(), reports, p.cfg.Rebuilt())
		var stamp []byte
		if g > idle || reports > 0 {
			stamp = append(p.step.stamp(clock.Wall()), byte(wish))
		}
		p.cfg.Tell(stamp, period, p.steady(g))
		p.Gathered(p.cfg.Self, nil)
		p.rest(ctx, g, period, next)
	}
}

func (p *Pulse) rouse() {
	p.roused.Store(true)
	loop.Signal(p.cfg.Answered)
}

// rest makes the third phase and the leaders' later turns, and returns when the next pulse is due.
func (p *Pulse) rest(ctx context.Context, g gear, period time.Duration, next time.Time) {
	p.answered = false
	began, steady := next.Add(-period), p.steady(g)
	if steady && mayBeMissing(p.cfg.Living()) > 0 {
		if p.await(ctx, began.Add(period/4)); p.roll.settleFor(p.cfg.Living()) {
			p.propose(ForAll)
		}
	}
	for at := began; ctx.Err() == nil; {
		at = at.Add(p.proposeEvery(g, period))
		last := next.Sub(at) < period/16
		if last {
			at = next
		}
		if roused := p.await(ctx, at); roused {
			return
		}
		if !p.answered { // a shard lags, and the others' receipts should not
			p.cfg.Answer()
		}
		if last {
			return
		}
		if waiting := p.roll.close(next.Add(-period / 8)); !waiting && steady && !p.unsettled() {
			if g >= top && !p.rebuilding.often() && !p.cfg.Prompt() && !p.cfg.Strained() {
				p.propose(ForClients)
				continue
			}
			p.awaitSearch(ctx, at, period)
		}
		if p.rerouting() && !p.cfg.Strained() { // a lost node's stations bring reports that are late already
			p.pace.count(p.cfg.Process.Now(), p.cfg.Gather())
			p.cfg.Tell(nil, next.Sub(at), false)
		}
		p.propose(ForAll)
	}
}

// await sends receipts as they fall due, until some time, or until a report comes to an idle node.
func (p *Pulse) await(ctx context.Context, until time.Time) (roused bool) {
	for clock := p.cfg.Process; !roused && clock.Wait(ctx, p.cfg.Answered, until.Sub(clock.Wall())); {
		p.answered = true
		p.cfg.Answer()
		roused = p.roused.Swap(false)
	}
	return roused
}

// awaitSearch puts the second turn off, by up to a quarter of the period, until this pulse's damaged copies have been
// searched. A rebuilt frame that missed it would wait for the next pulse, and those frames set the 99th percentile.
func (p *Pulse) awaitSearch(ctx context.Context, half time.Time, period time.Duration) {
	for late := period / 16; late <= period/4 && (!p.answered || p.cfg.Searching()); late += period / 16 {
		p.await(ctx, half.Add(late))
	}
}

// schedule has the time of the next pulse, on the monotonic clock.
type schedule struct{ next, period time.Duration }

// Next returns how soon the stations will be read, and how often. It returns zeros while each report is read as it comes.
func (p *Pulse) Next() (in, period time.Duration) {
	s := p.schedule.Load()
	if s == nil || p.Idle() {
		return 0, 0
	}
	return ((s.next-p.cfg.Process.Now())%s.period + s.period) % s.period, s.period
}

// Quickened signals that the load has risen to a higher gear, or that a failover may bring a rush.
func (p *Pulse) Quickened() <-chan struct{} { return p.quickened }

// Idle reports whether a request should be served at once, since no others will come to share its entry.
func (p *Pulse) Idle() bool { return p.pace.idle.Load() }

func (p *Pulse) propose(turn Turn) {
	p.proposing.Lock()
	defer p.proposing.Unlock()
	p.cfg.Propose(turn)
}

// Gathered notes that a node has made its first phase. Its stamp is the cluster's time (8 bytes) and the gear that it wishes for (1).
func (p *Pulse) Gathered(node uint32, stamp []byte) {
	wall, living := p.cfg.Process.Wall(), p.cfg.Living()
	if len(stamp) > stampBytes {
		p.pace.hear(p.cfg.Process.Now(), gear(stamp[stampBytes]))
	}
	if p.Idle() || p.roll.hear(wall, node, living) {
		p.propose(ForAll)
	}
	if !p.setsTheTime(node, living) {
		return
	}
	if trip, known := p.cfg.RoundTrip(node); known {
		p.step.follow(node, stamp, trip, wall, p.cfg.Process.Now())
	}
}

func (p *Pulse) setsTheTime(node uint32, living []uint32) bool {
	return node < p.cfg.Self && len(living) > 0 && node == slices.Min(living)
}

// nextPhase returns the first time, well after t, that lies offset past a
// multiple of the period on the wall clock. It keeps t's monotonic reading, so
// waiting for it is safe while the clock is stepped.
func nextPhase(t time.Time, period, offset time.Duration) time.Time {
	t = t.Add(period / 16) // t may be the last phase, as a drifting clock sees it
	return t.Add(period - (time.Duration(t.UnixNano())-offset)%period)
}

// Package search groups damaged copies by their content, and runs repair on
// each group, off the clean path and within a budget of CPU.
//
// All of it is soft state. The copies are durable in their shards, which give
// up on them in time whatever happens here, and a candidate counts for nothing
// until the shard that owns its address has checked the tag.
package search

import (
	"sync"
	"sync/atomic"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/admit"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/cluster/shardmap"
	"fernmoor.example/reweave/internal/derived/arrivals"
	"fernmoor.example/reweave/internal/leader"
	"fernmoor.example/reweave/internal/repair"
	"fernmoor.example/reweave/internal/repair/earshot"
	"fernmoor.example/reweave/internal/repair/infer"
	"fernmoor.example/reweave/internal/repair/trellis"
	"fernmoor.example/reweave/internal/shard/record"
)

// patience is how long expensive work waits for a sibling to make it needless.
const patience = timing.SiblingsCome

// usualBytes is as much as a pool takes for copies that are merely worth keeping.
// Only those that still wait for a search or a sibling take it up to Config.MaxBytes.
const usualBytes = 80_000_000

// copyBytes is the most that a copy keeps alive: itself, a group, the shard's
// records of it, a finding, and a sender with its trace and match.
func copyBytes(f *frame.Format) int {
	const records, framesEach = 640, 5
	return records + framesEach*f.Layout(frame.Strong).Size()*9/8 // the allocator rounds up
}

// Copy is a held copy of some shard.
type Copy struct {
	Shard  int
	Number uint64
	Report record.Report
	// Request is set if this node leads the shard. Origin is the one that does.
	Request *leader.SearchRequest
	Origin  uint32
	// Age is that with which it came here.
	Age record.Age
	// Referred are the meters here that may have sent a copy of another address.
	Referred []infer.Sender

	arrived time.Duration
	group   *group
	serial  serial
	addr    frame.NwkAddr // that it shows
	// referredTo is the address whose leader was last asked about it, if it is referred.
	referredTo                 frame.NwkAddr
	sentTo                     uint32 // the node that has it as a stray; no node is 0
	sentAfter, advertisedAfter uint32 // so many Reroutes
	// A copy with a vote is searched. One without is a report sent again, or one
	// too many, and only shares the verdict. A fresh one brought new bytes.
	votes, fresh bool
	unmatched    bool // it has yet to be compared with history
	advertised   bool
	source       bool // a frame whose tag holds was rebuilt from it, more than from any other
	referred     bool
	sampled      bool // it may become a lesson
	plain        bool
	faint        bool   // it would be in the lobby, had the price not let it in
	queued       uint16 // a bit for each lane in which it stands for its group
}

// Config connects a Pool to its node. No function may block.
type Config struct {
	Format *frame.Format
	// Lengths returns the reading lengths in use. If it is nil, there is only that of Format.
	Lengths func() frame.Lengths
	Shards  func() *shardmap.Map
	Node    uint32
	Workers int
	// MaxBytes bounds the pool's memory, with everything that its copies keep alive.
	MaxBytes int
	// Now is a monotonic clock. Wake has one of the workers Step until it returns false.
	Now  func() time.Duration
	Wake func()
	// Try sends candidates to a shard's leader, and calls found if one holds.
	// It must not keep the candidates.
	Try func(shard int, candidates *peerpb.Candidates, found func(finding []byte))
	// Resolve tells a shard what some of its copies were.
	Resolve func(shard int, resolution *peerpb.Resolution)
	// Gatherer returns the node that gathers a radio channel's strays, taking the
	// living nodes in turn. SendStray passes one to it. Reroutes, if set, counts the times when those may have been lost.
	Reroutes  func() uint32
	Gatherer  func(channel uint64) uint32
	SendStray func(to uint32, stray *peerpb.Stray)
	// Seek looks a copy up in this node's index of senders, and refers it to their
	// shards, if it finds any.
	Seek func(stray *peerpb.Stray) (referred bool)
	// Partial, if set, reports whether other nodes know of shards that this one does not. Advertise has them look a copy up.
	Partial   func() bool
	Advertise func(stray *peerpb.Stray)
	// Predicts reports whether any readings have proved predictable.
	Predicts func() bool
	// Arrivals, if set, knows the frames delivered lately. Refer passes a copy to the shard of its Sender.
	Arrivals *arrivals.Table
	Refer    func(stray *peerpb.Stray)
	// Level says how hard the node is driven.
	Level func() admit.Level
	// Searched and Dropped feed the metrics.
	Searched func(effort string, cpu time.Duration)
	Dropped  func()
}

// Pool is one node's damaged copies and the workers that repair them. It is
// safe for concurrent use.
type Pool struct {
	cfg       Config
	addresses atomic.Pointer[repair.Hints]
	prior     atomic.Pointer[repair.DamagePrior]
	lore      atomic.Pointer[trellis.Lore]
	// copies is how many there are, arrivals included, and each the most bytes that one takes.
	copies, each  atomic.Int64
	fixedBytes    int
	wait          atomic.Int64 // a time.Duration
	searching     atomic.Bool
	droppedAgain  atomic.Uint64
	searchedAgain atomic.Int64
	passWait      atomic.Int64
	earshot       earshot.Map
	unusual       unusualTables
	prices        prices
	earlyTags     earlyTags

	// Shards hand over copies and findings under a lock of their own, so that
	// they never wait for grouping.
	inboxMu  sync.Mutex
	arrivals []*Copy
	findings []finding
	roused   bool // a worker has been woken for these arrivals

	mu            sync.Mutex
	index         index
	schedule      schedule
	strays, mixed queue
	unfollowed    unfollowed
	lessons       lessons
	passedOn      passedOn
}

// finding is a shard's word that one of a group's candidates held.
type finding struct {
	sources []serial // the copies that were searched
	encoded []byte
}

// New returns an empty pool. Its owner runs its workers.
func New(cfg Config) *Pool {
	if own := (frame.Lengths{cfg.Format.ReadingLen()}); cfg.Lengths == nil {
		cfg.Lengths = func() frame.Lengths { return own }
	}
	p := &Pool{cfg: cfg, unusual: unusualTables{usedAt: map[*frame.Layout]time.Duration{}}}
	p.index = newIndex(cfg.MaxBytes/copyBytes(cfg.Format), p.drop)
	places := len(p.index.ring) / 4
	p.schedule.init(cfg, &p.index, places)
	p.strays, p.mixed, p.lessons.queue = newQueue(places), newQueue(places), newQueue(lessonPlaces)
	p.fixedBytes = p.index.bytes() + ((int(laneCount)+2)*places+lessonPlaces)*placeBytes
	p.SetLongest(cfg.Format)
	p.prices.open()
	p.addresses.Store(&repair.Hints{})
	p.prior.Store(&repair.DamagePrior{})
	p.lore.Store(p.lessons.plain.Lore())
	return p
}

// SetLongest makes room for copies of readings as long as f's.
func (p *Pool) SetLongest(f *frame.Format) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.each.Store(int64(copyBytes(f)))
	p.index.limit = p.room() - p.room()/inboxShare
	p.index.crowd = min(p.index.limit, usualBytes*3/4/copyBytes(f))
}

// room returns how many copies fit in MaxBytes.
func (p *Pool) room() int { return (p.cfg.MaxBytes - p.fixedBytes) / int(p.each.Load()) }

// inboxShare is the part of the room that is kept for arrivals.
const inboxShare = 8

// Bytes returns a bound on the pool's memory now, which is at most MaxBytes.
func (p *Pool) Bytes() int { return p.fixedBytes + p.taken()*int(p.each.Load()) }

// taken returns how much of the room is in use.
func (p *Pool) taken() int { return int(p.copies.Load()) }

func (p *Pool) now() time.Duration { return p.cfg.Now() }

// SetHints says what is known of the fleet's addresses.
func (p *Pool) SetHints(hints repair.Hints) { p.addresses.Store(&hints) }

func (p *Pool) hintsWith(prior *repair.DamagePrior) repair.Hints {
	hints := *p.addresses.Load()
	hints.DamagePrior = *prior
	return hints
}

// Earshot returns where the node's leaders note which stations hear the same meters.
func (p *Pool) Earshot() *earshot.Map { return &p.earshot }

// NoiseTest returns a function, for one goroutine, that tells foreign frames
// from damaged ones.
func (p *Pool) NoiseTest() func(record.Report, *frame.Layout) bool {
	solver := repair.NewSolver(p.cfg.Format)
	noiseIn := func(r record.Report, l *frame.Layout) bool {
		hints := p.hintsWith(p.prior.Load())
		if !l.HasChecks() {
			return !trellis.ShowsUplink(r.Frame(), hints.AddrMask, hints.AddrBits)
		}
		if repair.PassesByItsPrefix(l, r.Frame(), hints) {
			return false
		}
		equations, usual := p.equations(l, r.SF())
		if !usual {
			return r.Unsure() && !repair.ShowsPrefix(l, r.Frame(), hints)
		}
		// The caller cannot wait for a new length's tables. A worker will build them.
		return repair.Ready(equations) && solver.Noise(equations, repairCopy(r, l), hints)
	}
	return func(r record.Report, l *frame.Layout) bool {
		return noiseIn(r, l) && (!r.Unsure() || noiseIn(r, otherCode(l)))
	}
}

func repairCopy(r record.Report, l *frame.Layout) repair.Copy {
	return repair.Copy{Frame: r.Frame(), Marks: r.MarksIn(l), SF: r.SF(), RSSI: float32(r.RSSI()), SNR: r.SNR()}
}

func (c *Copy) forRepair(l *frame.Layout) repair.Copy {
	one := repairCopy(c.Report, l)
	if c.Request != nil {
		one.Counters = c.Request.Counters
	}
	return one
}

// Add takes a damaged copy. Work on it starts at the next Pulse, which follows the node's
// receipts. If CPU allows, it starts at once on a stray, which has waited for one already, and in a large
// cluster, whose receipts wait for the slowest of many leaders.
func (p *Pool) Add(c *Copy) {
	explained := c.finding() != nil
	if c.sampled = c.Request != nil && p.lessons.sample(); explained && !c.sampled {
		return
	}
	layout := c.Report.Layout(p.cfg.Format)
	c.addr, c.plain, c.arrived = layout.NwkAddr(c.Report.Frame()), layout.IsStandard(), p.now()
	if c.Request != nil && !explained {
		c.advertised, c.advertisedAfter = c.Request.Lead == leader.Advertised, p.reroutes()
		p.claim(c)
		if c.faint = c.Request.Faint(); c.faint {
			p.prices.faint.made.Add(1)
			p.prices.faint.add(int64(-poolWork - senderWork*len(c.Request.Senders)))
		}
	}
	p.inboxMu.Lock()
	defer p.inboxMu.Unlock()
	// A new leader brings all its held copies at once. If they outrun the
	// workers, foreign ones are left out first.
	crowded := len(p.arrivals) > p.room()/inboxShare/2
	// A pool that is overdue in spite of its share of CPU will miss deadlines. So it leaves
	// out the copies that show no meter, which are mostly noise, before it has spent anything on them.
	shedding := p.Wait() > timing.SearchOverdue
	if (crowded || shedding) && c.foreign() && !c.again() {
		return
	}
	if p.taken() >= p.room() || shedding && !c.showsMeter() {
		p.drop(c)
		return
	}
	p.copies.Add(1)
	p.arrivals = append(p.arrivals, c)
	p.searching.Store(true)
	if (c.Request == nil || p.partial()) && !p.roused && p.calm() || len(p.arrivals)%256 == 0 {
		p.roused = true
		p.cfg.Wake()
	}
}

func (p *Pool) partial() bool { return p.cfg.Partial != nil && p.cfg.Partial() }

// Searching reports whether copies wait for their first search. It is a hint.
func (p *Pool) Searching() bool { return p.searching.Load() }

// Pulse wakes the workers. It never waits for them.
func (p *Pool) Pulse() { p.cfg.Wake() }

// found notes a finding for the group of the copies that gave it. Work on it starts at the next Pulse.
func (p *Pool) found(sources []serial, encoded []byte) {
	p.inboxMu.Lock()
	defer p.inboxMu.Unlock()
	p.findings = append(p.findings, finding{sources, encoded})
}

// readInbox settles what has been found, and groups the new copies. p.mu must
// be held.
func (p *Pool) readInbox(now time.Duration) {
	p.inboxMu.Lock()
	arrivals, findings := p.arrivals, p.findings
	p.arrivals, p.findings, p.roused = nil, nil, false
	p.inboxMu.Unlock()
	p.lessons.renew(now)
	for _, f := range findings {
		p.noteSource(f)
		for _, t := range f.sources { // their own shards may have parted them meanwhile
			if c := p.index.at(t); c != nil {
				p.settle(c.group, f.encoded)
			}
		}
	}
	before := p.index.count
	p.index.forget(now)
	for i, c := range arrivals {
		if i%warmBatch == 0 {
			for _, next := range arrivals[i:min(i+warmBatch, len(arrivals))] {
				p.index.warmer.add(next)
			}
			p.index.warmer.read(true)
		}
		c.arrived = now
		if c.finding() == nil {
			p.place(c, now)
			if c.foreign() && !c.fresh {
				p.index.fold(c) // its address is sound, so its shard will give it any verdict
			} else if p.worthGathering(c) && c.group.finding == nil {
				p.strays.push(now+patience, c)
			}
		}
		p.lessons.consider(c, now)
		arrivals[i] = nil
		p.copies.Add(int64(p.index.count - before - 1))
		before = p.index.count
	}
	if p.index.count != before {
		p.copies.Add(int64(p.index.count - before))
	}
}

// noteSource marks the copy that has most of a finding's tag. Searching that again would only find the same, without end.
func (p *Pool) noteSource(f finding) {
	found, err := record.ParseFinding(f.encoded)
	var best *Copy
	for _, t := range f.sources {
		c := p.index.at(t)
		if c != nil && err == nil && (best == nil || repair.TagEvidence(c.Report.Frame(), found.Frame) > repair.TagEvidence(best.Report.Frame(), found.Frame)) {
			best = c
		}
	}
	if best != nil {
		best.source = true
	}
}

// waitedS returns the whole seconds that a copy has waited. They go wherever it does, since its meter may be erased meanwhile.
func (c *Copy) waitedS(now time.Duration) uint32 {
	return c.Age.WaitedS + uint32((now-c.arrived)/time.Second)
}

func (c *Copy) foreign() bool { return c.Request != nil && c.Request.Foreign }

// finding returns what the copy's own shard has found it to be, if anything.
func (c *Copy) finding() []byte {
	if c.Request == nil {
		return nil
	}
	return c.Request.Finding()
}

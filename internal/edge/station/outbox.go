package station

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/suspend"
	"fernmoor.example/reweave/internal/edge/station/spool"
)

const (
	liveFor = api.BacklogAfterMs * time.Millisecond
	// maxLive is 10 s of four times a busy station's traffic.
	maxLive = 2048
	// maxUnwritten reports wait in memory for a stalled disk.
	maxUnwritten = 8192
	tick         = 100 * time.Millisecond
	// lastAnswers is how long a stopping agent waits for them.
	lastAnswers = time.Second
	// retryEvery is how often a spool that cannot be opened, or an expired credential, is looked at again.
	retryEvery = time.Second
	// A run's first id is one of firstIDs from leastID on. That leaves it 2^32 more, below the 2^35 that keeps a report small.
	// Agents that ignore the spool's clock file begin below 2^34, so the spool never takes their segments for a shifted one.
	leastID, firstIDs = 1<<34 + 1<<32, 1 << 33
)

// Uplink offers reports until they are answered or withdrawn, as client.Station does.
type Uplink interface {
	Offer(report *api.Report, heard time.Time) error
	OfferUncertain(report *api.Report, guess time.Time) error
	Withdraw(id uint64) bool
	SetPosition(*api.Position)
	NoteLateAnswer(frame.DevAddr)
	SetSpool(*api.Spool)
	SetBacklog(client.Backlog)
	Turn() (upTo time.Time, paced bool)
	Close()
}

// Answer is what an uplink has heard of a report.
type Answer int

const (
	// Acked means that the report has arrived.
	Acked Answer = iota
	// Rejected means that it never will.
	Rejected
	// Refused means that the uplink goes on offering the report, and that others may fare better.
	Refused
)

// Connect starts an uplink that calls answered.
type Connect func(answered func(ids []uint64, answer Answer)) (Uplink, error)

// outbox decides which of the spool's reports the uplink holds. New reports go
// at once. Those unanswered after liveFor return to the spool, and come back as
// a paced, bounded backlog, so an outage never leaves live reports without room.
//
// Only write and tidy touch the disk, and never under mu, so live reports and
// their answers flow while it is stalled.
type outbox struct {
	thrift
	uplink                 Uplink
	liveRoom               int
	sleptSoFar             func() time.Duration // in all the gateway's suspends
	counts                 *outboxCounters
	log                    *slog.Logger
	diskTrouble, lost, bad *complaint

	disk     sync.Mutex                                // guards the next nine and handles, and is taken before mu
	open     func(now time.Time) (*spool.Spool, error) // which may give a spool despite an error
	spool    *spool.Spool                              // nil until it has been opened
	openAt   time.Time
	notOurs  bool
	clockAt  time.Time     // since when the spool has been told of no jump of the wall clock
	slept    time.Duration // as of then
	capacity capacity
	acked    *remembered
	learned  *Learned      // may be nil
	wake     chan struct{} // there is work for write
	fatal    chan error

	mu        sync.Mutex
	nextID    uint64
	heard     uint64              // reports, in all
	live      map[uint64]*pending // offered, by id
	byAge     []uint64            // live's ids, oldest first, among answered ones
	backlog   map[uint64]*pending // offered, by id
	loaded    []spool.Entry       // backlog yet to be offered
	unwritten []*pending
	finished  []*pending // to be settled if answered, or else parked
	// unanswered is set from when a report waits too long until any is answered. A spool that has failed is empty too, and that clears no backlog.
	unanswered bool
	anyRefused bool // perhaps, of backlog

	tidying, stepping beat
	loadedAt          time.Time // when the spool was last asked for backlog
	sinceLoad         progress
}

// pending is a report that the outbox holds in memory.
type pending struct {
	spool.Entry
	slept    time.Duration // by the gateway, before it was heard
	place    place
	answered bool
	seenAt   time.Time // first in line for the disk, which may be long after it was heard
	// Backlog is refusedSince the first step after it was refused.
	refused      bool
	refusedSince time.Time
}

type place int

const (
	inMemoryOnly place = iota
	toBeWritten
	withSpool
)

func newOutbox(open func(time.Time) (*spool.Spool, error), liveRoom int, counts *outboxCounters, log *slog.Logger) *outbox {
	return &outbox{liveRoom: liveRoom, sleptSoFar: suspend.Total, counts: counts, log: log, open: open, wake: make(chan struct{}, 1), fatal: make(chan error, 1),
		diskTrouble: newComplaint(), lost: newComplaint(), bad: newComplaint(),
		nextID: leastID + rand.Uint64N(firstIDs), live: map[uint64]*pending{}, backlog: map[uint64]*pending{}}
}

// run works until in is closed or the spool proves to be another's, and then closes the uplink and the spool.
func (o *outbox) run(in <-chan heard) (err error) {
	stop := make(chan struct{})
	var tasks sync.WaitGroup
	o.nudge() // to open the spool
	tasks.Go(func() { each(o.wake, stop, func() { o.write(time.Now()) }) })
	tasks.Go(func() { o.keep(&o.tidying, stop, o.tidyAndSync) })
	tasks.Go(func() { o.keep(&o.stepping, stop, func() { o.step(time.Now()) }) })
	var disk holdup
	for more := true; more && err == nil; {
		var h heard
		select {
		case h, more = <-in:
			disk.await(diskNaps, func() bool { return o.hasRoomFor(h) })
			o.add(h)
		case err = <-o.fatal:
		}
	}
	close(stop)
	tasks.Wait()
	o.awaitLive()
	o.uplink.Close()
	for _, p := range o.live {
		o.finish(p)
	}
	if o.write(time.Now()); o.spool == nil {
		return err
	}
	o.complainOfDisk(errors.Join(o.learned.save(time.Now()), o.acked.close(o.spool)))
	return errors.Join(err, o.spool.Close(time.Now()))
}

// awaitLive gives the reports in flight a moment, so that an agent with a working uplink leaves an empty spool.
func (o *outbox) awaitLive() {
	for range lastAnswers / tick {
		o.mu.Lock()
		waiting := len(o.live)
		o.mu.Unlock()
		if waiting == 0 || o.counts.stalled.Load() || o.counts.acked.Load() == 0 {
			return
		}
		time.Sleep(tick)
	}
}

// each calls work at every signal, until stop is closed.
func each[T any](signals <-chan T, stop <-chan struct{}, work func()) {
	for {
		select {
		case <-signals:
			work()
		case <-stop:
			return
		}
	}
}

// hasRoomFor reports whether all its reports would reach the disk. If not, it has the disk catch up.
func (o *outbox) hasRoomFor(h heard) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.unwritten)+len(h.reports) <= maxUnwritten {
		return true
	}
	o.nudge()
	return false
}

func (o *outbox) add(h heard) {
	if h.position != nil {
		o.uplink.SetPosition(h.position)
	}
	for _, addr := range h.late {
		o.uplink.NoteLateAnswer(addr)
	}
	slept := o.sleptSoFar()
	o.mu.Lock()
	defer o.mu.Unlock()
	o.tidying.rest(false)
	o.stepping.rest(false)
	for _, report := range h.reports {
		report.Id = o.nextID
		o.nextID++
		o.heard++
		p := &pending{Entry: spool.Entry{Report: report, Heard: h.at}, slept: slept}
		if len(o.unwritten) < maxUnwritten {
			p.place, o.unwritten = toBeWritten, append(o.unwritten, p)
		}
		if len(o.live) < o.liveRoom && o.uplink.Offer(report, h.at) == nil {
			o.live[report.Id], o.byAge = p, append(o.byAge, report.Id)
		} else {
			o.finish(p)
		}
	}
	if o.isWriteDue(h.at) {
		o.nudge()
	}
}

// isWriteDue needs mu. No report may be parked before it is written.
func (o *outbox) isWriteDue(now time.Time) bool {
	if o.writeAfter == 0 || len(o.unwritten) > maxUnwritten/2 {
		return true
	}
	unanswered := func(p *pending) bool { return !p.answered }
	first := slices.IndexFunc(o.unwritten, unanswered)
	return first >= 0 && (now.Sub(o.unwritten[first].Heard) >= o.writeAfter || slices.ContainsFunc(o.finished, unanswered))
}

func (o *outbox) nudge() {
	select {
	case o.wake <- struct{}{}:
	default:
	}
}

// finish hands the spool a report that the uplink no longer has.
func (o *outbox) finish(p *pending) {
	switch {
	case p.place == inMemoryOnly && !p.answered:
		o.countLost(1)
	case p.place == withSpool, !p.answered:
		o.finished = append(o.finished, p)
	}
}

func (o *outbox) countLost(reports uint64) {
	o.lost.log(o.log, slog.LevelError, "reports are being lost: the spool cannot keep them, and they are not acknowledged",
		"turned_away", o.counts.turnedAway.Add(reports))
}

func (o *outbox) countRejected() {
	o.bad.log(o.log, slog.LevelError, "giving up reports that are rejected as malformed", "rejected", o.counts.rejected.Add(1))
}

func (o *outbox) complainOfDisk(err error) {
	if errors.Is(err, spool.ErrFull) {
		o.diskTrouble.log(o.log, slog.LevelWarn, "the spool is full")
	} else if err != nil {
		o.diskTrouble.log(o.log, slog.LevelWarn, "trouble with the spool", "error", err)
	}
}

func (o *outbox) answered(ids []uint64, answer Answer) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, id := range ids {
		from := o.live
		if _, ok := from[id]; !ok {
			from = o.backlog
		}
		p, ok := from[id]
		switch {
		case !ok: // it was withdrawn just now
			continue
		case answer == Refused:
			p.refused, o.anyRefused, o.sinceLoad.refused = true, true, true
			continue
		case answer == Acked:
			o.counts.acked.Add(1)
		default:
			o.countRejected()
		}
		delete(from, id)
		p.answered, o.sinceLoad.settled, o.unanswered = true, true, false
		o.finish(p)
	}
}

// takeWork returns what the spool has yet to be told.
func (o *outbox) takeWork(now time.Time) (unwritten, finished []*pending) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.forgetAnswered()
	if o.isWriteDue(now) {
		unwritten, o.unwritten = o.unwritten, nil
	}
	finished, o.finished = o.finished, nil
	for _, p := range unwritten {
		p.place = withSpool
	}
	return unwritten, finished
}

// forgetAnswered spares the disk the reports whose answers have overtaken it.
func (o *outbox) forgetAnswered() {
	o.unwritten = slices.DeleteFunc(o.unwritten, func(p *pending) bool { return p.answered })
}

// openSpool needs disk. While it hangs, reports wait as for any stalled disk.
func (o *outbox) openSpool(now time.Time) {
	if o.spool != nil || now.Before(o.openAt) || o.notOurs {
		return
	}
	var err error
	o.spool, err = o.open(now)
	o.openAt, o.clockAt, o.slept = now.Add(retryEvery), now, o.sleptSoFar()
	o.counts.noSpool.Store(o.spool == nil)
	if o.notOurs = errors.Is(err, spool.ErrNotOurs); o.notOurs {
		o.fatal <- err
	} else {
		o.complainOfDisk(errors.Join(err, o.acked.open(o.spool, now)))
	}
	if o.spool != nil {
		o.complainOfDisk(o.learned.load(o.spool.Dir()))
		o.noteSize()
		o.counts.opened.Store(true)
	}
}

// noteSize needs disk.
func (o *outbox) noteSize() {
	o.counts.spoolBytes.Store(o.spool.Used())
	o.counts.spoolClaim.Store(o.spool.Claimed())
	o.counts.shelfBytes.Store(o.acked.bytes())
}

// write brings the spool up to date.
func (o *outbox) write(now time.Time) {
	o.disk.Lock()
	defer o.disk.Unlock()
	o.openSpool(now)
	o.watchClock(now)
	unwritten, finished := o.takeWork(now)
	if o.spool == nil { // as with any failed disk
		for _, p := range finished {
			if !p.answered {
				o.countLost(1)
			}
		}
		return
	}
	for _, p := range unwritten {
		var err error
		p.Handle, err = o.spool.Append(p.Report, p.Heard.Add(p.slept-o.slept))
		o.complainOfDisk(err)
	}
	if reports := o.spool.GivenUp(); reports > 0 {
		o.complainOfDisk(spool.ErrFull)
		o.countLost(reports)
	}
	for _, p := range finished {
		switch {
		case p.answered:
			o.spool.Settle(p.Handle)
		case !p.refusedSince.IsZero():
			o.spool.Defer(p.Handle, now)
		case !o.spool.Park(p.Handle):
			o.countLost(1)
		}
	}
}

// tidy is the disk's work of one tick. It returns the paths to sync, which is
// too slow to hold up writing for.
func (o *outbox) tidy(now time.Time) []string {
	o.write(now)
	o.disk.Lock()
	defer o.disk.Unlock()
	if o.measure(now); o.spool == nil {
		return nil
	}
	toSync, err := o.spool.Tidy(now)
	o.complainOfDisk(errors.Join(err, o.acked.tidy(o.spool, o.counts.stalled.Load(), now), o.learned.save(now)))
	o.noteSize()
	o.mu.Lock()
	runningLow := o.wantsBacklog(now)
	o.mu.Unlock()
	var entries []spool.Entry
	if runningLow {
		entries, err = o.spool.Backlog(now)
		o.complainOfDisk(err)
	}
	if reports := o.spool.Destroyed(); reports > 0 {
		o.countLost(reports)
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.loaded = append(o.loaded, entries...)
	if o.counts.stalled.Load() && !o.unanswered && len(o.backlog)+len(o.loaded)+len(o.finished) == 0 && !o.spool.HasBacklog() {
		o.counts.stalled.Store(false)
		o.log.Info("the backlog is cleared")
	}
	return toSync
}

// measure needs disk.
func (o *outbox) measure(now time.Time) {
	o.mu.Lock()
	heard := o.heard
	o.mu.Unlock()
	news, err := o.capacity.update(o.spool, heard, o.counts, now)
	if o.complainOfDisk(err); news != nil {
		o.uplink.SetSpool(news)
	}
}

// watchClock needs disk.
func (o *outbox) watchClock(now time.Time) {
	if jump := o.untoldJump(now); jump != 0 && o.spool != nil {
		o.redate(jump)
		o.mu.Lock()
		defer o.mu.Unlock()
		o.clockAt = now
	}
}

// untoldJump needs disk or, once the spool is open, mu. A caller that has waited for those may bring a time from before the last jump.
func (o *outbox) untoldJump(now time.Time) time.Duration {
	if jump := suspend.Gained(o.clockAt, now); jump.Abs() > spool.LeastJump && now.After(o.clockAt) {
		return jump
	}
	return 0
}

// redate returns the backlog to the spool after the wall clock has jumped against the monotonic one. If the gateway was
// suspended, it is the monotonic clock that is wrong. It needs disk.
func (o *outbox) redate(jump time.Duration) {
	asleep := o.sleptSoFar() - o.slept
	o.slept += asleep
	o.spool.Suspended(asleep)
	o.complainOfDisk(o.spool.ClockJumped(jump - asleep))
	o.mu.Lock()
	defer o.mu.Unlock()
	for id, p := range o.backlog {
		if o.uplink.Withdraw(id) {
			delete(o.backlog, id)
			o.spool.Park(p.Handle)
		}
	}
	for _, e := range o.loaded {
		o.spool.Park(e.Handle)
	}
	o.loaded = nil
}

// step is the rest of a tick's work.
func (o *outbox) step(now time.Time) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.unwritten) > 0 && o.unwritten[0].seenAt.IsZero() {
		o.unwritten[0].seenAt = now
	} else if len(o.unwritten) > 0 && now.Sub(o.unwritten[0].seenAt) > liveFor/2 {
		o.diskTrouble.log(o.log, slog.LevelWarn, "the spool's disk is stalled; reports wait in memory")
	}
	if len(o.unwritten) > maxUnwritten/2 {
		o.forgetAnswered()
	}
	o.expire(now)
	if len(o.unwritten) > 0 && o.isWriteDue(now) { // tidy may be waiting for a sync
		o.nudge()
	}
	o.deferRefused(now)
	if len(o.loaded) == 0 || o.untoldJump(now) == 0 {
		o.offerBacklog()
	}
}

func (o *outbox) expire(now time.Time) {
	for ; len(o.byAge) > 0; o.byAge = o.byAge[1:] {
		id := o.byAge[0]
		p, waiting := o.live[id]
		if !waiting {
			continue
		}
		if now.Sub(p.Heard) <= liveFor {
			return
		}
		if !o.counts.stalled.Load() {
			o.log.Warn("the cluster has not acknowledged in 10 s; spooling")
		}
		o.counts.stalled.Store(true)
		o.unanswered = true
		o.uplink.Withdraw(id)
		delete(o.live, id)
		o.finish(p)
	}
}

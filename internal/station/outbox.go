package station

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/station/spool"
)

const (
	liveFor = api.BacklogAfterMs * time.Millisecond
	// maxLive is 10 s of four times a busy station's traffic.
	maxLive    = 2048
	maxBacklog = 1024
	// maxUnwritten reports wait in memory for a stalled disk.
	maxUnwritten = 8192
	tick         = 100 * time.Millisecond
	// backlogPerTick makes 500 a second. That clears an hour's outage of a busy
	// station in 6 minutes, leaves a thin uplink room for live reports, and is
	// less than `reweave forward` may send to a network server for one gateway.
	backlogPerTick = 50
	// firstIDs leaves a run as many again, below the 2^35 that keeps a report small.
	firstIDs = 1 << 34
)

// Uplink offers reports until they are answered or withdrawn, as client.Station does.
type Uplink interface {
	Offer(report *api.Report, heard time.Time) error
	Withdraw(id uint64) bool
	SetPosition(*api.Position)
	Close()
}

// Connect starts an uplink that calls answered with the reports that have been
// acknowledged, or rejected for good.
type Connect func(answered func(ids []uint64, acked bool)) (Uplink, error)

// outbox decides which of the spool's reports the uplink holds. New reports go
// at once. Those unanswered after liveFor return to the spool, and come back as
// a paced, bounded backlog, so an outage never leaves live reports without room.
//
// Only write and tidy touch the disk, and never under mu, so live reports and
// their answers flow while it is stalled.
type outbox struct {
	uplink                 Uplink
	liveRoom               int // with none, every report goes as backlog, in order
	counts                 *outboxCounters
	log                    *slog.Logger
	diskTrouble, lost, bad *complaint

	disk  sync.Mutex // guards spool and handles, and is taken before mu
	spool *spool.Spool
	wake  chan struct{} // there is work for write

	mu        sync.Mutex
	nextID    uint64
	live      map[uint64]*pending // offered, by id
	byAge     []uint64            // live's ids, oldest first, among answered ones
	backlog   map[uint64]*pending // offered, by id
	loaded    []spool.Entry       // backlog yet to be offered
	unwritten []*pending
	finished  []*pending // to be settled if answered, or else parked
}

// pending is a report that the outbox holds in memory.
type pending struct {
	spool.Entry
	place    place
	answered bool
}

type place int

const (
	inMemoryOnly place = iota
	toBeWritten
	withSpool
)

func newOutbox(store *spool.Spool, liveRoom int, counts *outboxCounters, log *slog.Logger) *outbox {
	return &outbox{liveRoom: liveRoom, counts: counts, log: log, spool: store, wake: make(chan struct{}, 1),
		diskTrouble: newComplaint(), lost: newComplaint(), bad: newComplaint(),
		nextID: rand.Uint64N(firstIDs), live: map[uint64]*pending{}, backlog: map[uint64]*pending{}}
}

// run works until in is closed, and then closes the uplink and the spool.
func (o *outbox) run(in <-chan heard) error {
	stop := make(chan struct{})
	var tasks sync.WaitGroup
	tasks.Go(func() { each(o.wake, stop, o.write) })
	tasks.Go(func() { each(time.Tick(tick), stop, func() { o.complainOfDisk(spool.Sync(o.tidy(time.Now()))) }) })
	tasks.Go(func() { each(time.Tick(tick), stop, func() { o.step(time.Now()) }) })
	for h := range in {
		o.add(h)
	}
	close(stop)
	tasks.Wait()
	o.uplink.Close()
	for _, p := range o.live {
		o.finish(p)
	}
	o.write()
	return o.spool.Close(time.Now())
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

func (o *outbox) add(h heard) {
	if h.position != nil {
		o.uplink.SetPosition(h.position)
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, report := range h.reports {
		report.Id = o.nextID
		o.nextID++
		p := &pending{Entry: spool.Entry{Report: report, Heard: h.at}}
		if len(o.unwritten) < maxUnwritten {
			p.place, o.unwritten = toBeWritten, append(o.unwritten, p)
		}
		if len(o.live) < o.liveRoom && o.uplink.Offer(report, h.at) == nil {
			o.live[report.Id], o.byAge = p, append(o.byAge, report.Id)
		} else {
			o.finish(p)
		}
	}
	o.nudge()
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
		o.countLost()
	case p.place == withSpool, !p.answered:
		o.finished = append(o.finished, p)
	}
}

func (o *outbox) countLost() {
	o.lost.log(o.log, slog.LevelError, "reports are being lost: the spool cannot take them, and they are not acknowledged",
		"turned_away", o.counts.turnedAway.Add(1))
}

func (o *outbox) complainOfDisk(err error) {
	if errors.Is(err, spool.ErrFull) {
		o.diskTrouble.log(o.log, slog.LevelWarn, "the spool is full")
	} else if err != nil {
		o.diskTrouble.log(o.log, slog.LevelWarn, "trouble with the spool", "error", err)
	}
}

func (o *outbox) answered(ids []uint64, acked bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, id := range ids {
		from := o.live
		if _, ok := from[id]; !ok {
			from = o.backlog
		}
		if p, ok := from[id]; ok { // or else it was withdrawn just now
			delete(from, id)
			p.answered = true
			o.finish(p)
			if acked {
				o.counts.acked.Add(1)
			} else {
				o.bad.log(o.log, slog.LevelError, "the cluster rejects reports as malformed", "rejected", o.counts.rejected.Add(1))
			}
		}
	}
}

// takeWork returns what the spool has yet to be told.
func (o *outbox) takeWork() (unwritten, finished []*pending) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.forgetAnswered()
	unwritten, finished, o.unwritten, o.finished = o.unwritten, o.finished, nil, nil
	for _, p := range unwritten {
		p.place = withSpool
	}
	return unwritten, finished
}

// forgetAnswered spares the disk the reports whose answers have overtaken it.
func (o *outbox) forgetAnswered() {
	o.unwritten = slices.DeleteFunc(o.unwritten, func(p *pending) bool { return p.answered })
}

// write brings the spool up to date.
func (o *outbox) write() {
	o.disk.Lock()
	defer o.disk.Unlock()
	unwritten, finished := o.takeWork()
	for _, p := range unwritten {
		var err error
		p.Handle, err = o.spool.Append(p.Report, p.Heard)
		o.complainOfDisk(err)
	}
	for _, p := range finished {
		if p.answered {
			o.spool.Settle(p.Handle)
		} else if !o.spool.Park(p.Handle) {
			o.countLost()
		}
	}
}

// tidy is the disk's work of one tick. It returns the paths to sync, which is
// too slow to hold up writing for.
func (o *outbox) tidy(now time.Time) []string {
	o.write()
	o.disk.Lock()
	defer o.disk.Unlock()
	toSync, err := o.spool.Tidy(now)
	o.complainOfDisk(err)
	o.counts.spoolBytes.Store(o.spool.Used())
	o.mu.Lock()
	runningLow := len(o.loaded) < 2*backlogPerTick
	o.mu.Unlock()
	var entries []spool.Entry
	if runningLow {
		entries, err = o.spool.Backlog()
		o.complainOfDisk(err)
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.loaded = append(o.loaded, entries...)
	if o.counts.stalled.Load() && len(o.backlog)+len(o.loaded)+len(o.finished) == 0 && !o.spool.HasBacklog() {
		o.counts.stalled.Store(false)
		o.log.Info("the backlog is cleared")
	}
	return toSync
}

// step is the rest of a tick's work.
func (o *outbox) step(now time.Time) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.unwritten) > 0 && now.Sub(o.unwritten[0].Heard) > liveFor/2 {
		o.diskTrouble.log(o.log, slog.LevelWarn, "the spool's disk is stalled; reports wait in memory")
	}
	if len(o.unwritten) > maxUnwritten/2 {
		o.forgetAnswered()
	}
	o.expire(now)
	o.offerBacklog()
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
		o.uplink.Withdraw(id)
		delete(o.live, id)
		o.finish(p)
	}
}

func (o *outbox) offerBacklog() {
	for range min(backlogPerTick, maxBacklog-len(o.backlog), len(o.loaded)) {
		e := o.loaded[0]
		if o.uplink.Offer(e.Report, e.Heard) != nil {
			return // for now, as when an id from an earlier run is in use
		}
		o.backlog[e.Report.Id], o.loaded = &pending{Entry: e, place: withSpool}, o.loaded[1:]
		o.counts.stalled.Store(true)
	}
}

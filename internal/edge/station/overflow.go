package station

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/edge/station/semtech"
	"fernmoor.example/reweave/internal/edge/station/spool"
)

const (
	// overflowDir is the directory, within a shared agent's spool, for what its queue has no room for.
	overflowDir = "overflow"
	// mostOverflowing bytes wait in memory for the disk.
	mostOverflowing = 32 << 20
	// One chunk each replayEvery makes about 2,500 frames a second, which is far less than any load that fills the queue.
	replayEvery = 50 * time.Millisecond
)

// overflow keeps on disk the PUSH_DATA that a shared agent's queue has no room for, which costs a small part of the CPU
// that serving it does. It is served once the agent has caught up. Each report in its spool holds one datagram as its frame.
type overflow struct {
	dir      string
	room     *sharedRoom
	isBehind func() bool
	serve    func(semtech.Datagram, time.Time)
	lose     func(datagrams uint64)
	log      *slog.Logger

	waiting      chan *arrival
	waitingBytes atomic.Int64

	// Only run uses these.
	spool            *spool.Spool // nil until it has been opened
	nextID           uint64
	trouble, keeping *complaint
}

func newOverflow(dir string, room *sharedRoom, in *intake, serve func(semtech.Datagram, time.Time), log *slog.Logger) *overflow {
	return &overflow{dir: dir, room: room, isBehind: in.isBehind, serve: serve, lose: in.lose, log: log,
		waiting: make(chan *arrival, mostOverflowing/placeBytes), nextID: leastID + rand.Uint64N(firstIDs), trouble: newComplaint(), keeping: newComplaint()}
}

// put never waits, and reports whether it has taken the datagram. The nil overflow takes none.
func (o *overflow) put(a *arrival) bool {
	if o == nil || a.Kind != semtech.PushData || o.waitingBytes.Load()+a.size() > mostOverflowing {
		return false
	}
	o.waitingBytes.Add(a.size())
	o.waiting <- a // which has a place for as many as the bytes allow
	return true
}

// run works until waiting is closed. What it has not served by then stays for the next run.
func (o *overflow) run() {
	beat := time.NewTicker(retryEvery)
	defer beat.Stop()
	o.tend(time.Now())
	for {
		select {
		case a, more := <-o.waiting:
			if more {
				o.store(a)
				continue
			}
			if o.spool != nil {
				o.complain(o.spool.Close(time.Now()))
			}
			return
		case <-beat.C:
			if o.tend(time.Now()); o.spool != nil && o.spool.HasBacklog() {
				beat.Reset(replayEvery)
			} else {
				beat.Reset(retryEvery)
			}
		}
	}
}

func (o *overflow) store(a *arrival) {
	o.waitingBytes.Add(-a.size())
	datagram := a.Bytes()
	if o.spool == nil || len(datagram) > spool.MaxFrameBytes {
		o.lose(1)
		return
	}
	o.keeping.log(o.log, slog.LevelWarn, "the agent cannot keep up, so frames wait on the disk and joins are lost. Give it more cores or fewer gateways")
	o.nextID++
	handle, err := o.spool.Append(&api.Report{Id: o.nextID, Frame: datagram}, a.at)
	if o.complain(err); !o.spool.Park(handle) {
		o.lose(1)
	}
}

// tend opens the spool, keeps it within its room, and serves one chunk if new frames can spare the CPU.
func (o *overflow) tend(now time.Time) {
	if o.spool == nil {
		var err error
		o.spool, err = openSpool(o.dir, 0, now, spool.ThisBoot())
		if o.complain(err); o.spool == nil {
			return
		}
	}
	o.spool.SetLimit(o.room.overflowLimit.Load())
	if !o.isBehind() {
		o.replay(now)
	}
	_, err := o.spool.Tidy(now) // with no sync, which would hold up the writing. The system writes the files out within 30 s
	o.complain(err)
	o.room.overflowed.Store(o.spool.Used())
	if lost := o.spool.GivenUp() + o.spool.Destroyed(); lost > 0 {
		o.lose(lost)
	}
}

func (o *overflow) replay(now time.Time) {
	entries, err := o.spool.Backlog(now)
	o.complain(err)
	for _, e := range entries {
		// A gateway's spool would take a time from before a reboot for a certain one.
		if d, err := semtech.Parse(e.Report.Frame); err != nil || e.Uncertain {
			o.lose(1)
		} else {
			o.serve(d, e.Heard)
		}
		o.spool.Settle(e.Handle)
	}
}

func (o *overflow) complain(err error) {
	if err != nil && !errors.Is(err, spool.ErrFull) { // which lose tells of
		o.trouble.log(o.log, slog.LevelWarn, "trouble with the spool", "error", err)
	}
}

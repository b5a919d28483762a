package play

import (
	"context"
	"iter"
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	hdr "github.com/HdrHistogram/hdrhistogram-go"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/audit"
	"fernmoor.example/reweave/internal/lab/sim"
)

const (
	// tick is the schedule's resolution. A report is offered at the first tick
	// after its time, and that wait counts against the service like any other.
	tick = time.Millisecond
	// lead is how long before its time a transmission is encoded.
	lead = 100 * time.Millisecond
	// chunkSize keeps the encoding of one chunk well under a tick.
	chunkSize   = 64
	chunksAhead = 4096
)

// Sink takes the reports of a Schedule, from several goroutines at once.
type Sink interface {
	// Sent is told what a meter sent, ahead of its copies.
	Sent(audit.Transmission) audit.Origin
	// Offer is given a copy when it is due. It must not block or keep the report,
	// whose id it may set.
	Offer(station uint32, report *api.Report, origin audit.Origin, due time.Time)
}

// An outlet is a Sink that takes a tick's copies together.
type outlet interface {
	Sent(audit.Transmission) audit.Origin
	// take is given a sorted bucket, and reports whether it keeps that.
	take(b *bucket, start time.Time) (kept bool)
}

// oneByOne makes an outlet of a Sink.
type oneByOne struct{ Sink }

func (o oneByOne) take(b *bucket, start time.Time) bool {
	for c, r := range b.reports {
		o.Offer(c.station, r, c.origin, start.Add(c.due))
	}
	return false
}

// Schedule plays a log in real time, in an open loop: nothing that the sink does
// moves a later report's time. It returns how late it was itself, in microseconds.
func Schedule(ctx context.Context, log iter.Seq[sim.Transmission], fleet sim.Fleet, start time.Time, sink Sink) *hdr.Histogram {
	s := newSchedule(ctx, log, fleet, oneByOne{sink}, tick)
	defer s.close()
	return s.play(ctx, start)
}

// A schedule offers each station its reports together, once in every period. The stations'
// turns are spread evenly over it. The wait for a turn is not the schedule's own lateness.
type schedule struct {
	workers []*worker
	chunks  chan []sim.Transmission
	close   func() // returns once the log is no longer being read
}

// newSchedule begins to read the log.
func newSchedule(ctx context.Context, log iter.Seq[sim.Transmission], fleet sim.Fleet, to outlet, period time.Duration) *schedule {
	// Half of the cores, since the sockets and the feeds cost more than this.
	s := &schedule{workers: make([]*worker, min(1+runtime.GOMAXPROCS(0)/2, 12)), chunks: make(chan []sim.Transmission, chunksAhead)}
	encoding := new(atomic.Int32)
	encoding.Store(int32(len(s.workers)))
	for i := range s.workers {
		s.workers[i] = &worker{
			fleet: fleet, outlet: to, period: int64(period / tick), late: newLateness(),
			all: s.workers, encoding: encoding, outboxes: make([]bucket, len(s.workers)), wheel: map[int64]*bucket{},
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	var reading sync.WaitGroup
	reading.Go(func() { s.read(ctx, log) })
	s.close = func() {
		cancel()
		reading.Wait()
	}
	return s
}

func (s *schedule) read(ctx context.Context, log iter.Seq[sim.Transmission]) {
	defer close(s.chunks)
	send := func(chunk []sim.Transmission) bool {
		select {
		case s.chunks <- chunk:
			return true
		case <-ctx.Done():
			return false
		}
	}
	chunk := make([]sim.Transmission, 0, chunkSize)
	for t := range log {
		if chunk = append(chunk, t); len(chunk) == chunkSize {
			if !send(chunk) {
				return
			}
			chunk = make([]sim.Transmission, 0, chunkSize)
		}
	}
	if len(chunk) > 0 {
		send(chunk)
	}
}

// encodeAhead encodes the start of the log before it plays, until that fills about so many bytes or ctx ends.
// It returns how far into the log it has got.
func (s *schedule) encodeAhead(ctx context.Context, bytes int) time.Duration {
	var used, reached atomic.Int64
	together(s.workers, func(_ int, w *worker) {
		for used.Load() < int64(bytes) && ctx.Err() == nil {
			chunk, open := <-s.chunks
			if !open {
				return
			}
			w.encodeAll(chunk)
			used.Add(int64(w.collect()) * 3 / 2) // buckets grow by doubling
			reached.Store(int64(chunk[len(chunk)-1].At))
		}
	})
	together(s.workers, func(_ int, w *worker) { w.collect() })
	return time.Duration(reached.Load())
}

// play returns how late it was, in microseconds.
func (s *schedule) play(ctx context.Context, start time.Time) *hdr.Histogram {
	together(s.workers, func(_ int, w *worker) {
		w.start = start
		w.run(ctx, s.chunks)
	})
	late := newLateness()
	for _, w := range s.workers {
		late.Merge(w.late)
	}
	return late
}

func together(workers []*worker, do func(i int, w *worker)) {
	var running sync.WaitGroup
	for i, w := range workers {
		running.Go(func() { do(i, w) })
	}
	running.Wait()
}

func newLateness() *hdr.Histogram { return hdr.New(1, time.Hour.Microseconds(), 2) }

// A worker encodes whole chunks of the log, and passes each copy to the worker
// that has its station. So what a sink knows of a station stays in one core's cache.
type worker struct {
	fleet  sim.Fleet
	start  time.Time
	outlet outlet
	period int64 // in ticks
	late   *hdr.Histogram

	all      []*worker
	encoding *atomic.Int32 // the workers that may still pass copies on
	outboxes []bucket      // by worker

	mu    sync.Mutex
	inbox bucket

	taken  bucket
	wheel  map[int64]*bucket // by tick; none is before cursor
	cursor int64
	spare  []*bucket

	sent, payload, phy, heard []byte
}

func (w *worker) run(ctx context.Context, chunks <-chan []sim.Transmission) {
	var next []sim.Transmission
	for open := true; ctx.Err() == nil; {
		now, last := time.Since(w.start), w.encoding.Load() == 0
		if time.Duration(w.cursor)*tick <= now || last {
			w.collect()
		}
		for ; time.Duration(w.cursor)*tick <= now; w.cursor++ {
			w.offer(w.cursor)
		}
		if next == nil && open {
			select {
			case next, open = <-chunks:
				if !open {
					w.encoding.Add(-1)
				}
			default:
			}
		}
		switch {
		case next != nil && next[0].At < now+lead:
			w.encodeAll(next)
			next = nil
		case last && len(w.wheel) == 0:
			return
		default:
			time.Sleep(min(time.Duration(w.cursor)*tick-time.Since(w.start), lead/4))
		}
	}
}

// encodeAll passes each copy on to the worker that has its station.
func (w *worker) encodeAll(chunk []sim.Transmission) {
	for i := range chunk {
		w.encode(&chunk[i])
	}
	for i, to := range w.all {
		to.mu.Lock()
		to.inbox.take(&w.outboxes[i])
		to.mu.Unlock()
	}
}

// collect puts the copies that have been passed here on the wheel, and returns their bytes.
func (w *worker) collect() (bytes int) {
	w.mu.Lock()
	w.taken, w.inbox = w.inbox, w.taken
	w.mu.Unlock()
	for i := range w.taken.copies {
		c := &w.taken.copies[i]
		w.bucket(w.turn(c, w.cursor)).add(*c, w.taken.frame(c))
	}
	defer w.taken.empty()
	return w.taken.bytes()
}

// turn returns the first tick, from one on, at which a copy is due and its station has its turn.
func (w *worker) turn(c *waiting, from int64) int64 {
	at, phase := max(int64((c.due+tick-1)/tick), from), int64(c.station)/int64(len(w.all))
	return at + (w.period-(at+phase)%w.period)%w.period
}

func (w *worker) encode(t *sim.Transmission) {
	if len(t.Copies) == 0 {
		return
	}
	layout := w.fleet.LayoutOf(t)
	w.sent = w.fleet.AppendFrame(w.sent[:0], t)
	origin := audit.Noise
	if !t.Noise {
		s := w.fleet.Session(t.Meter)
		w.payload = w.fleet.AppendPayload(w.payload[:0], t)
		// A log has only valid uplinks.
		w.phy, _ = frame.AppendPHYPayload(w.phy[:0], &s, w.fleet.Uplink(t, &s, w.payload))
		origin = w.outlet.Sent(audit.Transmission{
			DevEUI: uint64(w.fleet.EUI(t.Meter)), FCnt: t.FCnt, Payload: w.payload, Frame: w.sent, PHYPayload: w.phy,
		})
	}
	for _, c := range t.Copies {
		w.heard = c.AppendHeard(w.heard[:0], w.sent)
		crc, passesCRC := w.fleet.CRCHeard(c, w.sent)
		w.outboxes[c.Station%uint32(len(w.all))].add(waiting{
			due: t.At + c.Lag, station: c.Station, origin: origin, repeat: int32(c.Repeat),
			frequency: t.FreqHz, spreadingFactor: uint8(t.SF), crc: uint8(c.RadioCRC(layout.Profile())), marks: layout.Marks(w.heard),
			rssi: int16(math.Round(float64(c.RSSI))), snrQuarter: int16(math.Round(4 * float64(c.SNR))),
			tmst: c.Tmst(t.At), crcHeard: crc, passesCRC: passesCRC,
		}, w.heard)
	}
}

func (w *worker) bucket(at int64) *bucket {
	b := w.wheel[at]
	if b != nil {
		return b
	}
	if last := len(w.spare) - 1; last >= 0 {
		b, w.spare = w.spare[last], w.spare[:last]
	} else {
		b = new(bucket)
	}
	w.wheel[at] = b
	return b
}

func (w *worker) offer(at int64) {
	b := w.wheel[at]
	if b == nil {
		return
	}
	b.sort()
	kept := w.outlet.take(b, w.start)
	done := time.Since(w.start)
	for i := range b.copies {
		planned := time.Duration(w.turn(&b.copies[i], 0)) * tick
		_ = w.late.RecordValue(min(done-planned, time.Hour).Microseconds()) // it is in range
	}
	if delete(w.wheel, at); !kept {
		b.empty()
		w.spare = append(w.spare, b)
	}
}
